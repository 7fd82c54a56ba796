#pragma once

#include "scenario.hpp"

namespace lifeline::detail::simulator {

/// A scenario whose job can load the links.
class TrafficScenario : public Scenario {
 protected:
  /// Every checkpoint then sends hundreds of kilobytes to each backup.
  void start_run_with_traffic(std::uint32_t node_count, Duration work_time) {
    get_settings().workload.padding_size = piece_bytes * 3 / 2;
    start_run(node_count, work_time);
  }
};

}  // namespace lifeline::detail::simulator
