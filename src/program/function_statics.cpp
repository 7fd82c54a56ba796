#include "program/function_statics.hpp"

#include <sys/time.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>

#include "object_access/worker_access.hpp"
#include "os/heap_blocks.hpp"
#include "os/static_variables.hpp"
#include "os/system.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration max_search_duration = std::chrono::milliseconds(100);
constexpr std::chrono::seconds max_cpu_duration{2};
constexpr std::chrono::seconds max_elapsed_duration{5};

constexpr std::size_t word_size = sizeof(std::uintptr_t);
constexpr int max_vector_depth = 8;

/// Appends `memory` and the elements of its vectors to `regions`.
std::optional<std::uint64_t> hash_memory(BytesView memory, const HeapBlocks& heap, int depth,
                                         std::uintptr_t word_mask, std::vector<BytesView>& regions) {
  regions.push_back(memory);
  const std::uintptr_t address = get_address(memory.data());
  std::uint64_t hash = memory.size();
  std::size_t offset = 0;
  for (; address % word_size == 0 && offset + word_size <= memory.size(); offset += word_size) {
    const std::uintptr_t word = load_word(address + offset);
    const std::optional<BytesView> block = heap.find_block(word);
    if (!block) {
      hash = hash_pair(hash, word & word_mask);
      continue;
    }
    // A vector has pointers to its first element, to its end, and to the end of its capacity.
    if (offset + (3 * word_size) > memory.size() || depth == max_vector_depth) {
      return std::nullopt;
    }
    const std::size_t size = load_word(address + (offset += word_size)) - word;
    const std::size_t capacity = load_word(address + (offset += word_size)) - word;
    // A map of one entry has three equal pointers.
    const bool is_vector = capacity > 0 && size <= capacity && capacity <= block->size();
    const auto elements =
        is_vector ? hash_memory(block->substr(0, size), heap, depth + 1, word_mask, regions) : std::nullopt;
    if (!elements) {
      return std::nullopt;
    }
    hash = hash_pair(hash, *elements);
  }
  return hash_pair(hash, hash_bytes(memory.substr(offset, word_mask == UINTPTR_MAX ? BytesView::npos : 1)));
}

/// Ends the process if the timer of `type` expires.
class FatalTimer {
 public:
  FatalTimer(decltype(ITIMER_REAL) type, int signal_number, std::chrono::seconds duration) : type_(type) {
    std::ignore = std::signal(signal_number, SIG_DFL);
    start_timer(duration);
  }
  ~FatalTimer() { start_timer({}); }
  FatalTimer(const FatalTimer&) = delete;
  FatalTimer& operator=(const FatalTimer&) = delete;

 private:
  void start_timer(std::chrono::seconds duration) const {
    const itimerval timer{.it_interval = {}, .it_value = {.tv_sec = duration.count(), .tv_usec = 0}};
    ::setitimer(type_, &timer, nullptr);
  }

  decltype(ITIMER_REAL) type_;
};

}  // namespace

Duration TrialClock::get_duration() const {
  constexpr int elapsed_divisor = 5;
  return std::max(get_thread_cpu_time() - start_cpu_time_,
                  (get_monotonic_time() - start_time_) / elapsed_divisor);
}

bool FunctionStatic::is_initialized() const {
  // Acquire: pairs with the end of the initializer.
  return std::atomic_ref(*reinterpret_cast<std::uint8_t*>(guard)).load(std::memory_order_acquire) != 0;
}

std::optional<std::uint64_t> FunctionStatic::hash_value(std::vector<BytesView>& regions,
                                                        std::uintptr_t word_mask) const {
  return hash_memory(memory, HeapBlocks(), 0, word_mask, regions);
}

std::vector<FunctionStatic> list_function_statics(
    const std::function<bool(const std::uint64_t*)>& is_selected, UseFinder find_uses) {
  const std::vector<ElfFile::Variable> variables = StaticVariables::list_executable_variables();
  const std::uintptr_t load_address = list_loaded_objects().front().dlpi_addr;
  const auto get_guard = [load_address](const ElfFile::Variable& guard) {
    return reinterpret_cast<std::uint64_t*>(load_address + guard.address);  // NOLINT(*-no-int-to-ptr)
  };
  std::vector<ElfFile::Variable> guards;
  std::ranges::copy_if(variables, std::back_inserter(guards), [&](const ElfFile::Variable& variable) {
    return variable.name.starts_with("_ZGVZ") && is_selected(get_guard(variable));
  });
  const std::vector<VariableUse> uses = find_uses(guards);
  std::vector<FunctionStatic> statics;
  for (std::size_t index = 0; index < guards.size(); ++index) {
    const std::string name = "_Z" + guards[index].name.substr(std::string_view("_ZGV").size());
    // The unnamed namespaces of two files can have variables of the same name.
    if (uses[index].is_used() && std::ranges::count(variables, name, &ElfFile::Variable::name) == 1) {
      const auto variable = std::ranges::find(variables, name, &ElfFile::Variable::name);
      statics.push_back(
          {name, view_memory(load_address + variable->address, variable->size), get_guard(guards[index])});
    }
  }
  return statics;
}

BagFactory get_bag_factory(const Program& program) {
  return [&program](WorkerService* service) { return program.make_bag({}, service); };
}

void run_root_bag(const BagFactory& make_bag, const std::function<bool(WorkerBag&)>& should_continue) {
  const FatalTimer cpu_timer(ITIMER_PROF, SIGPROF, max_cpu_duration);
  const FatalTimer elapsed_timer(ITIMER_REAL, SIGALRM, max_elapsed_duration);
  const std::unique_ptr<WorkerService> service = make_sequential_access();
  service->begin_phase({});
  const std::unique_ptr<WorkerBag> bag = make_bag(service.get());
  bag->load_chunk({});
  const std::atomic<std::uint32_t> signal = 0;
  std::mutex inspection_mutex;
  while (should_continue(*bag)) {
    bag->process_tasks({.signal = &signal, .task_limit = 1, .inspection_mutex = &inspection_mutex});
  }
}

bool run_first_tasks(const Program& program, const std::vector<FunctionStatic>& variables) try {
  std::optional<TrialClock> clock;
  bool has_finished = false;
  run_root_bag(get_bag_factory(program), [&](const WorkerBag& bag) {
    has_finished = bag.is_empty() || bag.has_finished_round();
    return !has_finished && !std::ranges::all_of(variables, &FunctionStatic::is_initialized) &&
           (clock ? *clock : clock.emplace()).get_duration() <= max_search_duration;
  });
  return has_finished;
} catch (...) {
  return true;
}

}  // namespace lifeline::detail
