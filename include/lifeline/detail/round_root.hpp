// `make_root` may fill static variables that the tasks read. So every process calls it once for a round,
// before its first task, and keeps the root for a worker that has to load it
// (journal/state-outside-the-problem.md).
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "lifeline/detail/search_traits.hpp"

namespace lifeline::detail {

/// Calls `make_root`, and returns whether it has changed a thread_local variable. Throws InputError if it has
/// also changed another static variable, since further calls would then run beside tasks that read that.
bool call_with_thread_local_check(const std::function<void()>& make_root);

/// Unlike a std::thread::id, it is never reused.
std::uint64_t get_thread_number();

/// Thread-safe.
template <typename Search>
class RoundRoot {
 public:
  using Bag = BagOf<Search>;
  using Round = RoundOf<Search>;

  /// Only the first root of a process is checked, which has no `previous_root`. No task runs beside it.
  RoundRoot(const Search& search, std::shared_ptr<const Round> round, const RoundRoot* previous_root)
      : search_(&search), round_(std::move(round)) {
    const auto make_root = [this] { bag_.emplace(make_root_bag(*search_, *round_)); };
    if (previous_root == nullptr) {
      sets_thread_locals_ = call_with_thread_local_check(make_root);
    } else {
      sets_thread_locals_ = previous_root->sets_thread_locals_;
      make_root();
    }
  }

  /// Gives the calling thread the thread_local variables that `make_root` sets.
  void prepare_thread() {
    if (sets_thread_locals_) {
      std::unique_lock lock(mutex_);
      if (!prepared_threads_.contains(get_thread_number())) {
        lock.unlock();  // The workers call `make_root` in parallel.
        make_root_bag(*search_, *round_);
        lock.lock();
        prepared_threads_.insert(get_thread_number());
      }
    }
  }

  /// Later calls, as after a rollback, return copies. Another `make_root` could append to a table again.
  Bag take_bag() {
    const std::scoped_lock lock(mutex_);
    if (!bag_) {
      return decode<Bag>(encoding_);
    }
    encoding_ = encode(*bag_);
    Bag bag = std::move(*bag_);
    bag_.reset();
    return bag;
  }

 private:
  const Search* search_;
  std::shared_ptr<const Round> round_;
  bool sets_thread_locals_ = false;
  std::mutex mutex_;  ///< Guards the fields below.
  std::set<std::uint64_t> prepared_threads_{get_thread_number()};
  std::optional<Bag> bag_;
  Bytes encoding_;
};

}  // namespace lifeline::detail
