#include "lifeline/detail/round_root.hpp"

#include <fmt/format.h>

#include <atomic>

#include "os/static_variables.hpp"
#include "program/parser_check.hpp"

namespace lifeline::detail {

bool call_with_thread_local_check(const std::function<void()>& make_root) {
  const std::optional<StaticVariables> values =
      StaticVariables::has_thread_local_variables() ? StaticVariables::record_values() : std::nullopt;
  if (!values) {
    make_root();
    return false;
  }
  // The initializer of a function's static variable runs only once, so it is exempt.
  const std::optional<std::string> shared_variable = find_static_write(make_root, true);
  const std::optional<std::string> thread_variable = values->find_changed_variable(
      [](const ElfFile::Variable& variable) { return variable.is_thread_local; });
  if (thread_variable && shared_variable) {
    throw InputError(fmt::format(
        "`make_root` has changed {} and {}. A call on each worker would change the second while tasks read "
        "it, so fill the first in `make_worker`, or the second in `make_search`",
        *thread_variable, *shared_variable));
  }
  return thread_variable.has_value();
}

std::uint64_t get_thread_number() {
  static std::atomic<std::uint64_t> thread_count = 0;
  thread_local const std::uint64_t number = ++thread_count;
  return number;
}

}  // namespace lifeline::detail
