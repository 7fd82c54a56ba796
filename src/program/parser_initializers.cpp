#include "program/parser_initializers.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <cstdlib>
#include <span>
#include <thread>

#include "lifeline/detail/codec.hpp"
#include "os/forked_call.hpp"
#include "program/function_statics.hpp"
#include "program/parser_check.hpp"
#include "program/task_code.hpp"
#include "program/task_trial.hpp"

namespace lifeline::detail {
namespace {

/// A value that two nodes would not share either, such as a start time in seconds, is not from an argument.
constexpr Duration control_delay = std::chrono::milliseconds(1100);

struct ValueHash {
  std::uint64_t of_all_bytes = 0;
  std::uint64_t without_padding = 0;  ///< It may omit other bytes too.
};

using ValueHashes = std::vector<std::optional<ValueHash>>;

std::optional<ValueHash> hash_if_initialized(const FunctionStatic& variable) {
  // Padding follows a field, so the first byte of a word is none.
  const std::uintptr_t word_mask = variable.memory.size() > sizeof(word_mask) ? 0xFF : UINTPTR_MAX;
  std::vector<BytesView> regions;
  const auto hash = variable.is_initialized() ? variable.hash_value(regions) : std::nullopt;
  return hash ? std::optional(ValueHash{*hash, variable.hash_value(regions, word_mask).value_or(0)})
              : std::nullopt;
}

/// Changes what differs between any two processes: descriptors, generators, and uninitialized heap memory.
void perturb_process() {
  // NOLINTBEGIN(concurrency-mt-unsafe, cert-msc*): the child has one thread.
  std::ignore = ::dup(STDIN_FILENO);
  std::ignore = std::rand();
  std::ignore = ::lrand48();
  ::mallopt(M_PERTURB, 0x5A);
  // NOLINTEND(concurrency-mt-unsafe, cert-msc*)
}

/// Returns the values that a node would compute, as far as its first tasks do.
ValueHashes compute_node_values(Program& program, BytesView problem,
                                const std::vector<FunctionStatic>& variables, bool is_perturbed) {
  const auto initialize_variables = [&] {
    program.load_problem(problem);
    if (is_perturbed) {
      perturb_process();
    }
    for (const FunctionStatic& variable : variables) {
      *variable.guard = 0;
    }
    std::thread([&] {
      run_first_tasks(program, variables);
    }).join();  // It reuses no freed block of the parsers.
    ValueHashes hashes;
    std::ranges::transform(variables, std::back_inserter(hashes), hash_if_initialized);
    return encode(hashes);
  };
  const std::optional<Bytes> reply = call_in_forked_child(initialize_variables, {});
  return reply ? decode<ValueHashes>(*reply) : ValueHashes(variables.size());
}

/// Returns whether the first tasks have another outcome with the parsers' values of `variables` than with
/// those of a node.
bool does_outcome_depend_on(std::span<const FunctionStatic> variables, Program& program, BytesView problem) {
  const auto run_with_parsed_values = [&](std::optional<std::uint64_t> batch_count) {
    program.load_problem(problem);
    return run_trial(get_bag_factory(program), batch_count);
  };
  const auto run_as_node = [&](std::optional<std::uint64_t> batch_count) {
    if (batch_count) {  // This is the repetition.
      std::this_thread::sleep_for(control_delay);
      perturb_process();
    }
    for (const FunctionStatic& variable : variables) {
      *variable.guard = 0;
    }
    return run_with_parsed_values(batch_count);
  };
  return !variables.empty() && do_outcomes_differ(run_as_node, run_with_parsed_values, 2 * control_delay);
}

[[noreturn]] void refuse_variable(const FunctionStatic& variable) {
  throw InputError(fmt::format(
      "the static variable `{}` has changed in a parser of the arguments or in `validate`, and the nodes "
      "would initialize it with another value. They receive only the fields of the problem, so store the "
      "value in one",
      boost::core::demangle(variable.name.c_str())));
}

}  // namespace

void verify_parser_initializers(Program& program, BytesView problem) {
  const std::vector<const void*> guards = take_parser_guards();
  if (guards.empty()) {
    return;
  }
  const std::vector<FunctionStatic> variables = list_function_statics(
      [&](const void* guard) { return std::ranges::count(guards, guard) > 0; }, find_search_uses);
  if (variables.empty()) {
    return;
  }
  const ValueHashes node_hashes = compute_node_values(program, problem, variables, false);
  ValueHashes control_hashes;
  std::vector<FunctionStatic> undecided_variables;
  for (std::size_t index = 0; index < variables.size(); ++index) {
    const std::optional<ValueHash> own_hash = hash_if_initialized(variables[index]);
    const std::optional<ValueHash>& node_hash = node_hashes[index];
    if (own_hash && node_hash && own_hash->of_all_bytes == node_hash->of_all_bytes) {
      continue;
    }
    if (!own_hash || !node_hash || own_hash->without_padding == node_hash->without_padding) {
      undecided_variables.push_back(variables[index]);
      continue;
    }
    if (control_hashes.empty()) {
      std::this_thread::sleep_for(control_delay);
      control_hashes = compute_node_values(program, problem, variables, true);
    }
    if (const auto& control_hash = control_hashes[index];
        control_hash && control_hash->without_padding == node_hash->without_padding) {
      refuse_variable(variables[index]);
    }
  }
  if (does_outcome_depend_on(undecided_variables, program, problem)) {
    // The last candidate needs no trial of its own.
    refuse_variable(*std::find_if(undecided_variables.begin(), undecided_variables.end() - 1,
                                  [&](const FunctionStatic& variable) {
                                    return does_outcome_depend_on({&variable, 1}, program, problem);
                                  }));
  }
}

}  // namespace lifeline::detail
