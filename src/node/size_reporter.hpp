#pragma once

#include "replication/replication.hpp"

namespace lifeline::detail {

/// Keeps the fields of ShardUsage current for the shards of which this node is primary.
class SizeReporter {
 public:
  SizeReporter(MemberContext& context, Replication& replication)
      : context_(context), replication_(replication) {}

  void on_view();
  void poll(Report& report);

 private:
  /// The requests to one version of a shard since `start_time`.
  struct RateMeter {
    Epoch version = 0;
    Time start_time{};
    std::uint64_t start_bytes = 0;
    std::uint64_t bytes_per_second = 0;  ///< Of the previous interval.
  };

  std::uint64_t measure_request_rate(const Primary& primary, const ShardConfig& config);
  std::uint64_t measure_size(const Primary& primary, const ShardConfig& config);
  [[nodiscard]] Duration get_measurement_interval() const;

  MemberContext& context_;
  Replication& replication_;
  std::uint64_t min_limit_bytes_ = 0;  ///< Of all members.
  Time sample_time_{};
  std::map<ShardId, RateMeter> meters_;
  Time size_decrease_time_ = never;  ///< Since then, the view has overstated this node's own task shard.
  /// Constant between samples, as a changed report is sent at once.
  std::map<ShardId, ShardUsage> outdated_usages_;
};

}  // namespace lifeline::detail
