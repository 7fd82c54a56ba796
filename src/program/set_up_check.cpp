// Set-up code runs on one node, so the others lack what it writes to a static variable. A timer or a count of
// rounds is harmless, and so is scratch memory. So this refuses only a variable that the machine code of the
// round loads, and neither stores nor passes by address (journal/state-outside-the-problem.md).
#include <fmt/format.h>

#include <algorithm>
#include <boost/core/demangle.hpp>

#include "lifeline/detail/search_program.hpp"
#include "os/forked_call.hpp"
#include "os/heap_blocks.hpp"
#include "os/static_variables.hpp"
#include "program/set_up_trial.hpp"
#include "program/task_code.hpp"

namespace lifeline::detail {
namespace {

/// A larger variable is a table, whose address the code takes.
constexpr std::size_t max_watched_size = 4096;

/// Bounds the call of `make_root` in a child, whose duration is not known.
constexpr Duration expected_root_duration = std::chrono::seconds(1);

struct WatchedVariable {
  std::string name;
  BytesView memory;
  VariableUse task_use;
  VariableUse root_use;

  /// Such as the guard of a function's static variable, or a std::once_flag.
  [[nodiscard]] bool may_guard_initializer() const {
    return task_use.is_address_taken && memory.size() <= sizeof(std::uint64_t);
  }
};

bool is_only_loaded(const VariableUse& use) {
  return use.is_loaded && !use.is_stored && !use.is_address_taken;
}

std::vector<WatchedVariable> list_watched_variables() {
  std::vector<ElfFile::Variable> variables = StaticVariables::list_executable_variables();
  const std::vector<VariableUse> task_uses = find_task_uses(variables);
  const std::vector<VariableUse> root_uses = find_root_uses(variables);
  const std::uintptr_t load_address = list_loaded_objects().front().dlpi_addr;
  std::vector<WatchedVariable> watched_variables;
  for (std::size_t index = 0; index < variables.size(); ++index) {
    const ElfFile::Variable& symbol = variables[index];
    WatchedVariable variable{.name = symbol.name,
                             .memory = view_memory(load_address + symbol.address, symbol.size),
                             .task_use = task_uses[index],
                             .root_use = root_uses[index]};
    const bool is_input =
        variable.task_use.is_used() ? is_only_loaded(variable.task_use) : is_only_loaded(variable.root_use);
    if (symbol.size <= max_watched_size && (is_input || variable.may_guard_initializer())) {
      watched_variables.push_back(std::move(variable));
    }
  }
  return watched_variables;
}

/// Whether a node on which `variable` still has `old_value` would run another round than this one.
bool does_round_depend_on(const WatchedVariable& variable, BytesView old_value,
                          const std::function<Bytes()>& encode_root) {
  if (!variable.root_use.is_used()) {
    return true;
  }
  const Bytes new_value(variable.memory);
  const auto make_root_from = [&](BytesView value) {
    overwrite_memory(variable.memory, value);
    const Bytes root = encode_root();
    return variable.task_use.is_used() ? Bytes(variable.memory) : root;
  };
  const auto compare_roots = [&] {
    const Bytes outcome = make_root_from(new_value);
    if (variable.task_use.is_used()) {  // Harmless if `make_root` sets it again.
      return encode(outcome == new_value && make_root_from(old_value) == old_value);
    }
    return encode(make_root_from(new_value) == outcome && make_root_from(old_value) != outcome);
  };
  return call_in_forked_child(compare_roots, expected_root_duration) == encode(true);
}

[[noreturn]] void refuse_variable(const std::string& mangled_name) {
  throw InputError(fmt::format(
      "the static variable `{}` has changed in set-up code, and the next round reads it. Set-up code runs "
      "on one node, so return the value in the `Round`, and copy it to the variable in `make_root(const "
      "Round&)`",
      boost::core::demangle(mangled_name.c_str())));
}

void call_with_code_check(const std::function<bool()>& set_up, const std::function<Bytes()>& encode_root) {
  // Never destroyed, since an abandoned worker may outlive `main`.
  static const auto& variables = *new std::vector<WatchedVariable>(list_watched_variables());
  static auto& is_harmless = *new std::vector<std::atomic<bool>>(variables.size());
  std::vector<Bytes> old_values;
  for (const WatchedVariable& variable : variables) {
    old_values.emplace_back(variable.memory);
  }
  if (!set_up()) {
    return;
  }
  std::vector<std::size_t> changed_indices;
  for (std::size_t index = 0; index < variables.size(); ++index) {
    if (variables[index].memory != old_values[index] && !is_harmless[index]) {
      changed_indices.push_back(index);
    }
  }
  // Each node runs such an initializer itself, and the tasks may reach it only through a pointer.
  const auto has_set_guard = [&](std::size_t index) {
    return variables[index].may_guard_initializer() &&
           old_values[index].find_first_not_of('\0') == Bytes::npos;
  };
  if (std::ranges::any_of(changed_indices, has_set_guard)) {
    return;
  }
  for (const std::size_t index : changed_indices) {
    if (!variables[index].task_use.is_address_taken &&
        does_round_depend_on(variables[index], old_values[index], encode_root)) {
      refuse_variable(variables[index].name);
    }
    is_harmless[index] = !variables[index].task_use.is_address_taken;
  }
}

}  // namespace

void call_with_set_up_check(const std::function<bool()>& set_up, const std::function<Bytes()>& encode_root,
                            const BagFactory& make_bag) {
  const SetUpTrial trial;
  bool has_round = false;
  call_with_code_check([&] { return has_round = set_up(); }, encode_root);
  if (const std::optional<std::string> name =
          has_round ? trial.find_input_variable(make_bag) : std::nullopt) {
    refuse_variable(*name);
  }
}

}  // namespace lifeline::detail
