#pragma once

#include <map>

#include "objects/call_router.hpp"
#include "objects/page_fetcher.hpp"

namespace lifeline::detail {

/// Passes calls to the router. A shard answers those only while all of its replicas do, so while it stalls,
/// two replicas are asked for the table entries, and the first committed one completes its call (R280). Those
/// are backups if possible, and the requests take the relays, so a slow primary gets no further
/// load and no replica a further connection (journal/slow-shards.md).
class HedgedReader {
 public:
  HedgedReader(MemberContext& context, Messenger& messenger, CallRouter& router, const RequestLoad& load,
               PageFetcher& pages);

  void submit_call(CallPointer call);

  /// Must precede the router's poll.
  void poll();

  /// Completes the calls that the router does not have.
  void cancel_calls();

 private:
  /// The calls of one EntryRequest.
  struct Lookup {
    std::uint32_t shard_index = 0;
    std::vector<CallPointer> calls;
    bool is_relayed = false;
    bool is_routed = false;  ///< The router has a proxy of each incomplete call.
    Time send_time{};
    bool has_latency = false;
  };

  [[nodiscard]] bool can_hedge(const Call& call) const;
  void check_stalls();
  [[nodiscard]] Duration get_hedge_delay() const;
  void record_latency(Lookup& lookup);
  void hedge_pending_calls(std::uint32_t shard_index);
  void send_lookups(std::uint32_t shard_index, const std::vector<CallPointer>& calls, bool is_routed);
  /// Returns false if no replica may be asked.
  bool send_request(std::uint64_t request_id, const Lookup& lookup);
  void route_incomplete_calls(Lookup& lookup);
  void on_entry_reply(const Sender& sender, const EntryReply& reply);

  MemberContext& context_;
  Messenger& messenger_;
  CallRouter& router_;
  const RequestLoad& load_;
  PageFetcher& pages_;
  Time check_time_ = never;                    ///< `never` while the router has no entry call.
  std::map<std::uint32_t, Time> stall_times_;  ///< By shard index: the start of a stall that is hedged.
  std::map<std::uint32_t, std::vector<CallPointer>> unsent_calls_;  ///< By shard index.
  std::map<std::uint64_t, Lookup> lookups_;                         ///< By request id.
  std::uint64_t last_request_id_ = 0;
  Duration latency_{};  ///< Of the latest lookup, until its first reply or its timeout.
  Time latency_time_{};
  /// Until then `get_or_insert` is not hedged, since one has had a new key. A fill stalls from its own load.
  Time insertion_hedge_time_{};
};

}  // namespace lifeline::detail
