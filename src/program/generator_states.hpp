// A parser may seed or advance a generator of the C library from which `make_search` then draws. The nodes do
// not parse, so the encoded problem of such a job ends with the state (journal/state-outside-the-problem.md).
#pragma once

#include <cstdint>
#include <functional>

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
  explicit GeneratorScope(std::function<void()> on_first_call = {});
  ~GeneratorScope();
  GeneratorScope(const GeneratorScope&) = delete;
  GeneratorScope& operator=(const GeneratorScope&) = delete;

  /// Precedes each call that seeds a generator or draws from it.
  static void note_call();

  [[nodiscard]] bool has_call() const { return has_call_; }

 private:
  GeneratorScope* outer_scope_;
  std::function<void()> on_first_call_;
  mutable bool has_call_ = false;
};

}  // namespace lifeline::detail
