// A parser may initialize a function's static variable from an argument. A node initializes it at its own
// first call, which may pass another one (journal/state-outside-the-problem.md).
#pragma once

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Throws InputError if the search gives another value to a variable that the parsers have initialized. It
/// must precede the construction of the search, and no other thread of the runtime may be running.
void verify_parser_initializers(Program& program, BytesView problem);

}  // namespace lifeline::detail
