#include "lifeline/detail/derived_data.hpp"

#include <alloca.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cfenv>
#include <cstring>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/program.hpp"
#include "os/elf_file.hpp"
#include "os/math_fingerprint.hpp"
#include "os/static_variables.hpp"
#include "os/system.hpp"
#include "program/construction_check.hpp"
#include "program/instance_verification.hpp"
#include "program/parser_check.hpp"
#include "program/search_fingerprint.hpp"
#include "program/single_thread.hpp"
#include "program/thread_local_check.hpp"
#include "wire/floating_point_environment.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_zeroed_stack_size = std::size_t{64} << 10U;
constexpr std::size_t max_zeroed_stack_size = std::size_t{1} << 20U;

std::atomic<bool> has_passed_static_check = false;
thread_local InstanceVerification* current_verification = nullptr;
constinit thread_local ProblemRole constructed_role = ProblemRole::job;
constinit thread_local std::uint64_t file_mapping_count = 0;
constinit thread_local bool has_thread_local_check = false;

[[noreturn]] void require_static_declaration(std::string_view cause) {
  throw InputError(fmt::format(
      "{}. The nodes must compare the static variables that `make_search` sets. Give the problem `auto "
      "get_derived_data() const {{ return std::tie(VARIABLES); }}`, with `std::tie()` if none affects the "
      "result",
      cause));
}

/// Returns the values, or why they do not show each write.
std::variant<StaticVariables, std::string> record_static_variables() {
  std::optional<StaticVariables> variables = StaticVariables::record_values();
  if (!variables) {
    return "the executable is stripped or statically linked, so its static variables are unknown";
  }
  if (const std::optional<std::string> variable = variables->find_unverifiable_variable()) {
    return fmt::format("{} points to memory that `malloc` has not returned, so a write to it cannot be seen",
                       *variable);
  }
  return std::move(*variables);
}

void call_with_thread_local_check(const std::function<void()>& make_search) {
  if (!has_thread_local_check) {
    return make_search();
  }
  const StaticVariables values = StaticVariables::record_thread_values();
  make_search();
  if (const std::optional<std::string> variable = values.find_changed_variable()) {
    InstanceVerification::refuse_instances(fmt::format("{} has changed during `make_search`", *variable),
                                           "lifeline::ignore_task_writes");
  }
}

/// Calls `make_search`, and gives all user code the floating-point environment that it leaves.
void call_and_publish_environment(const std::function<void()>& make_search, ProblemRole role) {
  adopt_floating_point_environment();
  const int rounding_mode = std::fegetround();
  constructed_role = role;
  call_with_thread_local_check(make_search);
  if (role != ProblemRole::instance) {
    publish_floating_point_environment();
  } else if (std::fegetround() != rounding_mode) {
    std::fesetround(rounding_mode);
    throw InputError("--instances: `make_search` must select the same rounding mode for all instances");
  }
}

}  // namespace

InstanceVerification::InstanceVerification() {
  current_verification = this;
}

InstanceVerification::~InstanceVerification() {
  current_verification = nullptr;
}

void InstanceVerification::begin_verification() {
  if (!values_) {
    values_ = record_static_variables();
  }
}

void InstanceVerification::verify_variables() const {
  if (!values_) {
    return;
  }
  if (const auto* const cause = std::get_if<std::string>(&*values_)) {
    refuse_instances(*cause);
  }
  if (const auto variable = std::get<StaticVariables>(*values_).find_changed_variable()) {
    refuse_instances(fmt::format("{} has changed during `make_search`", *variable));
  }
  has_passed_static_check = true;
}

void InstanceVerification::refuse_instances(std::string_view cause, std::string_view marker) {
  throw InputError(fmt::format(
      "--instances does not support a search with static variables that depend on its problem, and {}. Run "
      "it as a job of its own. If no such variable affects the result, give the problem `static auto "
      "get_derived_data() {{ return std::tie({}); }}`",
      cause, marker));
}

void enable_thread_local_check() {
  has_thread_local_check = true;
}

void note_file_mapping() {
  // In a stripped executable, a change would count as one of the program's thread_local variables.
  if (current_verification != nullptr) {
    ++file_mapping_count;
  }
}

std::uint64_t count_file_accesses() {
  return count_thread_reads() + file_mapping_count;
}

void waive_task_write_check(ProblemRole role) {
  if (role == ProblemRole::sample_instance) {
    current_verification->waive_verification();
  }
}

void call_with_static_check(const std::function<void()>& make_search, const std::function<void()>& make_root,
                            StaticDeclaration declaration, ProblemRole role) {
  const auto require_no_change = [](const std::optional<std::string>& variable) {
    if (variable) {
      require_static_declaration(fmt::format("{} has changed during `make_search`", *variable));
    }
  };
  if (role == ProblemRole::sample_instance && declaration != StaticDeclaration::irrelevant) {
    current_verification->begin_verification();
  }
  const bool is_checked = role == ProblemRole::job && declaration == StaticDeclaration::absent;
  if (!is_checked || StaticVariables::has_only_sections()) {
    // The threads of a node change the sections, so the process that has parsed the problem checks for all.
    const std::function<void()> check_sections = [&] { require_no_change(find_static_write(make_search)); };
    const std::function<void()> record_thread_locals = [&] { call_with_thread_local_record(make_search); };
    const std::function<void()>& unchecked_call =
        role == ProblemRole::job ? record_thread_locals : make_search;
    call_and_publish_environment(is_checked && is_verifying_construction() ? check_sections : unchecked_call,
                                 role);
    return make_root();
  }
  const auto values = record_static_variables();
  if (const auto* const cause = std::get_if<std::string>(&values)) {
    require_static_declaration(*cause);
  }
  const int rounding_mode = std::fegetround();
  call_and_publish_environment(make_search, role);
  require_no_change(std::get<StaticVariables>(values).find_changed_variable());
  make_root();
  has_passed_static_check =
      std::fegetround() == rounding_mode && !std::get<StaticVariables>(values).find_changed_variable();
}

bool is_constructing_instance() {
  return constructed_role != ProblemRole::job;
}

void prepare_user_thread() {
  adopt_floating_point_environment();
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

void DerivedDataHasher::add_function(std::uintptr_t address) {
  function_hash_ = hash_pair(function_hash_, find_image_offset(address).value_or(0));
}

void DerivedDataHasher::check_declared_variable(const volatile void* variable) {
  if (is_thread_local_address(reinterpret_cast<std::uintptr_t>(variable))) {
    throw InputError(
        "`get_derived_data` lists a thread_local variable. Tasks run on other threads than `make_search`, "
        "and "
        "would lack its value; make it a field of the search, or fill it in `make_worker`");
  }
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
  return make_search_fingerprint(
      hash_, hash_pair(function_hash_, includes_math_library_ ? compute_math_fingerprint() : 0));
}

}  // namespace lifeline::detail
