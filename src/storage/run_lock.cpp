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

  /// Returns null if the file cannot be opened.
  const FileDescriptor* open_file() {
    try {
      return file ? &*file : &file.emplace(path, O_RDWR);
    } catch (const std::system_error&) {
      return nullptr;
    }
  }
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
      if (const FileDescriptor* file = state->open_file()) {
        file->acquire_shared_lock();
      }
    });
  }
}

void RunLock::start_verification() {
  if (is_verified() || state_->is_verifying.exchange(true)) {
    return;
  }
  thread_->post_operation([state = state_] {
    if (const FileDescriptor* file = state->open_file(); file != nullptr && file->is_locked_elsewhere()) {
      state->is_verified = true;
      send_notification();
      file->acquire_shared_lock();
    }
    state->has_tested_lock = true;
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
