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
#include <string>

#include "lifeline/detail/round_generators.hpp"
#include "lifeline/detail/search_traits.hpp"

namespace lifeline::detail {

/// What the calls of `make_root` in this process have shown.
struct RootEffects {
  bool has_first_call = false;
  bool sets_thread_locals = false;
  std::optional<std::string> shared_variable;  ///< Describes one that a call has changed.
};

/// Calls `make_root` for a new round, and updates `effects`. A call that changes a static variable waits for
/// the tasks of earlier rounds. Throws InputError if the calls change both a thread_local and a shared
/// variable, since those of the other workers would then run beside tasks that read the second.
void call_with_root_check(const std::function<void()>& make_root, RootEffects& effects);

/// Locks `mutex`, whose holder may be in call_with_root_check().
std::unique_lock<std::mutex> lock_root_mutex(std::mutex& mutex);

/// Whether this is the template of the worker processes that LIFELINE_WORKER_PROCESSES=1 has requested, or
/// one of those. It is false in their node.
bool forces_worker_processes();

/// Unlike a std::thread::id, it is never reused.
std::uint64_t get_thread_number();

/// Thread-safe.
template <typename Search>
class RoundRoot {
 public:
  using Bag = BagOf<Search>;
  using Round = RoundOf<Search>;

  RoundRoot(const Search& search, std::shared_ptr<const Round> round, RootEffects& effects)
      : search_(&search), round_(std::move(round)) {
    call_with_equal_draws(generator_states_, [&] {
      call_with_root_check([this] { bag_.emplace(make_root_bag(*search_, *round_)); }, effects);
    });
    sets_thread_locals_ = effects.sets_thread_locals;
  }

  /// Gives the calling thread the thread_local variables that `make_root` sets.
  void prepare_thread() {
    if (sets_thread_locals_) {
      std::unique_lock lock(mutex_);
      if (!prepared_threads_.contains(get_thread_number())) {
        lock.unlock();  // The workers call `make_root` in parallel.
        call_with_equal_draws(generator_states_, [this] { make_root_bag(*search_, *round_); });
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
  Bytes generator_states_;
  std::mutex mutex_;  ///< Guards the fields below.
  std::set<std::uint64_t> prepared_threads_{get_thread_number()};
  std::optional<Bag> bag_;
  Bytes encoding_;
};

}  // namespace lifeline::detail
