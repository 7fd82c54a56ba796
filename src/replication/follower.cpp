#include "replication/follower.hpp"

#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// Beyond this, a follower withholds its replies, so that the primary's window stops further entries.
constexpr std::size_t max_pending_operation_bytes = std::size_t{4} << 20U;

}  // namespace

FollowerService::FollowerService(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                                 ReplicaStore& replicas, const MachineFactory& make_machine)
    : context_(context),
      messenger_(messenger),
      detector_(detector),
      replicas_(replicas),
      make_machine_(make_machine) {
  messenger.register_handler(this, &FollowerService::on_sync_request);
  messenger.register_handler(this, &FollowerService::on_append);
  messenger.register_handler(this, &FollowerService::on_copy_piece);
}

void FollowerService::on_view() {
  const View& view = context_.get_view();
  const NodeId self = context_.get_self();
  const ProcessNonce nonce = view.find_member(self)->process.nonce;
  const auto is_holder = [&](const ShardConfig& config) {
    return config.has_replica(self) || config.has_evicted_replica(nonce);
  };
  // R48: a node installs the view with a child before it accepts the parent's `narrowing`, or deletes the
  // parent.
  for (const ShardConfig& config : view.shards) {
    if (config.parent != ShardId::none && is_holder(config) && !replicas_.contains(config.id)) {
      context_.trace_branch("shard_split");
      const auto parent = replicas_.find(config.parent);
      check_invariant(parent != replicas_.end() &&
                          parent->second->get_split_state().range.get_upper_half() == config.range,
                      "a first replica of a child holds the state of its parent at the split");
      replicas_[config.id] = parent->second->make_child();
    }
  }
  std::erase_if(copies_, [&](const auto& entry) {
    const ShardConfig* config = view.find_shard(entry.first);
    const Learner* learner = config == nullptr ? nullptr : config->find_learner(self);
    return learner == nullptr || learner->since != entry.second.learner_since ||
           config->term != entry.second.term;
  });
  std::erase_if(replicas_, [&](const auto& entry) {
    const ShardConfig* config = view.find_shard(entry.first);
    return config == nullptr ||
           (!is_holder(*config) && config->loader != self && !copies_.contains(entry.first));
  });
  std::erase_if(sync_reply_times_, [&](const auto& entry) {
    const ShardConfig* config = view.find_shard(entry.first.first);
    return config == nullptr || config->term != entry.first.second;
  });
  std::erase_if(held_replies_, [&](const auto& entry) {
    return !replicas_.contains(entry.first) ||
           view.get_shard(entry.first).term != entry.second.reply.target.term;
  });
  std::erase_if(append_times_, [&](const auto& entry) { return !replicas_.contains(entry.first); });
  for (const ShardConfig& config : view.shards) {
    // A node is in sync without a replica only if it has been since the shard was empty.
    if (config.has_replica(self) && !replicas_.contains(config.id)) {
      replicas_[config.id] = std::make_unique<Replica>(make_machine_(config.kind));
    }
  }
  for (const auto& [id, replica] : replicas_) {
    replica->release_captures_up_to(view.recovery.settled_snapshot);
  }
}

std::uint64_t FollowerService::count_copy_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [id, copy] : copies_) {
    byte_count += copy.partial_replica ? copy.partial_replica->get_memory_bytes() : 0;
    for (const SharedBytes& piece : copy.held_pieces) {
      byte_count += piece.size();
    }
  }
  return byte_count;
}

const ShardConfig* FollowerService::check_term(const Sender& sender, ShardTerm target) {
  const NodeId self = context_.get_self();
  const ShardConfig* config = context_.get_view().find_shard(target.shard);
  if (config == nullptr || config->term != target.term || config->get_primary() != sender.id ||
      (!config->has_replica(self) && config->find_learner(self) == nullptr)) {
    messenger_.reject_outdated(sender);
    return nullptr;
  }
  return config;
}

void FollowerService::on_sync_request(const Sender& sender, const SyncRequest& request) {
  const ShardConfig* config = check_term(sender, request.target);
  if (config == nullptr || !config->has_replica(context_.get_self())) {
    return;
  }
  const Replica& replica = *replicas_.at(config->id);
  // An index below the discarded entries marks a delayed duplicate: the primary is serving by now.
  if (request.last_index >= replica.get_discarded_index()) {
    Time& reply_time = sync_reply_times_.try_emplace({config->id, config->term}, never).first->second;
    messenger_.send_unless_in_transit(
        sender.id,
        SyncReply{.target = request.target,
                  .last_index = replica.get_last_index(),
                  .entries = replica.get_entries_after(request.last_index, SIZE_MAX)},
        reply_time);
  }
}

