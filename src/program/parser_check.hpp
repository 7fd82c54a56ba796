// Nodes receive the encoded problem and do not parse, so they lack whatever else a parser or `validate` has
// changed (journal/state-outside-the-problem.md).
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Returns the result of `parse`, which runs the parsers of `program`. Throws InputError if they have changed
/// a static variable or the rounding mode.
Bytes parse_with_static_check(const Program& program, const std::function<Bytes()>& parse);

/// Returns the guards of the program's variables that the latest of those calls has initialized.
std::vector<const void*> take_parser_guards();

/// Calls `function`, and describes a static variable that it has changed. This works in a stripped executable
/// too, but no other thread of the runtime may be running.
std::optional<std::string> find_static_write(const std::function<void()>& function,
                                             bool ignores_thread_locals = false);

/// Throws InputError if a static variable or the rounding mode has changed since the first
/// parse_with_static_check() of this process, or if that is unknown.
void require_initial_static_variables();

/// Makes the present values the initial ones, after user code of the search has run in this process.
void accept_static_variables();

/// Between these two calls, which may nest, the calling thread may write to the variable of `guard`, or to
/// any if that is null.
void begin_static_initializer(const void* guard);
void end_static_initializer();

}  // namespace lifeline::detail
