#include "storage/log_reader.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t max_batch_size = std::uint64_t{256} << 10U;

/// Adds the file to `survey`. A file that nothing names may lack its header.
LogFileSummary survey_file(const fs::path& run_path, const LogFileName& name, bool is_named,
                           LogSurvey& survey) {
  const std::string relative_path = run_path.filename() / format_log_file_name(name);
  std::set<ShardId> shards;
  LogFileSummary summary;
  try {
    summary =
        scan_log_file(run_path, name, UINT64_MAX,
                      [&](const ClientLogRecord& record, std::uint64_t /*offset*/, std::uint64_t /*size*/) {
                        shards.insert(record.shard);
                        survey.required_snapshots.insert(record.required_snapshot);
                      });
  } catch (const std::system_error& error) {
    if (!is_missing_file_error(error) || has_shared_file(run_path / format_log_file_name(name))) {
      throw;
    }
    if (is_named) {
      survey.defects.push_back(fmt::format("{} is missing", relative_path));
    }
    return {};
  }
  if (is_named && !summary.confirmed_size) {
    survey.defects.push_back(
        fmt::format("{} has a damaged size field, so it may be truncated", relative_path));
  } else if (summary.intact_size < summary.confirmed_size || (is_named && summary.intact_size == 0)) {
    survey.defects.push_back(
        fmt::format("{} is damaged or truncated after byte {}", relative_path, summary.intact_size));
  }
  for (const ShardId shard : shards) {
    survey.sources[shard].push_back({.name = name, .size = summary.intact_size});
  }
  return summary;
}

}  // namespace

LogSurvey survey_logs(const fs::path& run_path, const LogFileIndex& index, SnapshotId snapshot,
                      const LogSizes& earlier_sizes) {
  // A file's name is above that of its predecessor, so each file is visited after the one that names it.
  std::map<LogFileName, bool, std::greater<>> is_named;
  for (const LogFileName& name : list_log_files(run_path)) {
    is_named[name] = false;
  }
  for (const LogFileName& name : index.latest_files) {
    is_named[name] = true;
  }
  LogSurvey survey;
  std::optional<LogFileName> unlisted_name;
  for (auto file = is_named.begin(); file != is_named.end() && file->first.covering_snapshot > snapshot;
       ++file) {
    const std::size_t defect_count = survey.defects.size();
    const LogFileSummary summary = survey_file(run_path, file->first, file->second, survey);
    survey.confirmed_sizes[file->first] = std::min(summary.confirmed_size.value_or(0), summary.intact_size);
    if (const auto earlier = earlier_sizes.find(file->first); earlier != earlier_sizes.end() &&
                                                              summary.intact_size < earlier->second &&
                                                              survey.defects.size() == defect_count) {
      survey.defects.push_back(
          fmt::format("{} is an older copy, with {} of the {} bytes that a later run has found",
                      (run_path.filename() / format_log_file_name(file->first)).string(), summary.intact_size,
                      earlier->second));
    }
    if (summary.previous_name) {
      is_named[*summary.previous_name] = true;
    }
    if (!file->second && summary.confirmed_size > 0U) {
      unlisted_name = file->first;
    }
  }
  // A size is confirmed only once the index names the file. So this index is from a backup, which may also
  // have replaced the files that it names. A defect can break a chain of names too.
  if (unlisted_name && survey.defects.empty()) {
    for (const LogFileName& name : index.latest_files) {
      if (name.covering_snapshot > snapshot) {
        survey.defects.push_back(fmt::format("{} may be an older copy, since {} is older than {}",
                                             (run_path.filename() / format_log_file_name(name)).string(),
                                             log_index_name, format_log_file_name(*unlisted_name)));
      }
    }
  }
  return survey;
}

void ShardLogReader::locate_records(const LogPrefix& prefix) {
  const LogFileSummary summary =
      scan_log_file(run_path_, prefix.name, prefix.size,
                    [&](const ClientLogRecord& record, std::uint64_t offset, std::uint64_t size) {
                      locations_[record.shard].push_back(
                          {.number = record.number, .file = prefix.name, .offset = offset, .size = size});
                    });
  if (summary.intact_size != prefix.size) {
    throw DecodeError(fmt::format("{} has changed after byte {} since this run began",
                                  (run_path_ / format_log_file_name(prefix.name)).string(),
                                  summary.intact_size));
  }
  scanned_files_.insert(prefix.name);
}

void ShardLogReader::read_records(ShardId shard,
                                  const std::function<void(std::vector<ClientLogRecord>)>& consume_batch) {
  for (const LogPrefix& prefix : sources_[shard]) {
    if (!scanned_files_.contains(prefix.name)) {
      locate_records(prefix);
    }
  }
  std::vector<RecordLocation>& locations = locations_[shard];
  std::ranges::stable_sort(locations, {}, &RecordLocation::number);
  locations.erase(std::ranges::unique(locations, {}, &RecordLocation::number).begin(), locations.end());
  for (auto location = locations.begin(); location != locations.end();) {
    const LogFileName name = location->file;
    const FileDescriptor file(run_path_ / format_log_file_name(name), O_RDONLY);
    std::vector<ClientLogRecord> batch;
    for (std::uint64_t size = 0;
         location != locations.end() && location->file == name && size < max_batch_size; ++location) {
      Bytes bytes(location->size, '\0');
      file.read_range(location->offset, bytes);
      batch.push_back(decode<ClientLogRecord>(bytes));
      size += location->size;
    }
    consume_batch(std::move(batch));
  }
}

}  // namespace lifeline::detail
