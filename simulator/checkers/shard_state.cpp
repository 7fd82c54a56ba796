#include "checkers/shard_state.hpp"

#include "core/check.hpp"
#include "keys/key_machine.hpp"
#include "lifeline/detail/codec.hpp"
#include "model/model_keys.hpp"
#include "object_store/object_machine.hpp"
#include "tasks/record_keeper.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail::simulator {
namespace {

TaskSum sum_ranges(const std::vector<TaskRange>& ranges) {
  TaskSum sum;
  for (const TaskRange range : ranges) {
    sum += compute_task_sum(range);
  }
  return sum;
}

TaskSum sum_chunk(const Chunk& chunk, const Workload& workload) {
  if (is_record_chunk(chunk)) {
    return {};  // The tasks of a key count from the commit of its winner.
  }
  const BytesView bytes = chunk.bytes.get_view();
  TaskSum sum = read_chunk_result(bytes);
  // The sequence number of a root chunk is the index of its phase.
  return sum += sum_ranges(list_chunk_tasks(workload, bytes, chunk.id.sequence));
}

std::uint64_t find_count(const ShardState::ChannelCounts& counts, ShardId peer) {
  const auto entry =
      std::ranges::lower_bound(counts, peer, {}, &ShardState::ChannelCounts::value_type::first);
  return entry != counts.end() && entry->first == peer ? entry->second : 0;
}

ShardState::OutboxEntry read_outbox_entry(ShardId target, const OutboxItem& item, const Workload& workload) {
  ShardState::OutboxEntry entry{.target = target, .sequence = item.sequence};
  const auto payload = decode<TaskPayload>(join_splices(item.payload).get_view());
  if (const auto* chunks = std::get_if<std::vector<Chunk>>(&payload)) {
    for (const Chunk& chunk : *chunks) {
      entry.tasks += sum_chunk(chunk, workload);
    }
  } else if (const auto* fragment = std::get_if<ResultFragment>(&payload)) {
    entry.ends_result = fragment->is_last;
    if (fragment->index == 0) {
      entry.started_result = decode_task_sum(fragment->bytes.get_view());
    }
  }
  return entry;
}

/// Adds the chunks and the results that `source` has sent and their targets have not received. A deleted
/// target has received everything, so a deletion that comes too early shows as a loss.
void add_undelivered_payloads(const ShardStates& shards, ShardId source, TaskSum& pending,
                              TaskSum& completed) {
  std::map<ShardId, TaskSum> started_results;  // By target.
  for (const ShardState::OutboxEntry& entry : shards.at(source).outbox) {
    const auto target = shards.find(entry.target);
    if (target == shards.end() || entry.sequence <= find_count(target->second.received_counts, source)) {
      continue;
    }
    pending += entry.tasks;
    if (entry.started_result) {
      started_results[entry.target] = *entry.started_result;
    }
    if (entry.ends_result) {
      completed += started_results.contains(entry.target) ? started_results[entry.target]
                                                          : target->second.started_results.at(source);
    }
  }
}

void read_task_shard(const TaskMachine& machine, const Workload& workload, ShardState& state) {
  state.started_phase_count = machine.get_summary().started_phase_count;
  const PartialResult& result = machine.get_result();
  state.result_phase_index = result.get_phase_index();
  state.has_finished_round = machine.has_finished_round(state.result_phase_index);
  state.completed_tasks = decode_task_sum(result.encode_value(state.result_phase_index));
  for (const auto& [source, fragment] : result.list_fragments()) {
    if (fragment.index == 0) {
      state.started_results[source] = decode_task_sum(fragment.bytes.get_view());
    }
  }
  for (const auto& [id, chunk] : machine.get_chunks()) {
    state.pending_tasks += sum_chunk(chunk, workload);
  }
}

void read_key_partition(const KeyMachine& machine, const Workload& workload, ShardState& state) {
  state.result_phase_index = machine.get_summary().phase_index;
  state.keys = list_keys(machine.list_blocks(), machine.get_range());
  for (const RecordBlock& block : machine.get_pending_records().get_blocks()) {
    state.pending_tasks += sum_ranges(list_record_tasks(workload, block.format, block.bytes.get_view()));
  }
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
                   .received_counts = {channels.received_counts.begin(), channels.received_counts.end()},
                   .split = replica.get_split_state()};
  if (const auto* machine = dynamic_cast<const TaskMachine*>(&replica.get_machine())) {
    read_task_shard(*machine, workload, state);
  } else if (const auto* partition = dynamic_cast<const KeyMachine*>(&replica.get_machine())) {
    read_key_partition(*partition, workload, state);
  } else {
    return state;
  }
  for (const auto& [target, items] : channels.outboxes) {
    if (!is_task_shard(target)) {
      continue;
    }
    for (const OutboxItem& item : items) {
      state.outbox.push_back(read_outbox_entry(target, item, workload));
    }
  }
  return state;
}

