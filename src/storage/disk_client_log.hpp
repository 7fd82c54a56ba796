#pragma once

#include <functional>
#include <memory>

#include "os/background_thread.hpp"
#include "replication/client_log.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// Appends to the log files of one process in one run. The records that arrive during a sync form the next
/// group.
class DiskClientLog final : public ClientLog {
 public:
  struct Callbacks {
    /// Returns an id that this process has in the run. The caller of append_records() calls it.
    std::function<NodeId()> get_node_id;
    /// Gets the cause when writes begin to fail, and nothing when they succeed again. `thread` calls it, also
    /// after the destructor.
    std::function<void(const std::optional<std::string>&)> report_error;
  };

  /// `directory` and `thread` must live until the process exits, since the destructor does not wait for a
  /// write.
  DiskClientLog(const JobDirectory& directory, std::uint32_t run_number, BackgroundThread& thread,
                Callbacks callbacks);
  ~DiskClientLog() override;
  DiskClientLog(const DiskClientLog&) = delete;
  DiskClientLog& operator=(const DiskClientLog&) = delete;

  std::uint64_t append_records(std::vector<ClientLogRecord> records) override;
  [[nodiscard]] std::uint64_t get_durable_count() const override;
  [[nodiscard]] bool has_records() const { return appended_count_ > 0; }

 private:
  class Writer;

  /// Selects this process's entry of the log index. It stays the same if the node joins again.
  NodeId get_writer_id();

  std::shared_ptr<Writer> writer_;  ///< Shared with the queued operation.
  BackgroundThread* thread_;
  std::function<NodeId()> get_node_id_;
  NodeId writer_id_ = NodeId::none;
  std::uint64_t appended_count_ = 0;
};

}  // namespace lifeline::detail
