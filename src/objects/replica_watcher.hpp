#pragma once

#include <map>

#include "membership/failure_detector.hpp"
#include "object_store/routing_table.hpp"

namespace lifeline::detail {

/// R282: a shard answers only while all of its replicas do, so a silent one is reported for replacement. The
/// callers of a stalled shard only probe its replicas, which watch each other. Pings from all callers would
/// overload a node that is merely slow (journal/slow-shards.md).
class ReplicaWatcher {
 public:
  ReplicaWatcher(MemberContext& context, FailureDetector& detector, const RoutingTable& table)
      : context_(context), detector_(detector), table_(table) {}

  /// A member has sent a probe, so its calls wait for the shard at `shard_index`.
  void on_probe(std::uint32_t shard_index);

  void poll(Report& report);

 private:
  MemberContext& context_;
  FailureDetector& detector_;
  const RoutingTable& table_;
  std::map<std::uint32_t, Time> watch_deadlines_;  ///< By shard index.
};

}  // namespace lifeline::detail
