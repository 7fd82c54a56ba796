// The whole public interface. docs/api.md is the reference.
//
// A program names one *problem* type: a serializable struct whose fields are the job's input. The process
// that founds the job fills it in, and the cluster sends it to every joiner. All of its members are optional:
//
//   void declare_arguments(lifeline::Arguments&);  Binds command-line arguments and input files to the
//   fields. void validate();                               Runs after parsing; may change fields or throw
//   InputError. Search make_search() const;                    Runs once on each node. It may return a
//   std::variant of
//                                                  searches with one Result type. The problem outlives the
//                                                  search. Without it, the problem is the search.
//
// A *search* is shared, read-only, by the workers of a node. It implements the simple interface (context.hpp)
// or supplies a bag (task_bag.hpp), and has a `Result` (results.hpp). Optional members:
//
//   auto report(const Result&) const;              The value to print in place of the result. An aggregate
//   prints
//                                                  as a JSON object. It may take `const Round&` first.
//   struct Round { ... };                          The input of one round, available as
//   `context.get_round()`. Round set_up(SetupContext&) const;             Returns the first round. The
//   default is `Round{}`. std::optional<Round> set_up_next_round(const Round&, const Result&, SetupContext&)
//   const;
//                                                  Returns the next round, or nothing to end the job.
#pragma once

#include "lifeline/arguments.hpp"
#include "lifeline/cache.hpp"
#include "lifeline/context.hpp"
#include "lifeline/detail/search_program.hpp"
#include "lifeline/global_ref.hpp"
#include "lifeline/input_file.hpp"
#include "lifeline/results.hpp"
#include "lifeline/serialization.hpp"
#include "lifeline/task_bag.hpp"

namespace lifeline {

/// Runs the subcommand (`sequential`, `run` or `node`) in `argv`, and returns the exit code.
template <typename Problem>
int run_main(int argc, const char* const* argv) {
  return detail::run_program(detail::make_program<Problem>(), argc, argv);
}

}  // namespace lifeline
