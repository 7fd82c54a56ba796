// The static variables of functions that have an initializer. A forked child can clear the guard of one, and
// see which value the tasks then give it (journal/state-outside-the-problem.md).
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "lifeline/detail/program.hpp"
#include "os/code_references.hpp"
#include "os/system.hpp"

namespace lifeline::detail {

struct FunctionStatic {
  std::string name;  ///< Mangled.
  BytesView memory;
  std::uint64_t* guard = nullptr;

  [[nodiscard]] bool is_initialized() const;

  /// Returns nothing unless the variable consists of numbers and vectors. Appends its memory to `regions`,
  /// each owner before its elements. Of each word, only the bits of `word_mask` count.
  [[nodiscard]] std::optional<std::uint64_t> hash_value(std::vector<BytesView>& regions,
                                                        std::uintptr_t word_mask = UINTPTR_MAX) const;
};

/// Measures the calling thread's CPU time, or a fifth of the elapsed time if that is more. So a loaded
/// machine rarely shortens a trial, and tasks that wait still end it.
class TrialClock {
 public:
  [[nodiscard]] Duration get_duration() const;

 private:
  Duration start_cpu_time_ = get_thread_cpu_time();
  Time start_time_ = get_monotonic_time();
};

using UseFinder = std::vector<VariableUse> (*)(std::vector<ElfFile::Variable>& variables);

/// Returns those of the executable whose guards `is_selected` accepts and `find_uses` finds used.
std::vector<FunctionStatic> list_function_statics(
    const std::function<bool(const std::uint64_t*)>& is_selected, UseFinder find_uses);

using BagFactory = std::function<std::unique_ptr<WorkerBag>(WorkerService*)>;

/// Its bags are those of the first phase.
BagFactory get_bag_factory(const Program& program);

/// For a forked child, which a long task or `make_search` ends. Runs the tasks of a bag, from its root, one
/// for each time that `should_continue` returns true.
void run_root_bag(const BagFactory& make_bag, const std::function<bool(WorkerBag&)>& should_continue);

/// The same for the first phase, until all `variables` are initialized, or for 100 ms. Returns whether the
/// search has finished or failed before that.
bool run_first_tasks(const Program& program, const std::vector<FunctionStatic>& variables);

}  // namespace lifeline::detail
