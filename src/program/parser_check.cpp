#include "program/parser_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cfenv>
#include <locale>
#include <numeric>
#include <optional>
#include <utility>

#include "os/static_variables.hpp"

namespace lifeline::detail {
namespace {

/// In a stripped executable that contains the standard library, the caches of this facet and of the unwinder
/// have no name.
void fill_library_caches() {
  try {
    throw InputError("");
  } catch (const InputError&) {  // NOLINT(bugprone-empty-catch)
  }
  const auto& facet = std::use_facet<std::ctype<char>>(std::locale::classic());
  std::array<char, 256> characters{};
  std::iota(characters.begin(), characters.end(), char{0});
  std::array<char, 256> converted{};
  facet.widen(characters.begin(), characters.end(), converted.data());
  facet.narrow(characters.begin(), characters.end(), '?', converted.data());
}

/// Returns the part of a mangled name that a function's static variable shares with its guard and with its
/// temporaries. An optimizer may append a suffix.
std::string_view get_base_name(std::string_view name) {
  for (const std::string_view prefix : {"_ZGV", "_ZGR", "_Z"}) {
    if (name.starts_with(prefix)) {
      return name.substr(prefix.size(), name.find('.') - prefix.size());
    }
  }
  return {};
}

class WriteCheck;
constinit thread_local WriteCheck* current_check = nullptr;

/// Finds a write of the calling thread to a static variable, other than the initialization of one in a
/// function.
class WriteCheck {
 public:
  WriteCheck(StaticVariables& values, bool ignores_thread_locals)
      : values_(&values), ignores_thread_locals_(ignores_thread_locals) {
    current_check = this;
  }
  ~WriteCheck() { current_check = nullptr; }
  WriteCheck(const WriteCheck&) = delete;
  WriteCheck& operator=(const WriteCheck&) = delete;

  void begin_initializer(const void* guard) {
    compare_values();
    initialized_names_.emplace_back(get_base_name(values_->find_symbol_name(guard)));
    if (!initialized_names_.back().empty()) {
      guards_.push_back(guard);
    }
  }

  void end_initializer() {
    compare_values();
    initialized_names_.pop_back();
    if (is_active()) {
      values_->update_values();
    }
  }

  std::optional<std::string> finish_check() {
    current_check = nullptr;
    compare_values();
    return changed_variable_;
  }

  [[nodiscard]] const std::vector<const void*>& get_guards() const { return guards_; }

 private:
  [[nodiscard]] bool is_active() const {
    return !changed_variable_ && std::ranges::none_of(initialized_names_, &std::string::empty);
  }

  void compare_values() {
    if (is_active()) {
      changed_variable_ = values_->find_changed_variable([this](const ElfFile::Variable& variable) {
        if (ignores_thread_locals_ && variable.is_thread_local) {
          return false;
        }
        return std::ranges::none_of(initialized_names_, [&](const std::string& name) {
          return get_base_name(variable.name).starts_with(name);
        });
      });
    }
  }

  StaticVariables* values_;
  bool ignores_thread_locals_;
  /// The base names of the variables whose initializers are running. The name is empty for a variable of the
  /// runtime or of a stripped executable, and all writes are then exempt.
  std::vector<std::string> initialized_names_;
  std::vector<const void*> guards_;  ///< Of all named variables whose initializers have begun.
  std::optional<std::string> changed_variable_;
};

/// Calls `function` with the thread's check, if there is one. That may itself initialize static variables.
void call_current_check(const auto& function) {
  if (WriteCheck* const check = std::exchange(current_check, nullptr)) {
    function(*check);
    current_check = check;
  }
}

thread_local std::vector<const void*> latest_guards;

/// Sets `values` to those before the call, and returns a variable that `function` has changed.
std::optional<std::string> call_with_write_check(const std::function<void()>& function,
                                                 std::optional<StaticVariables>& values,
                                                 bool ignores_thread_locals = false) {
  fill_library_caches();
  values = StaticVariables::record_values_or_sections();
  if (!values) {
    function();
    return std::nullopt;
  }
  WriteCheck check(*values, ignores_thread_locals);
  function();
  std::optional<std::string> variable = check.finish_check();
  latest_guards = check.get_guards();
  return variable;
}

/// Never destroyed, since `main` may call `run_main` from an exit handler.
constinit StaticVariables* initial_values = nullptr;
constinit int initial_rounding_mode = 0;

}  // namespace

Bytes parse_with_static_check(const Program& program, const std::function<Bytes()>& parse) {
  if (!program.get_template_command().empty()) {
    return parse();  // The parsers of an interpreted search are the library's.
  }
  const int rounding_mode = std::fegetround();
  std::optional<StaticVariables> values;
  Bytes problem;
  if (const auto variable = call_with_write_check([&] { problem = parse(); }, values)) {
    throw InputError(fmt::format(
        "{} has changed in a parser of the arguments or in `validate`. The nodes receive only the fields "
        "of the problem, so store the value, or the path of its file, in one. Code that needs static "
        "variables belongs in `make_search`, with those that tasks read in `get_derived_data`. Fill a "
        "constant table in `main`",
        *variable));
  }
  if (initial_values == nullptr && values && values->has_names()) {
    initial_values = new StaticVariables(*std::move(values));
    initial_rounding_mode = rounding_mode;
  }
  if (std::fegetround() != rounding_mode) {
    throw InputError(
        "a parser of the arguments or `validate` has changed the rounding mode, which the nodes would lack; "
        "select it in `make_search`");
  }
  return problem;
}

std::vector<const void*> take_parser_guards() {
  return std::exchange(latest_guards, {});
}

std::optional<std::string> find_static_write(const std::function<void()>& function,
                                             bool ignores_thread_locals) {
  std::optional<StaticVariables> values;
  return call_with_write_check(function, values, ignores_thread_locals);
}

void require_initial_static_variables() {
  std::optional<std::string> variable = "a static variable may";
  if (initial_values != nullptr) {
    variable = std::fegetround() != initial_rounding_mode ? "the rounding mode"
                                                          : initial_values->find_changed_variable();
  }
  if (variable) {
    throw InputError(
        fmt::format("{} {} changed since the first call of `run_main`, and the nodes of this job would run "
                    "`main` only up "
                    "to that call. Pass the value as an argument of the problem, or start each job as a "
                    "process of its own",
                    *variable, initial_values != nullptr ? "has" : "have"));
  }
}

void accept_static_variables() {
  if (initial_values != nullptr) {
    initial_values->update_values();
    initial_rounding_mode = std::fegetround();
  }
}

void begin_static_initializer(const void* guard) {
  call_current_check([guard](WriteCheck& check) { check.begin_initializer(guard); });
}

void end_static_initializer() {
  call_current_check([](WriteCheck& check) { check.end_initializer(); });
}

}  // namespace lifeline::detail
