// The results of a user's `make_worker`, one for each thread.
#pragma once

#include <memory>
#include <type_traits>
#include <utility>

#include "lifeline/detail/members.hpp"

namespace lifeline::detail {

/// Whether `Type` has a member `make_worker`, with any signature.
template <typename Type>
consteval bool declares_worker() {
  return !LIFELINE_IS_ABSENT_OR(Type, make_worker, false);
}

template <typename Type>
using WorkerOf = decltype(std::declval<const Type&>().make_worker());

template <typename Type>
concept HasWorker = std::is_class_v<WorkerOf<Type>> && !std::is_const_v<WorkerOf<Type>>;

/// Initializes a reference parameter, and is ambiguous for one that takes a copy.
template <typename Worker>
struct WorkerReference {
  operator Worker&() const;   // NOLINT(*-explicit-*)
  operator Worker&&() const;  // NOLINT(*-explicit-*)
};

#define LIFELINE_DESCRIBE_WORKER \
  LIFELINE_DESCRIBE_MEMBER(make_worker, "Worker make_worker() const`, with a class `Worker")

/// Owns one worker for each thread that has asked for one. A worker is destroyed when its thread exits, or
/// with this object if that comes first. Workers may point into their owner, so a copy starts without any.
class ThreadWorkers {
 public:
  ThreadWorkers();
  ThreadWorkers(const ThreadWorkers& /*other*/) : ThreadWorkers() {}
  ThreadWorkers& operator=(const ThreadWorkers& /*other*/);
  ~ThreadWorkers();

  /// Returns the calling thread's worker. Every call must pass the same `owner`.
  template <HasWorker Owner>
  [[nodiscard]] WorkerOf<Owner>& get_worker(const Owner& owner) const {
    void* const worker = last_registry == registry_.get() ? last_worker : find_or_make_worker(owner);
    return *static_cast<WorkerOf<Owner>*>(worker);
  }

 private:
  struct Registry;

  template <typename Owner>
  [[gnu::noinline]] void* find_or_make_worker(const Owner& owner) const {
    void* const worker = find_worker();
    // Unlike std::make_shared, this needs no move constructor.
    return worker != nullptr ? worker
                             : add_worker(std::shared_ptr<void>(new WorkerOf<Owner>(owner.make_worker())));
  }

  [[nodiscard]] void* find_worker() const;
  [[nodiscard]] void* add_worker(std::shared_ptr<void> worker) const;

  // The thread keeps the memory of each registry that it has used, so no other one gets that address.
  static constinit inline thread_local const Registry* last_registry = nullptr;
  static constinit inline thread_local void* last_worker = nullptr;

  std::shared_ptr<Registry> registry_;
};

}  // namespace lifeline::detail
