#include "snapshots/client_record.hpp"

#include <algorithm>
#include <functional>

#include "lifeline/detail/codec.hpp"
#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail {
namespace {

bool is_base_shard(const ShardConfig& shard) {
  return shard.kind == ShardKind::objects && shard.parent == ShardId::none;
}

}  // namespace

std::map<ShardId, ShardExtent> list_extents(const std::vector<ShardConfig>& shards) {
  std::map<ShardId, ShardExtent> extents;
  std::uint32_t base_count = 0;
  for (const ShardConfig& shard : shards) {
    if (shard.kind == ShardKind::objects) {
      extents[shard.id] = {
          .base_index = is_base_shard(shard) ? base_count++ : extents.at(shard.parent).base_index,
          .range = shard.range};
    }
  }
  return extents;
}

void read_journals(const JournalCaptures& captures, ClientRecord& record) {
  for (const auto& [shard, capture] : captures) {
    if (capture->is_ready()) {
      std::vector<Bytes>& pieces = record.journals[shard];
      while (std::optional<Bytes> piece = capture->read_piece()) {
        pieces.push_back(std::move(*piece));
      }
    }
  }
}

bool append_journals(JournalReplay& replay, std::vector<ClientRecord> records, SnapshotId first_snapshot,
                     const RestoredState& state) {
  if (records.empty()) {
    return false;
  }
  std::ranges::sort(records, std::greater(), &ClientRecord::epoch);
  const std::map<ShardId, ShardExtent>& extents = records.front().extents;
  std::map<ShardId, std::set<ProcessNonce>> unproven_shards;
  for (ClientRecord& record : records) {
    for (auto& [shard, holders] : record.last_holders) {
      unproven_shards[shard].merge(holders);
    }
  }
  bool is_partial = unproven_shards.empty();
  for (const auto& [shard, extent] : extents) {
    replay.base_shard_count = std::max(replay.base_shard_count, extent.base_index + 1);
  }
  RestoredState extended_state = state;
  enable_replay(extended_state, replay.base_shard_count);
  const std::map<ShardId, ShardExtent> targets = list_extents(extended_state.shards);
  for (const auto& [shard, extent] : extents) {
    const auto holders = unproven_shards.find(shard);
    const auto has_journal = [id = shard](const ClientRecord& record) {
      return record.journals.contains(id);
    };
    auto record = std::ranges::find_if(records, [&](const ClientRecord& other) {
      return has_journal(other) && other.is_last && holders != unproven_shards.end() &&
             holders->second.contains(other.writer);
    });
    if (record != records.end()) {
      unproven_shards.erase(holders);
    } else if (record = std::ranges::find_if(records, has_journal); record == records.end()) {
      continue;
    }
    // Shards never merge, so one restored shard has the whole range.
    const auto target = std::ranges::find_if(targets, [source = extent](const auto& entry) {
      return entry.second.base_index == source.base_index && entry.second.range.contains(source.range.first);
    });
    if (std::vector<Bytes>& pieces = record->journals.at(shard); target == targets.end()) {
      is_partial = true;
    } else if (!pieces.empty()) {
      is_partial |= Decoder(pieces.front()).read<JournalPieceHeader>().first_snapshot > first_snapshot;
      replay.journals.push_back({.shard = target->first,
                                 .range = extent.range,
                                 .first_snapshot = first_snapshot,
                                 .pieces = std::move(pieces)});
    }
  }
  return !is_partial && unproven_shards.empty();
}

void enable_replay(RestoredState& state, std::uint32_t base_shard_count) {
  state.snapshot.first_empty_shard = state.next_shard_id;
  const auto add_shard = [&state](ShardKind kind) {
    state.shards.push_back({.id = state.next_shard_id, .kind = kind});
    state.next_shard_id = ShardId{to_number(state.next_shard_id) + 1};
    ++state.snapshot.shard_count;
  };
  if (state.shards.empty()) {
    add_shard(ShardKind::tasks);
  }
  for (auto count = std::ranges::count_if(state.shards, is_base_shard);
       std::cmp_less(count, base_shard_count); ++count) {
    add_shard(ShardKind::objects);
  }
}

}  // namespace lifeline::detail
