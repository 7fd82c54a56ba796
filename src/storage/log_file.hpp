// One file of a process's client log, which docs/snapshot-format.md specifies.
//
// Every function may block, and throws std::system_error if the file system fails.
#pragma once

#include <functional>
#include <span>

#include "os/files.hpp"
#include "replication/client_log.hpp"
#include "storage/log_index.hpp"
#include "storage/record_file.hpp"

namespace lifeline::detail {

/// After an exception, the file must get no further write: a failed sync may have dropped any part of its
/// data.
class LogFileWriter {
 public:
  /// Creates an empty file. `previous_name` is that of the writer's previous file, if it has one.
  LogFileWriter(const std::filesystem::path& run_path, const LogFileName& name,
                const LogFileName& previous_name);

  /// Returns once `records` are synced.
  void append_group(std::span<const ClientLogRecord> records);

  /// Stores and syncs the size, so that a reader can tell later damage from a torn last write.
  void confirm_size() const;

 private:
  FileDescriptor file_;
  RecordEncoder encoder_;
  Bytes unwritten_header_;
  std::uint64_t size_ = 0;
};

/// Gets a record, and the offset and the size of its encoding in the file.
using LogRecordVisitor =
    std::function<void(const ClientLogRecord&, std::uint64_t offset, std::uint64_t size)>;

struct LogFileSummary {
  std::optional<LogFileName> previous_name;  ///< Nothing if the header is not intact.
  std::uint64_t intact_size = 0;
  /// The file is damaged if this exceeds `intact_size`. Nothing if its field is not intact.
  std::optional<std::uint64_t> confirmed_size;
};

/// Visits the records of the intact groups in the first `max_size` bytes of the file.
LogFileSummary scan_log_file(const std::filesystem::path& run_path, const LogFileName& name,
                             std::uint64_t max_size, const LogRecordVisitor& visit_record);

}  // namespace lifeline::detail
