// The whole public interface. docs/api.md introduces it.
//
// A program names one *problem* type: a serializable struct whose fields are the job's input. The process
// that founds the job fills it in, and the cluster sends it to every joiner. All of its members are optional:
//
// - `void declare_arguments(lifeline::Arguments&)` binds command-line arguments and input files to the
//   fields.
// - `void validate()` runs after parsing. It may change fields, or throw InputError.
// - `Search make_search() const` runs once on each node. It may return a std::variant of searches with one
//   Result type. The problem outlives the search. Without this member, the problem is the search. An
//   InputError ends only that process, with exit code 2, and any other exception fails the job. Until it has
//   returned, the node takes nothing over from leavers.
// - `auto get_derived_data() const` returns a std::tie of the static variables that `make_search` sets.
// - `static constexpr bool is_thread_safe = false` makes each worker a process. The search or the space may
//   declare it too. `make_search` then runs twice on each node if it declares static variables, and in each
//   worker if it leaves a thread or a child process behind.
//
// A *search* is shared, read-only, by the workers of a node. It implements the simple interface (context.hpp)
// or supplies a bag (task_bag.hpp), and has a `Result` (results.hpp). Optional members:
//
// - `auto report(const Result&) const` returns the value to print in place of the result. It may take
//   `const Round&` first, and `SetupContext&` last to read global references.
// - `Round` is the serializable input of one round, which `context.get_round()` returns. It also carries what
//   later rounds need from earlier ones.
// - `Round set_up(SetupContext&) const` returns the first round. The default is `Round{}`.
// - `std::optional<Round> set_up_next_round(const Round&, const Result&, SetupContext&) const` returns the
//   next round, or nothing to end the job with this result. It runs on a worker, or on a thread of the
//   coordinator if the result has 16 MiB or more and it calls no shared object.
// - `Worker make_worker() const` returns the state of one thread, which need not be movable or serializable.
//   A thread keeps it through all rounds and rollbacks. Spare threads and the progress estimate make their
//   own.
// - `bool stops_at_target() const` returns true if `check` should ignore the result's field `value`.
//
// `make_root` or `make_root_bag` runs once for a round in every process, so tasks may read the static
// variables that it sets. In a search without rounds and set-up code, it runs and fails as the end of
// `make_search`. Each worker also calls it in a worker process, with moves, or if it sets a thread_local.
//
// These names are reserved: such a member that is private, lacks `const` or has another signature is a
// compile error. Only in a `final` class is a private one not detected, if it is static or the compiler is
// Clang.
//
// A node joins only if its *derived data*, which `make_search` computes, equals that of the founder.
// Snapshots hold that fingerprint for later runs. Another build compares only the data.
//
// - Numbers, standard containers, serializable types, and structs of those with public fields and no base
//   class are compared without a declaration, and so are pointers into the problem.
// - The `get_derived_data` of any other class replaces all of its fields. It omits scratch memory and
//   references to the problem. That of the search or the space also lists the static variables, and the
//   problem then needs none.
// - Function pointers are compared by their offsets in the executable or library. A class with a field that
//   selects code for the processor omits it from its declaration.
// - Samples of each imported function such as `exp` are compared, unless a declaration includes
//   lifeline::ignore_math_library. A static executable compares whether the processor has FMA.
// - Undeclared writes to static variables are found by the symbol table. A stripped executable instead runs
//   `make_search` in the process that parses the arguments, and a static one needs a declaration. That test
//   follows pointers into blocks of glibc's `malloc` and the frames of `main`. It misses a pointer that is
//   encoded or lies over 64 bytes before its block, and is skipped under a sanitizer.
// - `combine`, serializers and the operations of objects may read the declared static variables.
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

/// Runs the subcommand in `argv` (`sequential`, `run`, `node`, `check` or `replay`), and returns the exit
/// code. The program's fingerprint covers the shared libraries that are loaded at this call, so load plug-ins
/// first. A file is identified by its loaded code and data, or for a section above 64 MiB by its GNU build
/// ID, which must therefore not be a constant.
///
/// `main` may continue afterwards, and may run further jobs that have no worker processes. The nodes of `run`
/// and `check` execute `main` up to its first call, so a later one needs the same `Problem` and static
/// variables. After `node`, the program's signal handlers are restored, and its child processes are killed. A
/// task that is still running continues on its thread: the next call waits for it, and an exit skips the
/// destructors of static objects.
template <typename Problem>
int run_main(int argc, const char* const* argv) {
  return detail::run_program(detail::make_program<Problem>(), argc, argv);
}

}  // namespace lifeline
