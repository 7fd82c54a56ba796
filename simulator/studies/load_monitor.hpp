#pragma once

#include <ostream>
#include <vector>

#include "core/cluster.hpp"

namespace lifeline::detail::simulator {

/// Returns the worker time from each process's start to its end, or to now. A leaver is charged at least
/// `minimum_notice` after its notice.
double count_granted_seconds(const Cluster& cluster, Duration minimum_notice = {});

/// Writes one table row per interval with the load on the nodes in that interval.
class LoadMonitor {
 public:
  LoadMonitor(Cluster& cluster, Duration interval, std::ostream& output);

  [[nodiscard]] std::size_t get_maximum_connection_count() const { return maximum_connection_count_; }

  /// Returns the share of each message type in all messages so far.
  [[nodiscard]] std::string describe_traffic() const;

 private:
  void sample_connections();
  void write_row();

  Cluster* cluster_;
  Duration interval_;
  std::ostream* output_;
  std::vector<TrafficCounters> previous_traffic_;  ///< By process index.
  double previous_granted_seconds_ = 0;
  std::uint64_t previous_task_count_ = 0;
  std::size_t connection_sum_ = 0;
  std::size_t connection_sample_count_ = 0;
  std::size_t interval_connection_peak_ = 0;  ///< Of the nodes that are not voters.
  std::size_t voter_connection_peak_ = 0;
  std::size_t maximum_connection_count_ = 0;
  std::array<std::uint64_t, 256> message_counts_{};  ///< By type.
};

}  // namespace lifeline::detail::simulator
