// A node initializes a function's static variable by itself, at its own first call. So the initializer of
// `static const std::regex pattern` in a parser is no write that the nodes lack, but a later change is.
// Linker options (cmake/package.cmake) send the compiler's calls around each such initializer through here.
#include <cstdint>

#include "program/parser_check.hpp"

// NOLINTBEGIN(readability-identifier-naming): the linker defines these names.
extern "C" {

int __real___cxa_guard_acquire(std::uint64_t* guard);
void __real___cxa_guard_release(std::uint64_t* guard);
void __real___cxa_guard_abort(std::uint64_t* guard);

int __wrap___cxa_guard_acquire(std::uint64_t* guard) {
  lifeline::detail::suspend_parser_check();
  const int must_initialize = __real___cxa_guard_acquire(guard);
  if (must_initialize == 0) {
    lifeline::detail::resume_parser_check();
  }
  return must_initialize;
}

void __wrap___cxa_guard_release(std::uint64_t* guard) {
  __real___cxa_guard_release(guard);
  lifeline::detail::resume_parser_check();
}

void __wrap___cxa_guard_abort(std::uint64_t* guard) {
  __real___cxa_guard_abort(guard);
  lifeline::detail::resume_parser_check();
}

}  // extern "C"
// NOLINTEND(readability-identifier-naming)
