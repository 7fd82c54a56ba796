// The closure of closure-benchmark in one process without replication, with the sets that a user would take.
#include <fmt/format.h>
#include <tbb/concurrent_hash_map.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <barrier>
#include <boost/unordered/unordered_flat_set.hpp>
#include <thread>

#include "closure_graph.hpp"
#include "keys/table_memory.hpp"

namespace {

using closure::Graph;
using States = std::vector<std::uint64_t>;

/// The limit for shared memory: linear probing with compare-and-swap, in a table that is sized in advance.
class AtomicSet {
 public:
  explicit AtomicSet(std::uint64_t state_count)
      : slot_count_((state_count * 3 / 2) + 1), memory_(slot_count_ * sizeof(std::uint64_t)) {}

  void prefetch_state(std::uint64_t state) const { __builtin_prefetch(get_slots() + get_home(state)); }

  bool insert_state(std::uint64_t state) {
    for (std::uint64_t index = get_home(state);; index = index + 1 == slot_count_ ? 0 : index + 1) {
      const std::atomic_ref slot(get_slots()[index]);
      std::uint64_t stored = slot.load(std::memory_order_relaxed);
      if (stored == 0 && slot.compare_exchange_strong(stored, state + 1, std::memory_order_relaxed)) {
        return true;
      }
      if (stored == state + 1) {
        return false;
      }
    }
  }

 private:
  [[nodiscard]] std::uint64_t* get_slots() const { return memory_.get_slots<std::uint64_t>(); }
  [[nodiscard]] std::uint64_t get_home(std::uint64_t state) const {
    return Graph::scale_bits(Graph::mix_bits(state), slot_count_);
  }

  std::uint64_t slot_count_;
  lifeline::detail::TableMemory memory_;
};

struct BoostSet {
  boost::unordered_flat_set<std::uint64_t> states;

  static void prefetch_state(std::uint64_t /*state*/) {}
  bool insert_state(std::uint64_t state) { return states.insert(state).second; }
};

struct TbbSet {
  tbb::concurrent_hash_map<std::uint64_t, bool> states;

  static void prefetch_state(std::uint64_t /*state*/) {}
  bool insert_state(std::uint64_t state) { return states.emplace(state, true); }
};

/// A breadth-first search, level by level. Returns the number of states.
template <typename Set>
std::uint64_t count_states(const Graph& graph, Set set, std::size_t thread_count) {
  constexpr std::size_t batch_size = 16;
  std::uint64_t state_count = 0;
  std::vector<States> levels(thread_count);
  std::vector<States> next_levels(thread_count);
  set.insert_state(next_levels.front().emplace_back(0));
  bool is_done = false;
  std::barrier barrier(std::ssize(levels), [&]() noexcept {
    levels.swap(next_levels);
    const std::uint64_t previous_count = state_count;
    for (const States& level : levels) {
      state_count += level.size();
    }
    is_done = state_count == previous_count;
  });
  const auto search = [&](std::size_t thread_index) {
    States successors;
    // NOLINTNEXTLINE(bugprone-infinite-loop): the barrier's completion sets `is_done`.
    for (barrier.arrive_and_wait(); !is_done; barrier.arrive_and_wait()) {
      States winners;
      for (const States& level : levels) {
        const std::size_t end = level.size() * (thread_index + 1) / thread_count;
        for (std::size_t index = level.size() * thread_index / thread_count; index < end;) {
          for (successors.clear(); index < end && successors.size() < 4 * batch_size; ++index) {
            graph.visit_successors(level[index], [&](std::uint64_t state) {
              set.prefetch_state(successors.emplace_back(state));
            });
          }
          std::ranges::copy_if(successors, std::back_inserter(winners),
                               [&](std::uint64_t state) { return set.insert_state(state); });
        }
      }
      next_levels[thread_index] = std::move(winners);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count) {
    threads.emplace_back(search, threads.size());
  }
  threads.clear();
  return state_count;
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App command("Prints the number of states of a closure");
  std::string set_name;
  Graph graph;
  std::size_t thread_count = 1;
  command.add_option("set", set_name, "boost uses one thread")
      ->required()
      ->check(CLI::IsMember({"boost", "tbb", "atomic"}));
  command.add_option("state_count", graph.state_count)->required()->check(CLI::PositiveNumber);
  command.add_option("--threads", thread_count)->check(CLI::Range(1, 1024));
  command.add_flag("--zipf", graph.is_zipf);
  CLI11_PARSE(command, argc, argv);
  if (set_name == "boost") {
    fmt::print("{}\n", count_states(graph, BoostSet(), 1));
  } else if (set_name == "tbb") {
    fmt::print("{}\n", count_states(graph, TbbSet(), thread_count));
  } else {
    fmt::print("{}\n", count_states(graph, AtomicSet(graph.state_count), thread_count));
  }
}
