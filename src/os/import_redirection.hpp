// An extension module of an interpreter cannot replace functions of the C library, because the loader
// searches that library first. It can overwrite the addresses that the loader has found.
#pragma once

namespace lifeline::detail {

/// Makes the calls of `sigaction` and `signal` in all other loaded objects reach those of this module, which
/// observe reserved_signals.hpp. That includes the objects that an interpreter loads later. Thread-safe, and
/// fast unless an object is new.
void redirect_signal_functions();

}  // namespace lifeline::detail
