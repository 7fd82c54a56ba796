#include "storage/client_files.hpp"

#include <fmt/format.h>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "storage/record_file.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view directory_prefix = "clients-";
constexpr std::string_view record_prefix = "process-";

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

void write_client_record_file(const JobDirectory& directory, SnapshotName snapshot,
                              const ClientRecord& record) {
  const fs::path path = get_records_path(directory, snapshot);
  create_directory_exclusively(path);
  write_value_file(path / fmt::format("{}{}", record_prefix, to_number(record.writer)), encode(record));
  sync_path(path.parent_path());
}

std::vector<ClientRecord> read_client_records(const JobDirectory& directory, SnapshotName snapshot) {
  std::vector<ClientRecord> records;
  for (const SnapshotId id :
       list_numbered_entries(directory.get_run_path(snapshot.run_number), directory_prefix)) {
    if (id < snapshot.id) {
      continue;
    }
    const fs::path path = get_records_path(directory, {snapshot.run_number, id});
    for (const std::uint64_t nonce : list_numbered_entries(path, record_prefix)) {
      if (auto record = read_value_file<ClientRecord>(path / fmt::format("{}{}", record_prefix, nonce))) {
        records.push_back(std::move(*record));
      }
    }
  }
  return records;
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
