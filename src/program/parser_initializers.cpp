#include "program/parser_initializers.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <cstdlib>
#include <thread>

#include "lifeline/detail/codec.hpp"
#include "os/forked_call.hpp"
#include "program/function_statics.hpp"
#include "program/parser_check.hpp"
#include "program/task_code.hpp"

namespace lifeline::detail {
namespace {

using ValueHashes = std::vector<std::optional<std::uint64_t>>;

std::optional<std::uint64_t> hash_if_initialized(const FunctionStatic& variable) {
  std::vector<BytesView> regions;
  return variable.is_initialized() ? variable.hash_value(regions) : std::nullopt;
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

}  // namespace

void verify_parser_initializers(Program& program, BytesView problem) {
  const std::vector<const void*> guards = take_parser_guards();
  if (guards.empty()) {
    return;
  }
  std::vector<FunctionStatic> variables = list_function_statics(
      [&](const void* guard) { return std::ranges::count(guards, guard) > 0; }, find_search_uses);
  std::erase_if(variables, [](const FunctionStatic& variable) { return !hash_if_initialized(variable); });
  if (variables.empty()) {
    return;
  }
  const ValueHashes node_hashes = compute_node_values(program, problem, variables, false);
  ValueHashes control_hashes;
  for (std::size_t index = 0; index < variables.size(); ++index) {
    if (!node_hashes[index] || node_hashes[index] == hash_if_initialized(variables[index])) {
      continue;
    }
    // A value that two nodes would not share either, such as a start time in seconds, is not from an
    // argument.
    if (control_hashes.empty()) {
      std::this_thread::sleep_for(std::chrono::seconds(1));
      control_hashes = compute_node_values(program, problem, variables, true);
    }
    if (control_hashes[index] == node_hashes[index]) {
      throw InputError(fmt::format(
          "the static variable `{}` has changed in a parser of the arguments or in `validate`, and the nodes "
          "would initialize it with another value. They receive only the fields of the problem, so store the "
          "value in one",
          boost::core::demangle(variables[index].name.c_str())));
    }
  }
}

}  // namespace lifeline::detail
