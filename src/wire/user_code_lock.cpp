#include "wire/user_code_lock.hpp"

#include <atomic>

#include "wire/invariant.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

constinit std::atomic<bool> is_serialized = false;
constinit std::mutex user_code_mutex;
constinit thread_local bool is_lock_holder = false;

}  // namespace

void set_user_code_serialized(bool value) {
  is_serialized = value;
}

bool holds_user_code_lock() {
  return is_lock_holder;
}

UserCodeLock::UserCodeLock() {
  if (is_serialized && !is_lock_holder) {
    check_invariant(!is_network_thread(), "the network thread waits for no user code");
    lock_ = std::unique_lock(user_code_mutex);
    is_lock_holder = true;
  }
}

UserCodeLock::~UserCodeLock() {
  if (lock_) {
    is_lock_holder = false;
  }
}

}  // namespace lifeline::detail
