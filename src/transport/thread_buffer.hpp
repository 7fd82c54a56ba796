#pragma once

#include <pthread.h>

#include <system_error>

namespace lifeline::detail {

/// One `Buffer` for each thread. Unlike a `thread_local` one, it is usable in the destructors of static and
/// thread-local objects, in which a Client may still run the transport.
template <typename Buffer>
class ThreadBuffer {
 public:
  ThreadBuffer() {
    check_error(::pthread_key_create(&key_, [](void* buffer) { delete static_cast<Buffer*>(buffer); }));
  }

  [[nodiscard]] Buffer& get_buffer() const {
    auto* buffer = static_cast<Buffer*>(::pthread_getspecific(key_));
    if (buffer == nullptr) {
      buffer = new Buffer;
      check_error(::pthread_setspecific(key_, buffer));
    }
    return *buffer;
  }

 private:
  static void check_error(int error) {
    if (error != 0) {
      throw std::system_error(error, std::generic_category(), "cannot create a thread's buffer");
    }
  }

  pthread_key_t key_{};
};

}  // namespace lifeline::detail
