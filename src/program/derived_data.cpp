#include "lifeline/detail/derived_data.hpp"

#include <alloca.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/program.hpp"
#include "os/math_fingerprint.hpp"
#include "os/static_variables.hpp"
#include "program/single_thread.hpp"
#include "program/static_variable_error.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_zeroed_stack_size = std::size_t{64} << 10U;
constexpr std::size_t max_zeroed_stack_size = std::size_t{1} << 20U;

std::atomic<bool> has_passed_static_check = false;

[[noreturn]] void require_static_declaration(std::string_view cause) {
  throw InputError(fmt::format(
      "{}. The nodes must compare the static variables that `make_search` sets. Give the problem `auto "
      "get_derived_data() const {{ return std::tie(VARIABLES); }}`, with `std::tie()` if none affects the "
      "result",
      cause));
}

}  // namespace

void call_with_static_check(const std::function<void()>& make_search, StaticDeclaration declaration,
                            ProblemRole role) {
  const bool is_declared = declaration != StaticDeclaration::absent;
  if (role == ProblemRole::instance || declaration == StaticDeclaration::irrelevant ||
      (role == ProblemRole::job && is_declared)) {
    return make_search();
  }
  const std::optional<StaticVariables> variables = StaticVariables::record_values();
  if (!variables && !is_declared) {
    require_static_declaration(
        "the executable is stripped or statically linked, so its static variables are unknown");
  }
  make_search();
  if (const std::optional<std::string> name = variables ? variables->find_changed_variable() : std::nullopt) {
    const std::string cause = fmt::format("the static variable `{}` has changed during `make_search`", *name);
    if (role == ProblemRole::job) {
      require_static_declaration(cause);
    }
    throw StaticVariableError(cause);
  }
  has_passed_static_check = variables.has_value();
}

bool has_excluded_static_writes() {
  return has_passed_static_check;
}

[[gnu::noinline]] void zero_stack(std::size_t search_size) {
  // A search is moved through a few temporaries.
  const std::size_t size = std::min(min_zeroed_stack_size + (4 * search_size), max_zeroed_stack_size);
  ::explicit_bzero(::alloca(size), size);
}

void DerivedDataHasher::add_bytes(BytesView bytes) {
  add_word(hash_bytes(bytes));
}

void DerivedDataHasher::check_pointer(const volatile void* pointer) const {
  const std::less<const volatile void*> is_below;
  if (pointer != nullptr && (is_below(pointer, problem_.begin()) || !is_below(pointer, problem_.end()))) {
    throw InputError(
        "the search holds a pointer to data outside the problem object, which the nodes cannot compare. Give "
        "the "
        "class with the pointer a member that returns that data: `auto get_derived_data() const { return "
        "std::tie(*table); }`");
  }
}

std::uint64_t DerivedDataHasher::finish_hash() const {
  return hash_pair(hash_, includes_math_library_ ? compute_math_fingerprint() : 0);
}

}  // namespace lifeline::detail
