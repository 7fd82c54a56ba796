// The mark is an attribute of the open file, so it ends with the descriptor and a later one with the same
// number is not affected. It is the signal of F_SETSIG, which is never sent without O_ASYNC.
#include "wire/forked_descriptors.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>

namespace lifeline::detail {
namespace {

constexpr int mark_signal = SIGSTKFLT;

std::atomic<int> max_marked_descriptor = -1;

/// Async-signal-safe.
void close_marked_descriptors() {
  const int saved_errno = errno;
  for (int descriptor = max_marked_descriptor; descriptor >= 0; --descriptor) {
    if (::fcntl(descriptor, F_GETSIG) == mark_signal) {
      ::close(descriptor);
    }
  }
  errno = saved_errno;
}

}  // namespace

void close_in_forked_children(int descriptor) {
  static std::once_flag registration;
  std::call_once(registration, [] { ::pthread_atfork(nullptr, nullptr, close_marked_descriptors); });
  int known_descriptor = max_marked_descriptor;
  while (known_descriptor < descriptor &&
         !max_marked_descriptor.compare_exchange_weak(known_descriptor, descriptor)) {
  }
  ::fcntl(descriptor, F_SETSIG, mark_signal);
}

}  // namespace lifeline::detail
