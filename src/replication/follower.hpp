#pragma once

#include <map>
#include <memory>

#include "membership/failure_detector.hpp"
#include "membership/messenger.hpp"
#include "replication/messages.hpp"
#include "replication/replica.hpp"

namespace lifeline::detail {

/// Answers the primaries of the shards for which this node is a backup or a learner.
class FollowerService {
 public:
  FollowerService(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                  ReplicaStore& replicas, const MachineFactory& make_machine);

  void on_view();
  void poll();

  /// Estimates the memory of the copies that are still incomplete.
  [[nodiscard]] std::uint64_t count_copy_bytes() const;

 private:
  /// The copy that this node receives, or has received, as a learner.
  struct Copy {
    Term term = 0;
    Epoch learner_since = 0;
    std::uint64_t piece_count = 0;
    std::unique_ptr<Replica> partial_replica;  ///< Null once it is complete and in the store.
    std::vector<SharedBytes> held_pieces;
    std::optional<StreamReceipt> unsent_receipt;  ///< The latest.
    Strand::Ticket awaited_ticket = 0;            ///< Precedes `unsent_receipt`.
  };

  /// Waits until the machine has finished the operations up to `ticket`.
  struct HeldReply {
    NodeId primary = NodeId::none;
    AppendReply reply;
    Strand::Ticket ticket = 0;
  };

  void on_sync_request(const Sender& sender, const SyncRequest& request);
  void on_append(const Sender& sender, Append append);
  void on_copy_piece(const Sender& sender, CopyPiece message);
  void poll_copy_receipt(ShardId shard, Copy& copy);
  void add_piece(ShardId shard, Copy& copy, const CapturePiece& piece);

  /// Returns the configuration if `target` is current and includes this node. Otherwise rejects the message.
  const ShardConfig* check_term(const Sender& sender, ShardTerm target);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  ReplicaStore& replicas_;
  const MachineFactory& make_machine_;
  std::map<ShardId, Copy> copies_;
  std::map<ShardId, HeldReply> held_replies_;                  ///< The latest for each shard.
  std::map<std::pair<ShardId, Term>, Time> sync_reply_times_;  ///< By term.
  std::map<ShardId, Time> append_times_;                       ///< The arrival of the latest Append.
};

}  // namespace lifeline::detail
