#pragma once

#include <map>
#include <ostream>

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// Writes the duration and the traffic of each phase of a CallSearch when it ends.
class PhaseMonitor final : public Observer {
 public:
  PhaseMonitor(Cluster& cluster, std::ostream& output);

  void on_view(const View& view) override;

 private:
  struct Traffic {
    std::uint64_t message_count = 0;
    std::uint64_t byte_count = 0;
  };

  void count_packet(const Packet& packet);

  Cluster* cluster_;
  std::ostream* output_;
  std::uint64_t phase_index_ = 0;
  Time start_time_{};
  Epoch start_epoch_ = 0;
  std::vector<Duration> cpu_times_;  ///< By process, until `start_time_`.
  /// By type, and whether they were in a bundle. A relayed message counts for each hop.
  std::map<std::pair<bool, MessageType>, Traffic> traffic_;
};

}  // namespace lifeline::detail::simulator
