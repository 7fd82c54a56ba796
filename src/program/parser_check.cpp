#include "program/parser_check.hpp"

#include <fmt/format.h>

#include <array>
#include <cfenv>
#include <locale>
#include <numeric>
#include <optional>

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

class ParserCheck;
constinit thread_local ParserCheck* current_check = nullptr;

class ParserCheck {
 public:
  explicit ParserCheck(StaticVariables values) : values_(std::move(values)) { current_check = this; }
  ~ParserCheck() { current_check = nullptr; }
  ParserCheck(const ParserCheck&) = delete;
  ParserCheck& operator=(const ParserCheck&) = delete;

  void suspend_check() {
    if (suspension_count_++ == 0 && !changed_variable_) {
      changed_variable_ = values_.find_changed_variable();
    }
  }

  void resume_check() {
    if (suspension_count_ == 1 && !changed_variable_) {
      values_.update_values();
    }
    --suspension_count_;
  }

  /// Returns the values, which the parsers have not changed.
  StaticVariables finish_check() {
    suspend_check();
    if (changed_variable_) {
      throw InputError(fmt::format(
          "{} has changed in a parser of the arguments or in `validate`. The nodes receive only the fields "
          "of the problem, so store the value, or the path of its file, in one. Code that needs static "
          "variables belongs in `make_search`, with those that tasks read in `get_derived_data`",
          *changed_variable_));
    }
    return std::move(values_);
  }

 private:
  StaticVariables values_;
  unsigned suspension_count_ = 0;
  std::optional<std::string> changed_variable_;
};

/// Never destroyed, since `main` may call `run_main` from an exit handler.
constinit StaticVariables* initial_values = nullptr;

}  // namespace

Bytes parse_with_static_check(const Program& program, const std::function<Bytes()>& parse) {
  if (!program.get_template_command().empty()) {
    return parse();  // The parsers of an interpreted search are the library's.
  }
  const int rounding_mode = std::fegetround();
  fill_library_caches();
  std::optional<StaticVariables> values = StaticVariables::record_values_or_sections();
  std::optional<ParserCheck> check;
  if (values) {
    check.emplace(*std::move(values));
  }
  Bytes problem = parse();
  if (check) {
    StaticVariables final_values = check->finish_check();
    if (initial_values == nullptr && final_values.has_names()) {
      initial_values = new StaticVariables(std::move(final_values));
    }
  }
  if (std::fegetround() != rounding_mode) {
    throw InputError(
        "a parser of the arguments or `validate` has changed the rounding mode, which the nodes would lack; "
        "select it in `make_search`");
  }
  return problem;
}

void require_initial_static_variables() {
  const std::optional<std::string> variable =
      initial_values != nullptr ? initial_values->find_changed_variable() : "a static variable may";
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
  }
}

void suspend_parser_check() {
  if (current_check != nullptr) {
    current_check->suspend_check();
  }
}

void resume_parser_check() {
  if (current_check != nullptr) {
    current_check->resume_check();
  }
}

}  // namespace lifeline::detail
