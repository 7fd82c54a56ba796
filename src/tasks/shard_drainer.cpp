#include "tasks/shard_drainer.hpp"

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

/// A drain pauses while this many bytes for its target are unacknowledged.
constexpr std::size_t drain_window_size = 16 * piece_bytes;

bool is_window_open(const Primary& source, ShardId target) {
  const auto& outboxes = source.get_replica().get_channels().outboxes;
  std::size_t size = 0;
  if (const auto outbox = outboxes.find(target); outbox != outboxes.end()) {
    for (const OutboxItem& item : outbox->second) {
      size += item.payload.size();
    }
  }
  return size < drain_window_size;
}

}  // namespace

bool ShardDrainer::is_leaving() const {
  return context_.get_view().find_member(context_.get_self())->is_leaving;
}

bool ShardDrainer::keeps_contents(const Primary& primary) const {
  return is_leaving() && !inherited_shards_.contains(primary.get_config().id);
}

bool ShardDrainer::must_move_result(const Primary& primary) const {
  const View& view = context_.get_view();
  return primary.get_config().owner == NodeId::none && !view.slots.empty() && !view.is_phase_complete &&
         !keeps_contents(primary) && get_task_machine(primary).get_result().has_value(view.phase.index);
}

void ShardDrainer::poll(const Primary* own_shard) {
  if (move_ && (!is_valid(*move_) || send_fragments(*move_))) {
    move_.reset();
  }
  std::erase_if(inherited_shards_, [this](ShardId id) { return context_.get_view().is_shard_deleted(id); });
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    if (primary->get_config().is_retiring() && !is_leaving()) {
      inherited_shards_.insert(primary->get_config().id);
    }
    if (primary->get_config().owner != NodeId::none || !primary->is_serving() ||
        context_.get_view().slots.empty()) {
      continue;
    }
    const TaskMachine& machine = get_task_machine(*primary);
    if (!machine.get_chunks().empty() && !machine.has_finished_round(context_.get_view().phase.index)) {
      send_chunks(*primary, choose_target(own_shard));
    }
    if (!move_ && must_move_result(*primary) &&
        context_.retry_unless_ready(own_shard == nullptr ||
                                    !get_task_machine(*own_shard).get_result().is_congested())) {
      move_ = {.source = {.shard = primary->get_config().id, .term = primary->get_config().term},
               .revision = machine.get_result().get_revision(),
               .target = choose_target(own_shard)};
      if (send_fragments(*move_)) {
        move_.reset();
      }
    }
  }
}

ShardId ShardDrainer::choose_target(const Primary* own_shard) {
  const View& view = context_.get_view();
  return own_shard != nullptr
             ? own_shard->get_config().id
             : view.find_member(view.slots[context_.draw_index(view.slots.size())])->task_shard;
}

void ShardDrainer::send_chunks(Primary& source, ShardId target) {
  const std::map<ChunkId, Chunk>& chunks = get_task_machine(source).get_chunks();
  if (keeps_contents(source)) {
    if (partly_drained_shards_.insert(source.get_config().id).second) {
      source.submit_command(
          encode(Checkpoint{.transfers = {{.target = target, .chunks = {chunks.begin()->first}}}}),
          Urgency::immediate);
    }
    return;
  }
  while (!chunks.empty() && is_window_open(source, target)) {
    Transfer transfer{.target = target};
    std::size_t size = 0;
    for (auto entry = chunks.begin(); entry != chunks.end() && size < piece_bytes; ++entry) {
      transfer.chunks.push_back(entry->first);
      size += sizeof(Chunk) + entry->second.bytes.size();
    }
    context_.trace_branch("chunks_drained");
    source.submit_command(encode(Checkpoint{.transfers = {std::move(transfer)}}), Urgency::immediate);
  }
}

bool ShardDrainer::is_valid(const ResultMove& move) const {
  const Primary* source = replication_.find_serving_primary(move.source.shard);
  const ShardConfig* target = context_.get_view().find_shard(move.target);
  // R15: no fragment goes to a shard that has begun to retire.
  const bool is_valid = source != nullptr && source->get_config().term == move.source.term &&
                        must_move_result(*source) &&
                        get_task_machine(*source).get_result().get_revision() == move.revision &&
                        target != nullptr && target->owner != NodeId::none;
  if (!is_valid && move.sent_fragment_count > 0) {
    context_.trace_branch("result_move_abandoned");
  }
  return is_valid;
}

bool ShardDrainer::send_fragments(ResultMove& move) {
  Primary& source = *replication_.find_serving_primary(move.source.shard);
  // A leaver's exit waits for the copy, so the copy gets the bandwidth.
  if (source.is_copying()) {
    return false;
  }
  const std::uint64_t phase_index = context_.get_view().phase.index;
  const std::optional<SharedBytes> result =
      context_.retry_unless_ready(get_task_machine(source).poll_encoded_result(phase_index));
  while (result && is_window_open(source, move.target)) {
    const ResultFragment fragment = make_result_fragment(phase_index, *result, move.sent_fragment_count++);
    context_.trace_branch(fragment.is_last ? "result_moved" : "result_fragment_sent");
    source.submit_command(encode(Checkpoint{.result_transfer = ResultTransfer{move.target, fragment}}),
                          Urgency::immediate);
    if (fragment.is_last) {
      return true;
    }
  }
  return false;
}

}  // namespace lifeline::detail
