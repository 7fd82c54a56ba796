#pragma once

#include "replication/replication.hpp"

namespace lifeline::detail {

/// Keeps ShardConfig::memory_bytes current for the shards of which this node is primary.
class SizeReporter {
 public:
  SizeReporter(MemberContext& context, Replication& replication)
      : context_(context), replication_(replication) {}

  void on_view();
  void poll(Report& report);

 private:
  MemberContext& context_;
  Replication& replication_;
  std::uint64_t min_limit_bytes_ = 0;  ///< Of all members.
  Time sample_time_{};
  std::map<ShardId, std::uint64_t>
      outdated_sizes_;  ///< Constant between samples, as a changed report is sent at once.
};

}  // namespace lifeline::detail
