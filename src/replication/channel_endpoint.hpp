#pragma once

#include <map>
#include <vector>

#include "replication/primary.hpp"
#include "replication/splice_join.hpp"

namespace lifeline::detail {

/// The network side of one shard's channels, on its primary. It sends committed outbox items to the target's
/// current primary, and acknowledges received payloads once they are committed.
class ChannelEndpoint {
 public:
  ChannelEndpoint(MemberContext& context, Messenger& messenger, Primary& primary)
      : context_(context), messenger_(messenger), primary_(primary) {}

  void on_data(NodeId sender, ChannelData data);
  void on_reply(const ChannelReply& reply);

  /// Handles the data that arrived before the primary was serving, or while the shard was sealed.
  void deliver_early_data();

  /// Must precede each payload that a view with a new child of a split has routed.
  void fork_channels();
  void poll();

 private:
  struct Route {
    Term target_term = 0;
    SendWindow window;
    PendingValue<SharedBytes> pending_join{};  ///< Of the payload with the number `joined_sequence`.
    std::uint64_t joined_sequence = 0;
  };

  [[nodiscard]] bool accepts_data() const;
  void close_channels();
  void poll_outbox(const ShardConfig& target, const std::deque<OutboxItem>& outbox);
  std::optional<SplicedBytes> poll_payload(const ShardConfig& target, Route& route, const OutboxItem& item);
  void send_payloads(const ShardConfig& target, SendWindow& window, std::vector<SplicedBytes> payloads);

  MemberContext& context_;
  Messenger& messenger_;
  Primary& primary_;
  std::map<ShardId, Route> routes_;  ///< For the targets whose outbox is not empty.
  std::vector<std::pair<NodeId, ChannelData>> early_data_;
  std::size_t deleted_shard_count_ = 0;  ///< Of the view for which close_channels() last ran.
  ShardId checked_shard_id_ =
      root_shard;  ///< `next_shard_id` of the view for which fork_channels() last ran.
};

}  // namespace lifeline::detail
