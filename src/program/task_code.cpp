#include "program/task_code.hpp"

#include <algorithm>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

bool has_substring(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

std::vector<VariableUse> find_uses(std::vector<ElfFile::Variable>& variables,
                                   const std::function<bool(std::string_view)>& is_entry) {
  if (variables.empty()) {
    return {};
  }
  const ElfFile executable(executable_link);
  std::vector<ElfFile::Function> functions = executable.list_functions();
  std::ranges::sort(functions, {}, &ElfFile::Function::address);
  std::ranges::stable_sort(variables, {}, &ElfFile::Variable::address);
  return find_variable_uses(functions, variables, is_entry);
}

/// These are the `process_tasks` of the class templates SearchBag and BestFirstBag.
bool is_task_entry(std::string_view name) {
  return name.starts_with("_ZN8lifeline6detail") && has_substring(name, "BagI") &&
         has_substring(name, "13process_tasks");
}

bool is_root_entry(std::string_view name) {
  return has_substring(name, "8lifeline6detail9RoundRootI");
}

}  // namespace

std::vector<VariableUse> find_task_uses(std::vector<ElfFile::Variable>& variables) {
  return find_uses(variables, is_task_entry);
}

std::vector<VariableUse> find_root_uses(std::vector<ElfFile::Variable>& variables) {
  return find_uses(variables, is_root_entry);
}

std::vector<VariableUse> find_search_uses(std::vector<ElfFile::Variable>& variables) {
  return find_uses(variables, [](std::string_view name) {
    return is_task_entry(name) || is_root_entry(name) || has_substring(name, "16call_make_search");
  });
}

}  // namespace lifeline::detail
