#include "program/writer_detector.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <csignal>
#include <string>

namespace lifeline::detail {

WriterDetector::WriterDetector(int descriptor)
    : descriptor_(descriptor),
      inotify_descriptor_(::inotify_init1(IN_CLOEXEC)),
      is_watching_(::inotify_add_watch(inotify_descriptor_,
                                       ("/proc/self/fd/" + std::to_string(descriptor)).c_str(),
                                       IN_CLOSE_WRITE) >= 0) {}

WriterDetector::~WriterDetector() {
  ::close(inotify_descriptor_);
}

/// A read lease is refused while a writer has a descriptor or a mapping. The kernel queues the event of its
/// last close before it grants leases again, and that event is never read.
bool WriterDetector::may_have_had_writer() const {
  // A writer that opens the file during the lease raises a signal, and SIGURG is ignored by default.
  if (!is_watching_ || ::fcntl(descriptor_, F_SETSIG, SIGURG) != 0 ||
      ::fcntl(descriptor_, F_SETLEASE, F_RDLCK) != 0) {
    return true;
  }
  ::fcntl(descriptor_, F_SETLEASE, F_UNLCK);
  pollfd events{.fd = inotify_descriptor_, .events = POLLIN, .revents = 0};
  return TEMP_FAILURE_RETRY(::poll(&events, 1, 0)) != 0;
}

}  // namespace lifeline::detail
