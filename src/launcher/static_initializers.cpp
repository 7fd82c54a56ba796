// A node initializes a function's static variable by itself, at its own first call. So the initializer of
// `static const std::regex pattern` in a parser is no write that the nodes lack, but a later change is, and
// so is a change of another variable. Linker options (cmake/package.cmake) send the compiler's calls around
// each such initializer through here.
#include <cstdint>

#include "program/parser_check.hpp"

// NOLINTBEGIN(readability-identifier-naming): the linker defines these names.
extern "C" {

int __real___cxa_guard_acquire(std::uint64_t* guard);
void __real___cxa_guard_release(std::uint64_t* guard);
void __real___cxa_guard_abort(std::uint64_t* guard);

int __wrap___cxa_guard_acquire(std::uint64_t* guard) {
  lifeline::detail::begin_static_initializer(guard);
  const int must_initialize = __real___cxa_guard_acquire(guard);
  if (must_initialize == 0) {
    lifeline::detail::end_static_initializer();
  }
  return must_initialize;
}

void __wrap___cxa_guard_release(std::uint64_t* guard) {
  __real___cxa_guard_release(guard);
  lifeline::detail::end_static_initializer();
}

void __wrap___cxa_guard_abort(std::uint64_t* guard) {
  __real___cxa_guard_abort(guard);
  lifeline::detail::end_static_initializer();
}

}  // extern "C"
// NOLINTEND(readability-identifier-naming)
