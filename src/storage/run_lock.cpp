#include "storage/run_lock.hpp"

#include <fcntl.h>

#include <atomic>
#include <system_error>

#include "os/files.hpp"
#include "os/signals.hpp"

namespace lifeline::detail {

/// Only the lock's thread uses `file`.
struct RunLock::State {
  std::filesystem::path path;
  std::optional<FileDescriptor> file;
  std::atomic<bool> is_verified = false;
  std::atomic<bool> is_verifying = false;
  std::atomic<bool> has_tested_lock = false;

  const FileDescriptor& open_file() { return file ? *file : file.emplace(path, O_RDWR); }
};

RunLock::RunLock(const JobDirectory& directory, std::uint32_t run_number, BackgroundThread& thread)
    : run_nonce_(directory.read_run_nonce(run_number)), state_(std::make_shared<State>()), thread_(&thread) {
  state_->path = directory.get_nonce_path(run_number, run_nonce_);
}

RunLock::~RunLock() {
  thread_->post_operation([state = state_] { state->file.reset(); });
}

void RunLock::acquire_lock() {
  if (!state_->is_verified.exchange(true)) {
    thread_->post_operation([state = state_] {
      try {
        state->open_file().acquire_shared_lock();
      } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): as without shared locks.
      }
    });
  }
}

void RunLock::start_verification() {
  if (is_verified() || state_->is_verifying.exchange(true)) {
    return;
  }
  thread_->post_operation([state = state_] {
    try {
      if (!state->open_file().is_locked_elsewhere()) {
        state->has_tested_lock = true;
      } else if (read_required_status(state->path).st_nlink == 1) {
        state->is_verified = true;
        send_notification();
        state->open_file().acquire_shared_lock();
      }
    } catch (const std::system_error& error) {
      state->has_tested_lock = error.code().value() == ENOENT;
    }
    state->is_verifying = false;
  });
}

bool RunLock::has_found_no_holder() const {
  return state_->has_tested_lock && !is_verified();
}

bool RunLock::is_verified() const {
  return state_->is_verified;
}

}  // namespace lifeline::detail
