#pragma once

#include <deque>
#include <functional>
#include <map>

#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

/// The initial values of the objects that one worker has created since its last publication (R28).
class CreationLog {
 public:
  /// `call` is an Opcode::create that has not started.
  void add_creation(const CallPointer& call);

  /// Returns whether the worker has created the object of `update` with its operand, and then removes that
  /// entry. If that creation is pending, passes it to `wait_for_call`, which blocks until it is done.
  bool take_creation(const Call& update, const std::function<void(const Call&)>& wait_for_call);

  void clear();

 private:
  /// The address without the home index, and get_value_key() of the initial value.
  using Key = std::pair<ObjectAddress, std::uint64_t>;

  static Key make_key(const Call& call);

  /// Frees the oldest calls that are done, so that a task with many creations retains only their keys.
  void release_done_calls();

  std::map<Key, CallPointer> creations_;  ///< The call is null once it is known to have succeeded.
  std::deque<Key> pending_keys_;
};

}  // namespace lifeline::detail
