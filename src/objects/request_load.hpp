#pragma once

#include <map>

#include "membership/member_context.hpp"
#include "objects/call_router.hpp"

namespace lifeline::detail {

/// Adapts a member's requests to their load in a large job, where they reach hundreds of primaries and each
/// has few calls (journal/table-batches.md, journal/slow-shards.md). A smaller job uses only
/// get_tolerated_stall().
class RequestLoad {
 public:
  RequestLoad(MemberContext& context, const CallRouter& router) : context_(context), router_(router) {}

  void begin_phase();
  void on_call(const Call& call);

  /// Must precede the router's poll. `has_new_calls`: the router has received calls since the last one.
  void poll(bool has_new_calls);

  /// Must precede the router's handling of `reply`.
  void on_reply(const ObjectReply& reply);

  /// Must precede each probe of the shard at `shard_index`.
  void on_probe(std::uint32_t shard_index);

  /// Whether tasks have so many pending calls that each packet of a relay holds several.
  [[nodiscard]] bool has_bulk_calls() const { return bulk_deadline_.has_value(); }

  /// False in a small job, for set-up code, and while single calls have large values.
  [[nodiscard]] bool allows_relays() const;

  /// Whether the requests to the shard at `shard_index` take two hops. That spares its primary a connection
  /// and a packet for each member, but doubles the packets of rare calls. The route changes rarely, since a
  /// request that is overtaken must be repeated.
  [[nodiscard]] bool is_relayed(std::uint32_t shard_index) const;

  /// Returns the time for which the load alone may keep a shard from answering. A probe, a ping or a hedged
  /// read within that time would only add to the load.
  [[nodiscard]] Duration get_tolerated_stall() const;

 private:
  [[nodiscard]] Time get_route_deadline() const {
    return context_.get_time() + context_.get_settings().lease;
  }

  MemberContext& context_;
  const CallRouter& router_;
  std::optional<Time> bulk_deadline_;  ///< When the pending calls are counted again.
  // Each of these is a lease after the latest event of its kind.
  Time exclusion_deadline_{};      ///< A call of set-up code, or a large value.
  Time blocking_call_deadline_{};  ///< A call other than those on a record, for which no task waits.
  Time backlog_deadline_{};        ///< Half of the threads have had a pending call.
  std::map<std::uint32_t, Time> stall_deadlines_;  ///< By shard index: a probe.
  Duration mean_stall_{};  ///< The moving mean of the time that a shard has taken to answer.
};

}  // namespace lifeline::detail
