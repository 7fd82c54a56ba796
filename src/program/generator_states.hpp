// A parser may seed or advance a generator of the C library from which `make_search` then draws. The nodes do
// not parse, so the encoded problem of such a job ends with the state (journal/state-outside-the-problem.md).
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// Those of `rand` and `random`, and of `drand48` and its relatives.
enum class LibraryGenerator : std::uint8_t { random, rand48 };

/// Returns the suffix for a problem, with the present state of the selected generators.
Bytes encode_generator_states(bool includes_random, bool includes_rand48);

/// Returns `problem` without such a suffix. If it has one, this sets the generators to its states.
BytesView restore_generator_states(BytesView problem);

/// While it exists, it observes the calling thread's calls of the generators.
class GeneratorScope {
 public:
  /// The callbacks of enclosing scopes precede `on_first_call`.
  explicit GeneratorScope(std::function<void()> on_first_call = {});
  ~GeneratorScope();
  GeneratorScope(const GeneratorScope&) = delete;
  GeneratorScope& operator=(const GeneratorScope&) = delete;

  /// Precedes each call that seeds a generator or draws from it. Returns false for those of this file.
  static bool note_call();

  [[nodiscard]] bool has_call() const { return has_call_; }

 private:
  void note_own_call() const;

  GeneratorScope* outer_scope_;
  std::function<void()> on_first_call_;
  mutable bool has_call_ = false;
};

/// From the calling thread's first call of a generator until its destruction, it excludes the calls within
/// all other such objects. `prepare_states` then runs first. They do not nest.
class ExclusiveDraws {
 public:
  explicit ExclusiveDraws(const std::function<void()>& prepare_states);

  [[nodiscard]] bool has_call() const { return scope_.has_call(); }

 private:
  mutable std::unique_lock<std::mutex> lock_;
  GeneratorScope scope_;
};

/// Restores the generators from `states`, or stores their present states there if it is empty.
void restore_or_store_states(Bytes& states);

}  // namespace lifeline::detail
