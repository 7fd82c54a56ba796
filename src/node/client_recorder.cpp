#include "node/client_recorder.hpp"

#include <algorithm>
#include <utility>

#include "objects/object_machine.hpp"

namespace lifeline::detail {
namespace {

ObjectMachine& get_machine(Replica& replica) {
  return static_cast<ObjectMachine&>(replica.get_machine());
}

/// Returns the processes without which no entry of `shard` can commit in `view`.
std::set<ProcessNonce> list_holders(const View& view, const ShardConfig& shard) {
  std::set<ProcessNonce> holders(shard.frozen_holders.begin(), shard.frozen_holders.end());
  for (const NodeId id : shard.replicas) {
    holders.insert(view.find_member(id)->process.nonce);
  }
  return holders;
}

}  // namespace

void ClientRecorder::on_view(const MemberContext& context) {
  if (context.get_view().find_member(context.get_self()) == nullptr) {
    return;
  }
  const ViewPointer previous = std::exchange(view_, context.get_view_pointer());
  self_ = context.get_self();
  track_lost_shards(previous.get());
  if (const SnapshotId snapshot = view_->recovery.saved_snapshot;
      previous && previous->recovery.saved_snapshot < snapshot) {
    for (const ShardConfig& shard : view_->shards) {
      if (shard.kind == ShardKind::objects && replicas_.contains(shard.id)) {
        get_machine(*replicas_.at(shard.id)).discard_client_steps_before(snapshot);
      }
    }
  }
  // R79, R90: no further request of a client is answered. This record precedes the bulk of the final
  // snapshot, and serves `lifeline restart` if the process is killed before it has written its last one.
  if (!view_->has_ended() &&
      (has_stopped_replies_ || (view_->is_vacating && !(previous && previous->is_vacating)))) {
    write_record(false);
  }
}

void ClientRecorder::track_lost_shards(const View* previous) {
  if (previous == nullptr || previous->epoch + 1 != view_->epoch) {
    lost_replicas_.clear();
    return;
  }
  std::erase_if(lost_replicas_,
                [this](const auto& entry) { return !view_->get_shard(entry.first).replicas.empty(); });
  for (const ShardConfig& shard : view_->shards) {
    if (shard.kind == ShardKind::objects && shard.replicas.empty()) {
      if (const ShardConfig* config = previous->find_shard(shard.id)) {
        lost_replicas_[shard.id].merge(list_holders(*previous, *config));
      }
    }
  }
}

void ClientRecorder::stop_replies() {
  if (!std::exchange(has_stopped_replies_, true)) {
    write_record(false);
  }
}

bool ClientRecorder::save_journals() {
  return write_record(true);
}

bool ClientRecorder::write_record(bool is_last) {
  if (store_ == nullptr || !view_ || view_->outcome.state == RunState::finished ||
      view_->recovery.requested_marker < view_->recovery.saved_snapshot) {
    return false;
  }
  ClientRecord record{.writer = view_->find_member(self_)->process.nonce,
                      .epoch = view_->epoch,
                      .is_last = is_last,
                      .extents = list_extents(view_->shards)};
  JournalCaptures captures;
  for (const auto& [id, extent] : record.extents) {
    const ShardConfig& shard = view_->get_shard(id);
    if (replicas_.contains(id) && (is_last ? shard.has_replica(self_) : shard.get_primary() == self_)) {
      captures[id] = get_machine(*replicas_.at(id)).capture_client_journal(false);
    }
    // R57: a pending shard has never served.
    if (view_->has_ended() && !shard.is_pending) {
      record.last_holders[id] = list_holders(*view_, shard);
      record.last_holders[id].merge(lost_replicas_[id]);
    }
  }
  if (captures.empty() && !view_->has_ended()) {
    return false;
  }
  store_->write_client_record(view_->recovery.started_snapshot, std::move(record), std::move(captures));
  return true;
}

}  // namespace lifeline::detail
