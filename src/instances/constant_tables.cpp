#include "instances/constant_tables.hpp"

#include <algorithm>

#include "instances/instance_thread.hpp"
#include "lifeline/detail/codec.hpp"
#include "os/forked_call.hpp"
#include "os/heap_blocks.hpp"
#include "os/system.hpp"
#include "program/task_code.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

// All are times of a TrialClock.

/// Of all instances before the first use of a table.
constexpr Duration max_unused_duration = 100ms;
/// A child starts no further instance afterwards, which bounds the memory of the replaced values.
constexpr Duration child_duration = 200ms;
/// Every node spends this before it joins.
constexpr Duration max_total_duration = 10s;

/// What the instances before `next_index` have shown. It has an element for each table.
struct Trial {
  InstanceIndex next_index = 0;
  Duration duration{};
  std::vector<std::optional<std::uint64_t>> value_hashes;
  std::vector<bool> is_rejected;

  [[nodiscard]] bool has_candidate() const { return std::ranges::count(is_rejected, false) > 0; }

  void try_instance(const Program& program, std::vector<ConstantTable>& tables) {
    std::vector<FunctionStatic> candidates;
    for (std::size_t index = 0; index < tables.size(); ++index) {
      *tables[index].guard = 0;
      overwrite_memory(tables[index].memory, tables[index].initial_bytes);
      if (!is_rejected[index]) {
        candidates.push_back(tables[index]);
      }
    }
    bool has_finished = false;
    InstanceThread().call_function([&] {
      const TrialClock clock;
      has_finished = run_first_tasks(program, candidates);
      for (std::size_t index = 0; index < tables.size(); ++index) {
        if (!is_rejected[index]) {
          is_rejected[index] = !accept_value(tables[index], value_hashes[index], has_finished);
        }
      }
      duration += clock.get_duration();
    });
    ++next_index;
  }

  [[nodiscard]] bool accept_value(const ConstantTable& table, std::optional<std::uint64_t>& expected_hash,
                                  bool has_finished) const {
    if (!table.is_initialized()) {
      return has_finished && (expected_hash || duration < max_unused_duration);
    }
    std::vector<BytesView> regions;
    const std::optional<std::uint64_t> hash = table.hash_value(regions);
    expected_hash = expected_hash ? expected_hash : hash;
    return hash && hash == expected_hash;
  }
};

}  // namespace

std::vector<ConstantTable> find_constant_tables(
    InstanceIndex instance_count,
    const std::function<std::shared_ptr<Program>(InstanceIndex)>& make_program) {
  std::vector<ConstantTable> tables;
  for (FunctionStatic& variable :
       list_function_statics([](const std::uint64_t* guard) { return *guard == 0; }, find_task_uses)) {
    const Bytes initial_bytes(variable.memory);
    tables.push_back({std::move(variable), initial_bytes});
  }
  Trial trial;
  trial.value_hashes.resize(tables.size());
  trial.is_rejected.resize(tables.size());
  const auto continue_trial = [&] {
    const Duration deadline = trial.duration + child_duration;
    while (trial.next_index < instance_count && trial.has_candidate() && trial.duration < deadline) {
      trial.try_instance(*make_program(trial.next_index), tables);
    }
    return encode(trial);
  };
  while (trial.next_index < instance_count && trial.has_candidate()) {
    const std::optional<Bytes> reply =
        trial.duration < max_total_duration ? call_in_forked_child(continue_trial, {}) : std::nullopt;
    if (!reply) {
      return {};
    }
    trial = decode<Trial>(*reply);
  }
  for (std::size_t index = 0; index < tables.size(); ++index) {
    tables[index].value_hash = trial.is_rejected[index] ? std::nullopt : trial.value_hashes[index];
  }
  std::erase_if(tables, [](const ConstantTable& table) { return !table.value_hash; });
  return tables;
}

}  // namespace lifeline::detail
