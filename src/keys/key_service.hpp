#pragma once

#include <map>
#include <set>

#include "keys/key_sender.hpp"
#include "keys/partition_server.hpp"
#include "replication/replication.hpp"

namespace lifeline::detail {

/// Sends this node's key records, and serves the partitions of which it is primary: it receives and
/// acknowledges batches, and releases pending tasks as the workers need them.
class KeyService final : public SpawnTracker {
 public:
  KeyService(MemberContext& context, Messenger& messenger, Replication& replication, Workers& workers);

  void on_view();
  void poll(Report& report);

  Ticket collect_records() override { return sender_.collect_records(); }
  Ticket add_records(RecordBlock block) override { return sender_.add_records(std::move(block)); }
  [[nodiscard]] std::optional<RecordBlocks> list_unacknowledged_records(
      Ticket after, Ticket last, std::size_t max_bytes) const override {
    return sender_.list_unacknowledged_records(after, last, max_bytes);
  }
  [[nodiscard]] bool is_acknowledged(Ticket ticket) const override { return sender_.is_acknowledged(ticket); }
  [[nodiscard]] bool is_idle() const override;
  [[nodiscard]] TransferCounters sum_counters() const override;

  /// Sends pending tasks that this node's workers do not need yet to the task shard `thief`. Unlike a steal,
  /// that waits for no checkpoint. Returns whether there were any.
  bool release_surplus(ShardId thief);

  [[nodiscard]] bool is_backlogged() const { return sender_.is_backlogged(); }
  [[nodiscard]] bool has_unacknowledged_records() const { return !sender_.is_empty(); }

 private:
  void on_key_data(const Sender& sender, KeyData data);
  void receive_batches(NodeId sender, KeyData data);
  [[nodiscard]] bool is_paused() const;
  void poll_servers();
  void send_receipts();
  void release_tasks();

  MemberContext& context_;
  Messenger& messenger_;
  Replication& replication_;
  const Workers& workers_;
  KeySender sender_;
  std::map<ShardId, PartitionServer> servers_;
  /// One receipt answers a whole message. If one of its partitions stalls, the answer to a probe counts the
  /// others.
  std::set<NodeId> senders_due_receipts_;
  Time insertion_time_{};  ///< The earliest start of the next group of small insertions.
  bool has_unavailable_partition_ = false;
  bool is_supplied_ = false;  ///< Whether the workers needed no further release in the latest poll.
  std::set<NodeId> priority_copy_nodes_;
  std::set<NodeId> urgent_copy_nodes_;  ///< They include `priority_copy_nodes_`.
  bool yields_to_handover_ = false;  ///< From the first sign of saturated links until the urgent copies end.
  std::set<ShardId> memory_paused_partitions_;
  std::size_t max_open_bytes_ = 0;
  ShardId last_released_partition_ = ShardId::none;
};

}  // namespace lifeline::detail
