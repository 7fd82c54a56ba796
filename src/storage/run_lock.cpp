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

  /// Returns the lock that `command` reports, or F_UNLCK after an error.
  short apply_command(int command, short type) {
    try {
      // O_RDONLY would let an NFSv4 server grant a read delegation, under which a Linux client neither sends
      // its own locks to the server nor asks it for those of other clients.
      const int descriptor = (file ? *file : file.emplace(path, O_RDWR)).get_number();
      struct flock lock{.l_type = type, .l_whence = SEEK_SET};
      return ::fcntl(descriptor, command, &lock) == 0 ? lock.l_type : short{F_UNLCK};
    } catch (const std::system_error&) {
      return F_UNLCK;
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
    thread_->post_operation([state = state_] { state->apply_command(F_OFD_SETLK, F_RDLCK); });
  }
}

void RunLock::start_verification() {
  if (is_verified() || state_->is_verifying.exchange(true)) {
    return;
  }
  thread_->post_operation([state = state_] {
    if (state->apply_command(F_OFD_GETLK, F_WRLCK) == F_RDLCK) {
      state->is_verified = true;
      send_notification();
      state->apply_command(F_OFD_SETLK, F_RDLCK);
    }
    state->is_verifying = false;
  });
}

bool RunLock::is_verified() const {
  return state_->is_verified;
}

}  // namespace lifeline::detail
