#include "storage/client_files.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "storage/record_file.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view directory_prefix = "clients-";
constexpr std::string_view record_prefix = "process-";
constexpr std::string_view large_record_prefix = "large-";

/// On slow storage, the write of a larger journal must not delay the others beyond the notice.
constexpr std::size_t max_small_journal_bytes = std::size_t{512} << 10U;

fs::path get_records_path(const JobDirectory& directory, SnapshotName snapshot) {
  return directory.get_run_path(snapshot.run_number) / fmt::format("{}{}", directory_prefix, snapshot.id);
}

void write_value_file(const fs::path& path, Bytes value) {
  replace_file(path, encode_record_file({std::move(value)}), {.is_durable = true});
  sync_path(path.parent_path());
}

template <typename Value>
std::optional<Value> read_value_file(const fs::path& path) {
  const std::string contents = read_shared_file(path).value_or("");
  try {
    const RecordFile file = decode_record_file(contents);
    return file.records.size() == 1 ? std::optional(decode<Value>(file.records.front())) : std::nullopt;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace

void write_client_record_file(const JobDirectory& directory, SnapshotName snapshot, ClientRecord record) {
  const fs::path path = get_records_path(directory, snapshot);
  const auto write_record = [&](std::string_view prefix) {
    write_value_file(path / fmt::format("{}{}", prefix, to_number(record.writer)), encode(record));
  };
  std::map<ShardId, std::vector<Bytes>> large_journals;
  for (auto& [shard, pieces] : std::exchange(record.journals, {})) {
    std::size_t size = 0;
    for (const Bytes& piece : pieces) {
      size += piece.size();
    }
    (size > max_small_journal_bytes ? large_journals : record.journals)[shard] = std::move(pieces);
  }
  create_directory_exclusively(path);
  write_record(record_prefix);
  sync_path(path.parent_path());
  if (!large_journals.empty()) {
    record.journals = std::move(large_journals);
    write_record(large_record_prefix);
  }
}

std::vector<ClientRecord> read_client_records(const JobDirectory& directory, SnapshotName snapshot) {
  std::vector<ClientRecord> records;
  for (const SnapshotId id :
       list_numbered_entries(directory.get_run_path(snapshot.run_number), directory_prefix)) {
    if (id < snapshot.id) {
      continue;
    }
    const fs::path path = get_records_path(directory, {snapshot.run_number, id});
    for (const std::string_view prefix : {record_prefix, large_record_prefix}) {
      for (const std::uint64_t nonce : list_numbered_entries(path, prefix)) {
        if (auto record = read_value_file<ClientRecord>(path / fmt::format("{}{}", prefix, nonce))) {
          records.push_back(std::move(*record));
        }
      }
    }
  }
  return records;
}

bool has_client_records(const JobDirectory& directory) {
  return std::ranges::any_of(directory.list_run_numbers(), [&](std::uint32_t run_number) {
    return !list_numbered_entries(directory.get_run_path(run_number), directory_prefix).empty();
  });
}

void delete_client_files(const JobDirectory& directory, SnapshotName snapshot) {
  for (const std::uint32_t run_number : directory.list_run_numbers()) {
    if (run_number > snapshot.run_number) {
      continue;
    }
    std::error_code ignored;
    fs::remove(get_replay_path(directory, run_number), ignored);
    for (const SnapshotId id : list_numbered_entries(directory.get_run_path(run_number), directory_prefix)) {
      if (SnapshotName{run_number, id} < snapshot) {
        fs::remove_all(get_records_path(directory, {run_number, id}), ignored);
      }
    }
  }
}

fs::path get_replay_path(const JobDirectory& directory, std::uint32_t run_number) {
  return directory.get_run_path(run_number) / "replay";
}

void write_replay_file(const fs::path& path, const StoredReplay& replay) {
  write_value_file(path, encode(replay));
}

std::optional<StoredReplay> read_replay_file(const fs::path& path) {
  return read_value_file<StoredReplay>(path);
}

}  // namespace lifeline::detail
