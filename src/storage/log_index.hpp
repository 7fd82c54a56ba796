// run-N/log-index names the client logs of run N, so that a missing log is noticed
// (R211). Each node id has one entry at a fixed offset, which only its process writes.
//
// Every function may block, and throws std::system_error if the file system fails.
#pragma once

#include <compare>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "membership/recovery_state.hpp"

namespace lifeline::detail {

inline constexpr const char* log_index_name = "log-index";

/// The file log-COVERING_SNAPSHOT-WRITER-SEQUENCE_NUMBER.
struct LogFileName {
  SnapshotId covering_snapshot = 0;  ///< At least that of each record in the file. 0 stands for no file.
  NodeId writer = NodeId::none;
  std::uint32_t sequence_number = 0;

  friend auto operator<=>(const LogFileName&, const LogFileName&) = default;
};

std::string format_log_file_name(const LogFileName& name);
std::vector<LogFileName> list_log_files(const std::filesystem::path& run_path);

struct LogFileIndex {
  std::vector<LogFileName> latest_files;  ///< One for each writer. Each file names its predecessor.
};

/// Does not sync the file.
void create_log_index(const std::filesystem::path& run_path);
/// Syncs the file and the directory.
void sync_log_index(const std::filesystem::path& run_path);

/// Returns nothing if the file is missing or damaged.
std::optional<LogFileIndex> read_log_index(const std::filesystem::path& run_path);

/// Returns once the entry is durable.
void write_latest_file_entry(const std::filesystem::path& run_path, const LogFileName& name);

}  // namespace lifeline::detail
