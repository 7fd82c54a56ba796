#pragma once

#include <memory>

#include "os/background_thread.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {

/// A shared lock on a run's nonce file. The founder takes it, and any other process only once it knows that
/// it has the founder's directory. No copy or clone of a file system has the locks of the original, so a
/// visible lock is proof of that, unless the file has a second hard link. Locks need no disk space, and work
/// on a frozen file system.
///
/// A lock server can block without a timeout, so the calls run on `thread`, which must live until the process
/// exits. If the file system has no shared locks, none is ever visible.
class RunLock {
 public:
  RunLock(const JobDirectory& directory, std::uint32_t run_number, BackgroundThread& thread);
  ~RunLock();
  RunLock(const RunLock&) = delete;
  RunLock& operator=(const RunLock&) = delete;

  /// Returns 0 if the run's directory has no nonce.
  [[nodiscard]] std::uint64_t get_run_nonce() const { return run_nonce_; }

  /// For a caller that has other proof. Makes is_verified() true at once.
  void acquire_lock();
  /// Acquires the lock if another process holds it, and then calls send_notification().
  void start_verification();
  [[nodiscard]] bool is_verified() const;
  /// Whether a verification has completed, and no sign of another holder has been seen.
  [[nodiscard]] bool has_found_no_holder() const;

 private:
  struct State;

  std::uint64_t run_nonce_;
  std::shared_ptr<State> state_;
  BackgroundThread* thread_;
};

}  // namespace lifeline::detail
