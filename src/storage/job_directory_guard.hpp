#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "os/directory_guard.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// R71: while this object exists, no thread of the process changes a file of another job that has taken the
/// path of `directory`, whether that was moved, deleted or emptied. Such a change fails with ESTALE. A
/// process has at most one, and must end its writes before it destroys it. Thread-safe.
class JobDirectoryGuard final : public DirectoryGuard {
 public:
  explicit JobDirectoryGuard(JobDirectory directory);
  virtual ~JobDirectoryGuard();
  JobDirectoryGuard(const JobDirectoryGuard&) = delete;
  JobDirectoryGuard& operator=(const JobDirectoryGuard&) = delete;

  /// Identifies the job by the nonce of one of its runs. Until the first call, every change is allowed.
  void bind_to_run(std::uint32_t run_number, std::uint64_t run_nonce);
  /// Binds to the latest run of `state`, if that has a nonce.
  void bind_to_state(const DirectoryState& state);

  [[nodiscard]] const std::filesystem::path& get_path() const override { return directory_.get_path(); }
  void check_directory() const override;

 private:
  struct BoundRun {
    std::uint32_t number = 0;
    std::uint64_t nonce = 0;
    /// Of the job directory. While it is open, no new directory gets the same inode number.
    std::shared_ptr<const FileDescriptor> descriptor;
  };

  [[nodiscard]] BoundRun get_bound_run() const;
  [[nodiscard]] bool is_path_reused(const BoundRun& run) const;

  JobDirectory directory_;
  mutable std::mutex mutex_;
  BoundRun bound_run_;
  mutable std::atomic<bool> has_reported_loss_ = false;
};

}  // namespace lifeline::detail
