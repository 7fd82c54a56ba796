#include "storage/log_index.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view log_prefix = "log-";

enum class EntryKind : std::uint8_t { header, latest_file };

struct Entry {
  std::uint64_t kind = 0;
  LogFileName name;
  std::uint64_t checksum = 0;
};

/// Divides the size of a sector, so that no write of an entry is torn.
constexpr std::size_t entry_size = 32;

Bytes encode_entry(EntryKind kind, const LogFileName& name) {
  const Bytes fields = encode(static_cast<std::uint64_t>(kind), name);
  return fields + encode(hash_bytes(fields));
}

std::optional<LogFileIndex> decode_index(BytesView contents) {
  if (!contents.starts_with(encode_entry(EntryKind::header, {})) || contents.size() % entry_size != 0) {
    return std::nullopt;
  }
  LogFileIndex index;
  for (std::size_t offset = entry_size; offset < contents.size(); offset += entry_size) {
    const BytesView bytes = contents.substr(offset, entry_size);
    if (bytes.find_first_not_of('\0') == BytesView::npos) {
      continue;
    }
    const LogFileName name = decode<Entry>(bytes).name;
    if (bytes != encode_entry(EntryKind::latest_file, name)) {
      return std::nullopt;
    }
    index.latest_files.push_back(name);
  }
  return index;
}

Bytes read_uncached_contents(const fs::path& path) {
  const FileDescriptor file(path, O_RDONLY);
  file.drop_cached_pages();
  Bytes contents(file.read_size(), '\0');
  file.read_range(0, contents);
  return contents;
}

}  // namespace

std::string format_log_file_name(const LogFileName& name) {
  return fmt::format("{}{}-{}-{}", log_prefix, to_number(name.covering_snapshot), to_number(name.writer),
                     name.sequence_number);
}

std::vector<LogFileName> list_log_files(const fs::path& run_path) {
  std::vector<LogFileName> names;
  for (const std::string& text : list_directory(run_path)) {
    std::string numbers = text.starts_with(log_prefix) ? text.substr(log_prefix.size()) : "";
    std::ranges::replace(numbers, '-', ' ');
    LogFileName name;
    std::uint32_t writer = 0;
    std::uint64_t snapshot = 0;
    std::istringstream(numbers) >> snapshot >> writer >> name.sequence_number;
    name.covering_snapshot = SnapshotId(snapshot);
    name.writer = NodeId{writer};
    if (format_log_file_name(name) == text) {
      names.push_back(name);
    }
  }
  return names;
}

void create_log_index(const fs::path& run_path) {
  replace_file(run_path / log_index_name, encode_entry(EntryKind::header, {}));
}

void sync_log_index(const fs::path& run_path) {
  sync_path(run_path / log_index_name);
  sync_path(run_path);
}

std::optional<LogFileIndex> read_log_index(const fs::path& run_path) {
  const fs::path path = run_path / log_index_name;
  if (!has_shared_file(path)) {
    return std::nullopt;
  }
  // A read can overlap the write of an entry by a live run.
  std::optional<LogFileIndex> index = decode_index(read_uncached_contents(path));
  return index ? std::move(index) : decode_index(read_uncached_contents(path));
}

void write_latest_file_entry(const fs::path& run_path, const LogFileName& name) {
  // Without O_DSYNC, an NFS client would write the whole page, with stale entries of other machines.
  const FileDescriptor file(run_path / log_index_name, O_WRONLY | O_DSYNC);
  file.write_range(to_number(name.writer) * entry_size, encode_entry(EntryKind::latest_file, name));
  file.sync_data();  // The client cache of BeeGFS ignores that flag.
}

}  // namespace lifeline::detail
