// Serializes the user code that a node with worker processes runs itself: reducers, serializers and the
// operations of objects.
//
// The lock is taken where a type-erased call enters that code, and encloses no wait for another thread.
// A UserCodeScope cannot hold it, since it also encloses such waits, and the whole life of a worker thread.
#pragma once

#include <mutex>

namespace lifeline::detail {

/// While it is false, a UserCodeLock does nothing.
void set_user_code_serialized(bool value);

/// Whether the calling thread must not pass user code to another thread and wait for it.
bool holds_user_code_lock();

/// Reentrant. Throws InvariantViolation where it could block the network thread.
class UserCodeLock {
 public:
  UserCodeLock();
  ~UserCodeLock();
  UserCodeLock(const UserCodeLock&) = delete;
  UserCodeLock& operator=(const UserCodeLock&) = delete;

 private:
  std::unique_lock<std::mutex> lock_;
};

}  // namespace lifeline::detail
