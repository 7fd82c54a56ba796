// Set-up code runs in one process, and `make_root` in all. So once either has called `rand`, `drand48` or a
// relative, each encoded round ends with the states of those generators
// (journal/state-outside-the-problem.md).
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>

#include "lifeline/detail/application.hpp"

namespace lifeline::detail {

/// Returns an encoded round or problem without the states of the generators.
BytesView remove_generator_states(BytesView encoding);

/// Calls `make_root`, so that all calls with one `states` draw the same numbers. The first one that uses a
/// generator stores its initial states there. Such calls run one at a time, which also guards `states`.
void call_with_equal_draws(Bytes& states, const std::function<void()>& make_root);

/// Lets set-up code and `make_root` draw the numbers that they would draw in one process. Thread-safe.
class RoundGenerators {
 public:
  void call_make_root(BytesView round, const std::function<void()>& make_root);

  /// `round` has ended, and is empty before the first one. `make_root` repeats its call in a forked child, if
  /// this process has missed the round. Appends the states to an output that is the next round.
  PhaseOutcome call_set_up(BytesView round, const std::function<void()>& make_root,
                           const std::function<PhaseOutcome()>& set_up);

 private:
  /// Returns nothing if the generators of this process already have the states.
  std::optional<Bytes> find_set_up_states(BytesView round, const std::function<void()>& make_root);

  std::mutex mutex_;  ///< Guards the fields below, which identify rounds by their hashes.
  std::optional<std::uint64_t> root_round_;       ///< That of the latest `make_root`.
  std::optional<std::uint64_t> generator_round_;  ///< The one whose states this process has continued.
  std::optional<std::uint64_t> set_up_round_;     ///< The one after which set-up code has last drawn.
  Bytes set_up_states_;                           ///< Those before that draw, for a repetition.
};

}  // namespace lifeline::detail