void FollowerService::on_append(const Sender& sender, Append append) {
  const auto entry = replicas_.find(append.target.shard);
  if (check_term(sender, append.target) == nullptr || entry == replicas_.end()) {
    return;
  }
  Replica& replica = *entry->second;
  const StreamReceipt receipt =
      receive_items(append.position, append.entries, to_number(replica.get_last_index()),
                    [&](LogEntry next) { replica.append_entry(std::move(next)); });
  const Time previous_append_time = std::exchange(append_times_[append.target.shard], context_.get_time());
  if (append.commit_index > replica.get_commit_index()) {
    // The commit index advances only with this node's replies, but the previous one may be a checkpoint old.
    detector_.record_round_trip(sender.id, previous_append_time);
  }
  replica.advance_commit_index(append.commit_index);
  replica.discard_entries_up_to(append.commit_index);
  const AppendReply reply{.target = append.target, .receipt = receipt};
  Strand* strand = replica.get_machine().find_strand();
  if (strand != nullptr) {
    strand->run_completions();
  }
  if (strand != nullptr && strand->get_pending_bytes() >= max_pending_operation_bytes) {
    context_.trace_branch("append_reply_withheld");
    held_replies_[append.target.shard] = {
        .primary = sender.id, .reply = reply, .ticket = strand->get_last_ticket()};
  } else {
    held_replies_.erase(append.target.shard);
    messenger_.send(sender.id, reply);
  }
}

void FollowerService::poll() {
  for (auto& [shard, copy] : copies_) {
    poll_copy_receipt(shard, copy);
  }
  std::erase_if(held_replies_, [this](const auto& entry) {
    const auto& [shard, held] = entry;
    const bool has_finished = replicas_.at(shard)->get_machine().find_strand()->has_finished(held.ticket);
    if (has_finished) {
      messenger_.send(held.primary, held.reply);
    }
    return has_finished;
  });
}

void FollowerService::on_copy_piece(const Sender& sender, CopyPiece message) {
  const ShardConfig* config = check_term(sender, message.target);
  const Learner* learner = config == nullptr ? nullptr : config->find_learner(context_.get_self());
  if (learner == nullptr || learner->since != message.learner_since) {
    return;
  }
  const auto [entry, is_new] = copies_.try_emplace(config->id);
  Copy& copy = entry->second;
  if (is_new) {
    copy = {.term = config->term,
            .learner_since = learner->since,
            .partial_replica = std::make_unique<Replica>(make_machine_(config->kind))};
  }
  const StreamReceipt receipt =
      receive_items(message.position, message.pieces, copy.piece_count,
                    [&](const CapturePiece& piece) { add_piece(config->id, copy, piece); });
  copy.piece_count = receipt.received;
  const Strand* strand = copy.partial_replica ? copy.partial_replica->get_machine().find_strand() : nullptr;
  if (!copy.unsent_receipt && strand != nullptr &&
      strand->get_pending_bytes() >= max_pending_operation_bytes) {
    context_.trace_branch("copy_reply_withheld");
    copy.awaited_ticket = strand->get_last_ticket();
  }
  copy.unsent_receipt = receipt;
  poll_copy_receipt(config->id, copy);
}

void FollowerService::poll_copy_receipt(ShardId shard, Copy& copy) {
  if (!copy.unsent_receipt) {
    return;
  }
  // The last piece has moved the replica, whose further backlog withholds the replies to entries.
  Strand* strand = copy.partial_replica ? copy.partial_replica->get_machine().find_strand() : nullptr;
  if (strand == nullptr || strand->has_finished(copy.awaited_ticket)) {
    messenger_.send(context_.get_view().get_shard(shard).get_primary(),
                    CopyReply{.target = {.shard = shard, .term = copy.term},
                              .learner_since = copy.learner_since,
                              .receipt = *std::exchange(copy.unsent_receipt, std::nullopt)});
  }
}

void FollowerService::add_piece(ShardId shard, Copy& copy, const CapturePiece& piece) {
  if (piece.part == CapturePiece::Part::state) {
    return copy.partial_replica->restore_copy_piece(join_splices(piece.bytes));
  }
  if (piece.part == CapturePiece::Part::held_capture) {
    return copy.held_pieces.push_back(join_splices(piece.bytes));
  }
  auto end = decode<CopyEnd>(piece.bytes);
  std::vector<SharedBytes> held_pieces = std::exchange(copy.held_pieces, {});
  if (end.has_held_capture) {
    context_.trace_branch("held_capture_copied");
  }
  copy.partial_replica->restore_held_capture(
      {.record = std::move(end.capture),
       .state = end.has_held_capture ? make_encoded_capture(std::move(held_pieces)) : nullptr});
  copy.partial_replica->release_captures_up_to(context_.get_view().recovery.settled_snapshot);
  replicas_[shard] = std::move(copy.partial_replica);
}

}  // namespace lifeline::detail