bool has_finished_round(const ShardStates& shards) {
  return std::ranges::any_of(std::views::values(shards), &ShardState::has_finished_round);
}

TaskSum check_conservation(const ShardStates& shards, const Workload& workload, std::uint64_t phase_index,
                           ShardId starting_shard, std::string_view property) {
  TaskSum completed;
  TaskSum total;
  std::set<std::uint64_t> keys;  // During a split, the parent and the child have the same ones.
  for (const auto& [id, shard] : shards) {
    for (const auto& [source, received_count] : shard.received_counts) {
      const auto sender = shards.find(source);
      // The child of a split starts with the counts of its parent, and the sender follows with its fork.
      const bool is_unforked = sender != shards.end() && shard.split.range.first != 0 &&
                               id >= sender->second.split.next_forked_shard;
      check_property(sender == shards.end() || is_unforked ||
                         received_count <= find_count(sender->second.sent_counts, id),
                     property,
                     "shard {} holds payload {} from shard {}, which has not recorded that it sent it",
                     to_number(id), received_count, to_number(source));
    }
    completed += shard.result_phase_index == phase_index ? shard.completed_tasks : TaskSum();
    total += shard.pending_tasks;
    if (shard.result_phase_index == phase_index) {
      keys.insert(shard.keys.begin(), shard.keys.end());
    }
    add_undelivered_payloads(shards, id, total, completed);
  }
  total += completed;
  const bool has_started =
      !shards.contains(starting_shard) || shards.at(starting_shard).started_phase_count > phase_index;
  TaskSum expected = has_started ? compute_task_sum(workload.get_phase_range(phase_index)) : TaskSum();
  for (const std::uint64_t key : keys) {
    expected += compute_task_sum(workload.get_key_range(key));
  }
  if (total.count < expected.count && has_finished_round(shards)) {
    return completed;
  }
  check_property(total.count >= expected.count, property, "{} of the {} tasks of phase {} are lost",
                 expected.count - total.count, expected.count, phase_index);
  check_property(total == expected, property,
                 "{} tasks of phase {} are counted twice, or the checksum differs",
                 total.count - expected.count, phase_index);
  return completed;
}

ShardStates read_snapshot_states(const StoredSnapshot& snapshot, const Workload& workload) {
  ModelApplication application;
  application.load_problem(encode(workload));
  ShardStates states;
  const std::vector<ShardConfig>& shards = snapshot.state.shards;
  for (const ShardConfig& shard : shards) {
    Replica replica([&]() -> std::unique_ptr<ShardMachine> {
      if (shard.kind == ShardKind::objects) {
        return std::make_unique<ObjectMachine>(get_inline_executor());
      }
      if (shard.kind == ShardKind::keys) {
        return std::make_unique<KeyMachine>();
      }
      return std::make_unique<TaskMachine>(application);
    }());
    for (const Bytes& piece : snapshot.pieces.at(shard.id)) {
      replica.restore_piece(piece);
    }
    states[shard.id] = read_shard_state(replica, workload, [&](ShardId id) {
      const auto target = std::ranges::find(shards, id, &ShardConfig::id);
      return target == shards.end() || target->kind == ShardKind::tasks;
    });
  }
  return states;
}

void check_snapshot(const StoredSnapshot& snapshot, const Workload& workload) {
  check_conservation(read_snapshot_states(snapshot, workload), workload, snapshot.state.phase.index,
                     snapshot.state.starting_shard, "snapshot");
}

}  // namespace lifeline::detail::simulator
