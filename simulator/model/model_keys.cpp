#include "model/model_keys.hpp"

#include "core/check.hpp"
#include "keys/key_hash.hpp"
#include "lifeline/detail/record_buffer.hpp"

namespace lifeline::detail::simulator {
namespace {

/// The tasks of a phase's own range that spawn a key. They are evenly spread, and the last task is one.
constexpr std::uint64_t seed_count = 8;
constexpr int least_cost = 1;

/// Uses each kind of record. Both a key and a task start with the number of the key.
void spawn_key(const Workload& workload, RecordBuffer& buffer, std::uint64_t key, bool is_dominated) {
  if (workload.record_padding_size > 0) {
    return buffer.add_unique(key, std::pair(key, Bytes(workload.record_padding_size, '\0')));
  }
  switch (key % 4) {
    case 0:
      return buffer.add_record(key, make_key_cost(least_cost + (is_dominated ? 1 : 0)), std::pair(key, 'c'));
    case 1:
      return buffer.add_unique(std::pair(key, key), key);
    case 2:
      return buffer.add_unique(key, std::pair(key, 't'));
    default:
      return buffer.add_unique(key, key);
  }
}

bool is_dominated(const KeyRecord& record) {
  return record.cost > make_key_cost(least_cost);
}

}  // namespace

RecordBlocks spawn_key_records(const Workload& workload, TaskRange completed, std::uint64_t phase_index) {
  if (workload.key_count == 0) {
    return {};
  }
  RecordBuffer buffer;
  const auto is_completed = [&](std::uint64_t task) {
    return task >= completed.begin && task < completed.end;
  };
  if (!workload.is_keyed(completed)) {
    const TaskRange range = workload.get_phase_range(phase_index);
    for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
      if (is_completed(range.end - 1 - (range.get_size() * seed / seed_count))) {
        spawn_key(workload, buffer, (seed_count - 1 - seed) * 37 % workload.key_count, false);
      }
    }
    return buffer.take_blocks();
  }
  const std::uint64_t key = (completed.begin - workload.get_key_range(0).begin) / workload.tasks_per_key;
  const TaskRange range = workload.get_key_range(key);
  if (is_completed(range.begin)) {
    spawn_key(workload, buffer, (key + 1) % workload.key_count, true);
    spawn_key(workload, buffer, key / 3, false);
  }
  for (std::uint64_t child = (key * workload.key_fanout) + 1;
       is_completed(range.end - 1) && child <= (key + 1) * workload.key_fanout; ++child) {
    spawn_key(workload, buffer, child % workload.key_count, false);
  }
  return buffer.take_blocks();
}

std::vector<TaskRange> list_record_tasks(const Workload& workload, RecordFormat format, BytesView records) {
  std::vector<TaskRange> ranges;
  visit_records(format, records, [&](const KeyRecord& record, BytesView /*encoding*/) {
    if (!is_dominated(record)) {
      ranges.push_back(workload.get_key_range(Decoder(record.get_task_bytes()).read<std::uint64_t>()));
    }
  });
  return ranges;
}

std::set<std::uint64_t> list_keys(const RecordBlocks& blocks, HashRange range) {
  std::set<std::uint64_t> keys;
  for (const RecordBlock& block : blocks) {
    visit_records(block.format, block.bytes.get_view(), [&](const KeyRecord& record, BytesView /*encoding*/) {
      if (!is_dominated(record) && range.contains(hash_key(record.key))) {
        const auto key = Decoder(record.key).read<std::uint64_t>();
        check_property(keys.insert(key).second, "unique key", "key {} has won twice", key);
      }
    });
  }
  return keys;
}

std::vector<TaskRange> list_chunk_tasks(const Workload& workload, BytesView bytes,
                                        std::uint64_t phase_index) {
  if (bytes.empty()) {
    return {workload.get_phase_range(phase_index)};
  }
  Decoder decoder(bytes);
  if (decoder.read<ChunkKind>() != ChunkKind::records) {
    return {decoder.read<TaskRange>()};
  }
  const auto format = decoder.read<RecordFormat>();
  return list_record_tasks(workload, format, decoder.get_remainder());
}

}  // namespace lifeline::detail::simulator
