#pragma once

#include <map>
#include <set>
#include <vector>

#include "membership/messenger.hpp"
#include "objects/call_router.hpp"
#include "values/value_service.hpp"

namespace lifeline::detail {

/// Copies the chunks of constants down the aggregation tree. A node asks its parent, and only the root reads
/// from the homes, so that each node sends a constant O(log N) times.
class ConstantCache {
 public:
  /// Whether `call`, a `read_constant`, should go to the home instead. The chunks of a large constant are
  /// spread over so many nodes that none is a hot spot, and no node then keeps them beside the decoded value.
  static bool bypasses_cache(const Call& call) {
    constexpr std::uint32_t max_chunk_count = 128;
    return decode<std::uint32_t>(call.argument) > max_chunk_count;
  }

  ConstantCache(MemberContext& context, Messenger& messenger, CallRouter& router, ValueService& values);

  void on_view(NodeId parent);
  void poll();

  /// Completes a call of `read_constant`, now or later.
  void read_chunk(CallPointer call);
  void cancel_calls();

 private:
  struct Fetch {
    std::vector<CallPointer> calls;
    std::set<NodeId> children;
    bool is_at_home = false;
    Time retry_time{};
    std::optional<Value> offered_chunk;  ///< The parent has it.
  };

  struct Chunk {
    Value value;
    std::uint64_t last_phase_index = 0;
  };

  void on_request(const Sender& sender, const ChunkRequest& request);
  void on_reply(const Sender& sender, const ChunkReply& reply);
  void complete_fetch(const ObjectKey& key, const std::optional<Value>& chunk);
  void poll_fetch(const ObjectKey& key, Fetch& fetch);
  void complete_if_cached(const ObjectKey& key);

  MemberContext& context_;
  Messenger& messenger_;
  CallRouter& router_;
  ValueService& values_;
  NodeId parent_ = NodeId::none;
  std::uint64_t phase_index_ = 0;
  std::map<ObjectKey, Fetch> fetches_;
  std::map<ObjectKey, Chunk> chunks_;
};

}  // namespace lifeline::detail
