#pragma once

#include "membership/member_context.hpp"
#include "objects/call_router.hpp"

namespace lifeline::detail {

/// Adapts a member's requests to their load in a large job, where they reach hundreds of primaries and each
/// has few calls (journal/table-batches.md). It has no effect in a smaller job.
class RequestLoad {
 public:
  RequestLoad(MemberContext& context, const CallRouter& router) : context_(context), router_(router) {}

  void begin_phase();
  void on_call(const Call& call);

  /// Must precede the router's poll. `has_new_calls`: the router has received calls since the last one.
  void poll(bool has_new_calls);

  /// Must precede the router's handling of `reply`.
  void on_reply(const ObjectReply& reply);

  /// Whether tasks have so many pending calls that their requests would share the packets of a relay.
  [[nodiscard]] bool has_bulk_calls() const { return bulk_deadline_.has_value(); }

  /// Whether requests take two hops, so that no home needs a connection and a packet for each member. All
  /// requests of a node take one route, since a request that is overtaken must be repeated.
  [[nodiscard]] bool uses_relays() const;

  /// Returns the time for which the load alone may keep a shard from answering. A probe, a ping or a hedged
  /// read within that time would only add to the load.
  [[nodiscard]] Duration get_tolerated_stall() const;

 private:
  void extend_direct_requests();

  MemberContext& context_;
  const CallRouter& router_;
  std::optional<Time> bulk_deadline_;  ///< When the pending calls are counted again.
  Time direct_deadline_{};             ///< Until then, only bulk calls take a relay.
  Duration mean_stall_{};              ///< The moving mean of the time that a shard has taken to answer.
};

}  // namespace lifeline::detail
