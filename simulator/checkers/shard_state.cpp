#include "checkers/shard_state.hpp"

#include "core/check.hpp"
#include "lifeline/detail/codec.hpp"
#include "model/model_objects.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail::simulator {
namespace {

TaskSum sum_chunk(const Chunk& chunk, const Workload& workload) {
  // The sequence number of a root chunk is the index of its phase.
  return compute_task_sum(workload.decode_chunk(chunk.bytes.get_view(), chunk.id.sequence));
}

std::uint64_t find_count(const ShardState::ChannelCounts& counts, ShardId peer) {
  const auto entry =
      std::ranges::lower_bound(counts, peer, {}, &ShardState::ChannelCounts::value_type::first);
  return entry != counts.end() && entry->first == peer ? entry->second : 0;
}

}  // namespace

std::vector<NodeId> list_holders(const ShardConfig& config) {
  std::vector<NodeId> holders = config.replicas;
  for (const Learner& learner : config.learners) {
    holders.push_back(learner.node);
  }
  return holders;
}

ShardState read_shard_state(const Replica& replica, const Workload& workload,
                            const std::function<bool(ShardId)>& is_task_shard) {
  const ChannelState& channels = replica.get_channels();
  ShardState state{.index = replica.get_last_index(),
                   .sent_counts = {channels.sent_counts.begin(), channels.sent_counts.end()},
                   .received_counts = {channels.received_counts.begin(), channels.received_counts.end()}};
  const auto* machine = dynamic_cast<const TaskMachine*>(&replica.get_machine());
  if (machine == nullptr) {
    return state;
  }
  state.started_phase_count = machine->get_summary().started_phase_count;
  state.result_phase_index = machine->get_summary().result_phase_index;
  state.completed_tasks = decode_task_sum(machine->encode_result(state.result_phase_index));
  for (const auto& [id, chunk] : machine->get_chunks()) {
    state.pending_tasks += sum_chunk(chunk, workload);
  }
  for (const auto& [target, items] : channels.outboxes) {
    if (!is_task_shard(target)) {
      continue;
    }
    for (const OutboxItem& item : items) {
      ShardState::OutboxEntry& entry =
          state.outbox.emplace_back(ShardState::OutboxEntry{target, item.sequence});
      if (workload.uses_objects && is_deferred_batch(item.payload.get_view())) {
        continue;
      }
      for (const Chunk& chunk : decode<std::vector<Chunk>>(item.payload.get_view())) {
        entry.tasks += sum_chunk(chunk, workload);
      }
    }
  }
  return state;
}

TaskSum check_conservation(const std::vector<ShardState>& shards, const Workload& workload,
                           std::uint64_t phase_index, std::string_view property) {
  const ShardState empty_state;
  const auto get_state = [&](ShardId id) -> const ShardState& {
    return to_number(id) < shards.size() ? shards[to_number(id)] : empty_state;
  };
  TaskSum completed;
  TaskSum total;
  for (std::uint32_t index = 0; index < shards.size(); ++index) {
    const ShardState& shard = shards[index];
    for (const auto& [source, received_count] : shard.received_counts) {
      check_property(received_count <= find_count(get_state(source).sent_counts, ShardId{index}), property,
                     "shard {} holds payload {} from shard {}, which has not recorded that it sent it", index,
                     received_count, to_number(source));
    }
    completed += shard.result_phase_index == phase_index ? shard.completed_tasks : TaskSum();
    total += shard.pending_tasks;
    for (const ShardState::OutboxEntry& entry : shard.outbox) {
      if (entry.sequence > find_count(get_state(entry.target).received_counts, ShardId{index})) {
        total += entry.tasks;
      }
    }
  }
  total += completed;
  const bool has_started = get_state(root_shard).started_phase_count > phase_index;
  const TaskSum expected = has_started ? compute_task_sum(workload.get_phase_range(phase_index)) : TaskSum();
  check_property(total.count >= expected.count, property, "{} of the {} tasks of phase {} are lost",
                 expected.count - total.count, expected.count, phase_index);
  check_property(total == expected, property,
                 "{} tasks of phase {} are counted twice, or the checksum differs",
                 total.count - expected.count, phase_index);
  return completed;
}

void check_snapshot(const RestoredState& snapshot, const Workload& workload) {
  ModelApplication application;
  application.load_problem(encode(workload));
  std::vector<ShardState> states;
  for (const RestoredState::Shard& shard : snapshot.shards) {
    if (shard.kind != ShardKind::tasks) {
      states.emplace_back();
      continue;
    }
    Replica replica(std::make_unique<TaskMachine>(application));
    for (const Bytes& piece : shard.pieces) {
      replica.restore_piece(piece);
    }
    states.push_back(read_shard_state(replica, workload, [&](ShardId id) {
      return snapshot.shards.at(to_number(id)).kind == ShardKind::tasks;
    }));
  }
  check_conservation(states, workload, snapshot.phase.index, "snapshot");
}

}  // namespace lifeline::detail::simulator
