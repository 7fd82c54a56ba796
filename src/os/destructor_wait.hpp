#pragma once

#include <sys/types.h>

#include <array>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Bounds the time for which an exiting node waits for the destructors of its idle workers. For the main
/// thread, whose name tells the launcher about the wait.
class DestructorWait {
 public:
  /// After a notice, `leave_timeout` counts from that.
  explicit DestructorWait(Duration leave_timeout);
  ~DestructorWait();
  DestructorWait(const DestructorWait&) = delete;
  DestructorWait& operator=(const DestructorWait&) = delete;

  /// Requires that a destructor is running. Returns false after the timeout or a second interrupt, and then
  /// warns once.
  bool may_continue();

 private:
  Duration leave_timeout_;
  Time start_time_;
  bool has_expired_ = false;
  std::array<char, 16> previous_name_{};
};

/// Whether the process `pid` has a DestructorWait.
bool is_awaiting_destructors(pid_t pid);

}  // namespace lifeline::detail
