// Each worker of a space with moves calls `make_root` for a state of its own. If that uses static variables,
// the later calls must not disturb the tasks of the other workers (journal/state-outside-the-problem.md).
#pragma once

#include <functional>
#include <memory>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// While it exists, the calling thread's searches without checks call `make_root` through `wrapper`.
class RootCallWrapper {
 public:
  using Function = std::function<void(const std::function<void()>& make_root)>;

  explicit RootCallWrapper(Function wrapper);
  ~RootCallWrapper();
  RootCallWrapper(const RootCallWrapper&) = delete;
  RootCallWrapper& operator=(const RootCallWrapper&) = delete;

 private:
  Function wrapper_;
};

/// Thread-safe.
class RootStates {
 public:
  /// Precedes the first task of the process. `program` owns the search, and is the only one that runs.
  void enable_checks(const Program& program) const;

  /// Returns a new `Owner`, whose constructor calls `space.make_root()`. Throws InputError if that call would
  /// change the results of tasks.
  template <typename Owner>
  [[nodiscard]] std::unique_ptr<Owner> make_state_owner(const auto& space) const {
    if (!has_check()) {
      return std::make_unique<Owner>(space);
    }
    Owner* owner = nullptr;  // A forked child repeats the call, and keeps all states alive, as workers do.
    call_with_check([&] { owner = std::make_unique<Owner>(space).release(); });
    return std::unique_ptr<Owner>(owner);
  }

 private:
  class Check;

  [[nodiscard]] bool has_check() const;
  void call_with_check(const std::function<void()>& make_root) const;

  mutable std::shared_ptr<Check> check_;
};

}  // namespace lifeline::detail
