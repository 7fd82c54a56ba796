// How a run reads the client logs of the run whose snapshot it restores.
//
// Every function may block, and throws std::system_error if the file system fails.
#pragma once

#include <map>
#include <set>

#include "storage/log_file.hpp"

namespace lifeline::detail {

/// The part of a log file that a founder has found intact. A superseded run may still append to the file.
struct LogPrefix {
  LogFileName name;
  std::uint64_t size = 0;
};

/// The files that hold records of each shard, so that no loader reads the logs of all nodes.
using LogSources = std::map<ShardId, std::vector<LogPrefix>>;

using LogSizes = std::map<LogFileName, std::uint64_t>;

struct LogSurvey {
  LogSources sources;
  LogSizes confirmed_sizes;                 ///< No crash makes a file shorter.
  std::set<SnapshotId> required_snapshots;  ///< Of all records.
  std::vector<std::string> defects;  ///< Each names a missing, damaged or outdated file in the job directory.
};

/// For a founder: reads the logs that `snapshot` does not cover, and checks that none of `index` is missing
/// (R211), and that none is shorter than in `earlier_sizes`, the `confirmed_sizes` of earlier founders.
LogSurvey survey_logs(const std::filesystem::path& run_path, const LogFileIndex& index, SnapshotId snapshot,
                      const LogSizes& earlier_sizes = {});

/// For a loader. It verifies each file once, and then reads only the records of the requested shard.
class ShardLogReader {
 public:
  ShardLogReader(std::filesystem::path run_path, LogSources sources)
      : run_path_(std::move(run_path)), sources_(std::move(sources)) {}

  /// Passes the records of `shard` to `consume_batch` in order of number, each once. Throws DecodeError if a
  /// file has changed since the survey.
  void read_records(ShardId shard, const std::function<void(std::vector<ClientLogRecord>)>& consume_batch);

 private:
  struct RecordLocation {
    std::uint64_t number = 0;
    LogFileName file;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  void locate_records(const LogPrefix& prefix);

  std::filesystem::path run_path_;
  LogSources sources_;
  std::set<LogFileName> scanned_files_;
  std::map<ShardId, std::vector<RecordLocation>> locations_;
};

}  // namespace lifeline::detail
