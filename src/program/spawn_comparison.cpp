#include "program/spawn_comparison.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace lifeline::detail {
namespace {

auto tie_record(const KeyRecord& record) {
  return std::tie(record.key, record.cost, record.task);
}

std::vector<KeyRecord> list_sorted_records(std::span<const RecordBlock> blocks) {
  std::vector<KeyRecord> records;
  for (const RecordBlock& block : blocks) {
    visit_records(block.format, block.bytes.get_view(),
                  [&](const KeyRecord& record, BytesView /*encoding*/) { records.push_back(record); });
  }
  std::ranges::sort(records, {}, tie_record);
  return records;
}

}  // namespace

void check_repeated_spawns(std::span<const RecordBlock> first, std::span<const RecordBlock> repeated) {
  if (std::ranges::equal(first, repeated, {}, &RecordBlock::bytes, &RecordBlock::bytes)) {
    return;
  }
  const std::vector<KeyRecord> first_records = list_sorted_records(first);
  for (const KeyRecord& record : list_sorted_records(repeated)) {
    if (std::ranges::binary_search(first_records, tie_record(record), {}, tie_record)) {
      continue;
    }
    const auto same_key = std::ranges::equal_range(first_records, record.key, {}, &KeyRecord::key);
    const char* const part =
        std::ranges::count(same_key, record.cost, &KeyRecord::cost) > 0 ? "task" : "cost";
    throw std::runtime_error(
        fmt::format("a repeated task has called `{}` with another {} than in its first execution; the spawns "
                    "of both take "
                    "effect, so they must depend only on the task, the round and the problem",
                    record.cost ? "spawn_if_better" : "spawn_unique", same_key.empty() ? "key" : part));
  }
}

}  // namespace lifeline::detail
