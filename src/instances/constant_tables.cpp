#include "instances/constant_tables.hpp"

#include <sys/time.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "instances/instance_thread.hpp"
#include "lifeline/detail/codec.hpp"
#include "object_access/worker_access.hpp"
#include "os/forked_call.hpp"
#include "os/heap_blocks.hpp"
#include "os/static_variables.hpp"
#include "os/system.hpp"
#include "program/task_code.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

// All are CPU times.

/// Of the tasks of one instance, and of all instances before the first use of a table.
constexpr Duration max_search_duration = 100ms;
/// A child starts no further instance afterwards, which bounds the memory of the replaced values.
constexpr Duration child_duration = 200ms;
/// A longer task ends the child.
constexpr std::chrono::seconds max_task_duration = 1s;
/// Every node spends this before it joins.
constexpr Duration max_total_duration = 10s;

constexpr std::size_t word_size = sizeof(std::uintptr_t);
constexpr int max_vector_depth = 8;

/// Appends `memory` and the elements of its vectors to `regions`.
std::optional<std::uint64_t> hash_memory(BytesView memory, const HeapBlocks& heap, int depth,
                                         std::vector<BytesView>& regions) {
  regions.push_back(memory);
  const std::uintptr_t address = get_address(memory.data());
  std::uint64_t hash = memory.size();
  std::size_t offset = 0;
  for (; address % word_size == 0 && offset + word_size <= memory.size(); offset += word_size) {
    const std::uintptr_t word = load_word(address + offset);
    const std::optional<BytesView> block = heap.find_block(word);
    if (!block) {
      hash = hash_pair(hash, word);
      continue;
    }
    // A vector has pointers to its first element, to its end, and to the end of its capacity.
    if (offset + (3 * word_size) > memory.size() || depth == max_vector_depth) {
      return std::nullopt;
    }
    const std::size_t size = load_word(address + (offset += word_size)) - word;
    const std::size_t capacity = load_word(address + (offset += word_size)) - word;
    const bool is_vector = size <= capacity && capacity <= block->size();
    const auto elements =
        is_vector ? hash_memory(block->substr(0, size), heap, depth + 1, regions) : std::nullopt;
    if (!elements) {
      return std::nullopt;
    }
    hash = hash_pair(hash, *elements);
  }
  return hash_pair(hash, hash_bytes(memory.substr(offset)));
}

std::vector<ConstantTable> list_uninitialized_tables() {
  const std::vector<ElfFile::Variable> variables = StaticVariables::list_executable_variables();
  const std::uintptr_t load_address = list_loaded_objects().front().dlpi_addr;
  std::vector<ElfFile::Variable> guards;
  std::ranges::copy_if(variables, std::back_inserter(guards), [&](const ElfFile::Variable& variable) {
    return variable.name.starts_with("_ZGVZ") && load_word(load_address + variable.address) == 0;
  });
  const std::vector<VariableUse> uses = find_task_uses(guards);
  std::vector<ConstantTable> tables;
  for (std::size_t index = 0; index < guards.size(); ++index) {
    const std::string name = "_Z" + guards[index].name.substr(std::string_view("_ZGV").size());
    const auto variable = std::ranges::find(variables, name, &ElfFile::Variable::name);
    // The unnamed namespaces of two files can have variables of the same name.
    if (uses[index].is_used() && std::ranges::count(variables, name, &ElfFile::Variable::name) == 1) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      auto* const guard = reinterpret_cast<std::uint64_t*>(load_address + guards[index].address);
      const BytesView memory = view_memory(load_address + variable->address, variable->size);
      tables.push_back({name, memory, Bytes(memory), guard});
    }
  }
  return tables;
}

void start_cpu_timer(std::chrono::seconds duration) {
  const itimerval timer{.it_interval = {}, .it_value = {.tv_sec = duration.count(), .tv_usec = 0}};
  ::setitimer(ITIMER_PROF, &timer, nullptr);
}

/// Runs tasks until all `tables` are initialized. Returns false if the instance has further tasks then, or
/// after `max_search_duration`.
bool run_first_tasks(const Program& program, const std::vector<ConstantTable*>& tables) try {
  const std::unique_ptr<WorkerService> service = make_sequential_access();
  service->begin_phase({});
  const std::unique_ptr<WorkerBag> bag = program.make_bag({}, service.get());
  bag->load_chunk({});
  const std::atomic<std::uint32_t> signal = 0;
  std::mutex inspection_mutex;
  const Duration deadline = get_thread_cpu_time() + max_search_duration;
  while (!bag->is_empty() && !bag->has_finished_round()) {
    if (std::ranges::all_of(tables, &ConstantTable::is_initialized) || get_thread_cpu_time() > deadline) {
      return false;
    }
    start_cpu_timer(max_task_duration);
    bag->process_tasks({.signal = &signal, .task_limit = 1, .inspection_mutex = &inspection_mutex});
  }
  return true;
} catch (...) {
  return true;  // The instance fails alone.
}

/// What the instances before `next_index` have shown. It has an element for each table.
struct Trial {
  InstanceIndex next_index = 0;
  Duration duration{};
  std::vector<std::optional<std::uint64_t>> value_hashes;
  std::vector<bool> is_rejected;

  [[nodiscard]] bool has_candidate() const { return std::ranges::count(is_rejected, false) > 0; }

  void try_instance(const Program& program, std::vector<ConstantTable>& tables) {
    std::vector<ConstantTable*> candidates;
    for (std::size_t index = 0; index < tables.size(); ++index) {
      *tables[index].guard = 0;
      overwrite_memory(tables[index].memory, tables[index].initial_bytes);
      if (!is_rejected[index]) {
        candidates.push_back(&tables[index]);
      }
    }
    bool has_finished = false;
    InstanceThread().call_function([&] {
      has_finished = run_first_tasks(program, candidates);
      start_cpu_timer({});
      for (std::size_t index = 0; index < tables.size(); ++index) {
        if (!is_rejected[index]) {
          is_rejected[index] = !accept_value(tables[index], value_hashes[index], has_finished);
        }
      }
      duration += get_thread_cpu_time();
    });
    ++next_index;
  }

  [[nodiscard]] bool accept_value(const ConstantTable& table, std::optional<std::uint64_t>& expected_hash,
                                  bool has_finished) const {
    if (!table.is_initialized()) {
      return has_finished && (expected_hash || duration < max_search_duration);
    }
    std::vector<BytesView> regions;
    const std::optional<std::uint64_t> hash = table.hash_value(regions);
    expected_hash = expected_hash ? expected_hash : hash;
    return hash && hash == expected_hash;
  }
};

}  // namespace

bool ConstantTable::is_initialized() const {
  // Acquire: pairs with the end of the initializer.
  return std::atomic_ref(*reinterpret_cast<std::uint8_t*>(guard)).load(std::memory_order_acquire) != 0;
}

std::optional<std::uint64_t> ConstantTable::hash_value(std::vector<BytesView>& regions) const {
  return hash_memory(memory, HeapBlocks(), 0, regions);
}

std::vector<ConstantTable> find_constant_tables(
    InstanceIndex instance_count,
    const std::function<std::shared_ptr<Program>(InstanceIndex)>& make_program) {
  std::vector<ConstantTable> tables = list_uninitialized_tables();
  Trial trial;
  trial.value_hashes.resize(tables.size());
  trial.is_rejected.resize(tables.size());
  const auto continue_trial = [&] {
    std::ignore = std::signal(SIGPROF, SIG_DFL);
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
