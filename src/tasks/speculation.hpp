// A victim sends stolen chunks at once, and commits the transfer meanwhile. The thief runs them
// *speculatively* until the channel delivers the committed copy (journal/speculative-steals.md).
//
// R38: a checkpoint is appended only after its shard has received every speculative chunk that the workers
// had at its collection. So no committed state depends on a transfer that may never commit. Until then no
// provisional update leaves the node, since it could prune the repeated tasks of a crashed victim.
//
// R39: if the sender's term ends and the chunks do not arrive, the thief asks for a new term of its own
// shard. That view rolls its workers back, discards their provisional bounds (R28), and ends its own
// speculative transfers in turn.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "replication/primary.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

/// An early copy of the chunks of a transfer. It is soft state: the channel delivers them in any case.
struct SpeculativeTransfer {
  static constexpr MessageType type = MessageType::speculative_transfer;
  static constexpr Lane lane = Lane::data;
  ShardTerm source;
  std::uint64_t sent_count = 0;   ///< Of the channel. The payloads of this transfer have higher numbers.
  Duration relay_duration{};      ///< For how long the recipient may pass on work before the delivery.
  std::uint64_t sender_load = 0;  ///< Workers::get_pending_size, before the withdrawal.
  std::vector<Chunk> chunks;
};

/// The uncommitted transfers from and to a node's active shard.
class Speculation {
 public:
  /// Stands for the speculative transfers that were accepted up to some time.
  using Ticket = std::uint64_t;

  explicit Speculation(MemberContext& context) : context_(context) {}

  void on_view();

  /// Forgets all transfers. The workers must be reset too.
  void clear();

  /// Returns the chunks that the workers should run. `channels` are those of the active shard.
  std::vector<Chunk> accept_transfer(NodeId sender, SpeculativeTransfer transfer,
                                     const ChannelState& channels);

  /// Removes those of `delivered_chunks` that the workers have had in advance.
  void confirm_chunks(std::vector<Chunk>& delivered_chunks);

  [[nodiscard]] Ticket get_ticket() const { return next_ticket_; }
  [[nodiscard]] bool is_confirmed(Ticket ticket) const {
    return received_transfers_.empty() || received_transfers_.begin()->first >= ticket;
  }
  [[nodiscard]] bool has_unconfirmed_chunks() const { return !received_transfers_.empty(); }

  /// Whether an unconfirmed chunk will probably never arrive (R39). A rollback is safe at any time.
  bool poll_rollback();

  /// Records a checkpoint with speculative transfers, whose commit needs the replication of `byte_count`
  /// bytes. record_commit() follows for each, in the same order.
  void record_checkpoint(std::uint64_t byte_count);
  void record_commit() { commit_deadlines_.pop_front(); }

  /// R40: until this time the node may send speculative transfers. It passes once a commit or a delivery on
  /// which the workers depend is late, so a silent node delays or rolls back only a few others.
  [[nodiscard]] Time get_relay_deadline() const;

 private:
  struct ReceivedTransfer {
    NodeId sender = NodeId::none;
    ShardTerm source;
    std::set<ChunkId> unconfirmed_chunks;  ///< Not empty.
    Time relay_deadline{};
    Time rollback_time = never;  ///< Set once the sender's term has ended.
  };

  [[nodiscard]] bool is_owner(NodeId node, ShardTerm source) const;

  MemberContext& context_;
  std::map<Ticket, ReceivedTransfer> received_transfers_;
  Ticket next_ticket_ = 0;
  std::deque<Time> commit_deadlines_;
  Time relay_start_time_{};  ///< A transfer that arrives earlier must be delivered before the next is sent.
  std::uint64_t phase_index_ = 0;
};

}  // namespace lifeline::detail
