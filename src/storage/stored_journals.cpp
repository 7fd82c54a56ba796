// The client journals, in the notation of docs/snapshot-format.md.
//
// Only version 3 has them, and `marker-K` or `no-marker`, which tell whether the run answered clients after
// snapshot K. Each is a record file with one record. A file that cannot be decoded counts as missing.
//
// - `clients-K/process-NONCE`, `clients-K/large-NONCE`: The writer's nonce; the epoch of its view; whether it
//   is its last record (8); a map from shard (32) to the index of its unsplit ancestor (32) and its range; a
//   map from shard (32) to the nonces of its last holders, which is empty unless the view ends the run; a map
//   from shard (32) to a list of pieces (bytes).
// - `replay`: The run (32) and the id of the snapshot; the count of unsplit object shards (32); a list of:
//   restored shard (32), range, first snapshot id, an ignored flag (8), a list of pieces (bytes).
//
// A range is its first hash and its count of splits (32). A piece is `2^64 - 3`, the first snapshot that the
// journal covers, and a sequence of object keys with their steps, which journal_replay.cpp defines. Pieces
// that start with `2^64 - 2` have steps without a phase or a sum, and are replayed too.
#include "storage/stored_journals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "storage/value_file.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view directory_prefix = "clients-";
constexpr const char* no_marker_name = "no-marker";
constexpr const char* replay_name = "replay";

/// The objects of a shard, in terms that do not depend on its run.
struct ShardExtent {
  /// Of the shard or its ancestor, among the object shards that no split made.
  std::uint32_t base_index = 0;
  HashRange range;
};

/// A journal has every answered operation of its shard if it is in the last record of a process that the view
/// which ends the run names as a holder.
struct ClientRecord {
  ProcessNonce writer{};
  Epoch epoch = 0;                         ///< Of the writer's view.
  bool is_last = false;                    ///< No entry that the writer acknowledged later was answered.
  std::map<ShardId, ShardExtent> extents;  ///< The object shards of the writer's view.
  /// Empty unless that view ends the run: the last in-sync replicas of each shard that may have served.
  std::map<ShardId, std::set<ProcessNonce>> last_holders;
  std::map<ShardId, std::vector<Bytes>> journals;
};

struct JournalReplay {
  std::uint32_t base_shard_count = 0;  ///< The object shards that no split made.
  std::vector<SavedJournal> journals;
};

struct StoredReplay {
  SnapshotName origin;
  JournalReplay replay;
};

bool is_base_shard(const ShardConfig& shard) {
  return shard.kind == ShardKind::objects && shard.parent == ShardId::none;
}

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

/// Appends the best journal of each shard in `records`, which are those of one run since the start of its
/// `first_snapshot`. Returns whether they are proven to hold every update that was acknowledged.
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

fs::path get_records_path(const fs::path& run_path, SnapshotId snapshot) {
  return run_path / fmt::format("{}{}", directory_prefix, to_number(snapshot));
}

std::vector<ClientRecord> read_client_records(const fs::path& run_path, SnapshotId first_snapshot) {
  std::vector<ClientRecord> records;
  for (const std::uint64_t number : list_numbered_entries(run_path, directory_prefix)) {
    const SnapshotId id(number);
    if (id < first_snapshot) {
      continue;
    }
    const fs::path path = get_records_path(run_path, id);
    for (const std::string_view prefix : {"process-", "large-"}) {
      for (const std::uint64_t nonce : list_numbered_entries(path, prefix)) {
        if (auto record = read_value_file<ClientRecord>(path / fmt::format("{}{}", prefix, nonce))) {
          records.push_back(std::move(*record));
        }
      }
    }
  }
  return records;
}

bool has_marker(const fs::path& run_path, SnapshotId first_snapshot) {
  return std::ranges::any_of(list_numbered_entries(run_path, "marker-"),
                             [&](std::uint64_t number) { return SnapshotId(number) >= first_snapshot; });
}

/// Returns the journals of the latest run that replayed any over `origin`.
JournalReplay read_last_replay(const JobDirectory& directory, std::uint32_t last_run_number,
                               SnapshotName origin, bool& may_lack_updates) {
  // The runs in between may have started from a snapshot that is now damaged. No run falls back to the root
  // tasks, and an earlier replay over them may precede `lifeline restart --from-root`.
  const std::uint32_t first_run_number = origin.run_number > 0 ? origin.run_number + 1 : last_run_number;
  for (std::uint32_t run = last_run_number; run >= first_run_number; --run) {
    const fs::path run_path = directory.get_run_path(run);
    std::optional<StoredReplay> stored = read_value_file<StoredReplay>(run_path / replay_name);
    if (stored && stored->origin == origin) {
      return std::move(stored->replay);
    }
    may_lack_updates |= !stored && !read_shared_file(run_path / no_marker_name).value_or("").empty();
  }
  for (std::uint32_t run = std::max(origin.run_number, 1U); run < last_run_number; ++run) {
    may_lack_updates |= has_marker(directory.get_run_path(run), run == origin.run_number ? origin.id : 0);
  }
  return {};
}

/// job.json may be missing or from a backup, so the files of the runs decide.
std::optional<std::uint32_t> find_last_marked_run(const JobDirectory& directory,
                                                  const JobDescription& description,
                                                  std::uint32_t last_run_number, SnapshotName origin) {
  const bool has_discarded_work =
      origin.run_number == 0 && description.run_number > 0 && !description.first_marker_record_run_number;
  const std::uint32_t first_run_number =
      std::max(origin.run_number, description.first_marker_record_run_number.value_or(1));
  for (std::uint32_t run = last_run_number; run >= first_run_number && !has_discarded_work; --run) {
    if (const fs::path run_path = directory.get_run_path(run);
        has_marker(run_path, 0) || has_shared_file(run_path / no_marker_name) ||
        !list_numbered_entries(run_path, directory_prefix).empty() ||
        has_shared_file(run_path / replay_name)) {
      return run;
    }
  }
  return std::nullopt;
}

}  // namespace

StoredJournals read_stored_journals(const JobDirectory& directory, const JobDescription& description,
                                    std::uint32_t last_run_number, SnapshotName origin,
                                    RestoredState& state) {
  const std::optional<std::uint32_t> run =
      find_last_marked_run(directory, description, last_run_number, origin);
  if (!run) {
    return {};
  }
  StoredJournals stored{.run_number = run};
  JournalReplay replay = read_last_replay(directory, *run, origin, stored.may_lack_updates);
  const fs::path run_path = directory.get_run_path(*run);
  const SnapshotId first_snapshot = run == origin.run_number ? origin.id : 0;
  const bool is_complete =
      append_journals(replay, read_client_records(run_path, first_snapshot), first_snapshot, state);
  stored.may_lack_updates |= !is_complete && has_marker(run_path, first_snapshot);
  if (replay.base_shard_count > 0) {
    enable_replay(state, replay.base_shard_count);
  }
  stored.journals = std::move(replay.journals);
  return stored;
}

void delete_stored_journals(const JobDirectory& directory, std::uint32_t run_number) {
  const fs::path run_path = directory.get_run_path(run_number);
  remove_files(run_path / replay_name);
  for (const std::uint64_t number : list_numbered_entries(run_path, directory_prefix)) {
    discard_files(get_records_path(run_path, SnapshotId(number)));
  }
}

}  // namespace lifeline::detail
