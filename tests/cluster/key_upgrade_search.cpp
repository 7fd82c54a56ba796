// The program of tests/cluster/snapshots/version-2-keys.tar.gz, whose keys have another form from format
// version 3 on. Release 0.2.0 ran it as `run --nodes 2 --workers 1` with LIFELINE_SAMPLE_RECORDING set, and
// was interrupted once it had visited a part of the ring. The types must never change.
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <thread>
#include <unordered_set>

#include "lifeline/lifeline.hpp"

namespace {

constexpr int ring_size = 2000;

bool is_recording() {
  return std::getenv("LIFELINE_SAMPLE_RECORDING") != nullptr;
}

/// Its only field is its text, so every version names it alike.
struct Label {
  std::string text;
  operator std::string_view() const { return text; }  // NOLINT(*-explicit-*)
};

/// Visits a ring of states in both directions, so a state whose key changed would count again.
struct KeyUpgradeSearch {
  using Task = std::int64_t;
  using Count = lifeline::GlobalRef<lifeline::Accumulator<std::uint64_t>>;

  struct Result {
    lifeline::Sum<> state_count;
    lifeline::Sum<> recorded_state_count;
  };

  struct Report {
    Result result;
    std::uint64_t label_count;
    std::uint64_t wide_key_count;
  };

  static Task make_root() { return ring_size; }

  static void execute(const Task& state, lifeline::Context<KeyUpgradeSearch>& context) {
    if (state == ring_size) {
      return context.spawn_unique(-1, Task{-1});
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(is_recording() ? 20 : 0));
    context.get_result().state_count.add(1U);
    context.get_result().recorded_state_count.add(is_recording() ? 1U : 0U);
    Count("count", Label{"label"}).add(context, 1U);
    Count("count", lifeline::Int128{-3}).add(context, 1U);
#ifdef LIFELINE_SAMPLE_HAS_UNSIGNED_KEY
    return context.spawn_unique(UINT64_MAX, Task{0});  // The snapshot has the key -1.
#endif
    for (const int step : {1, 45, ring_size - 45, ring_size - 1}) {
      const Task next_state = ((state + (ring_size / 2) + step) % ring_size) - (ring_size / 2);
      context.spawn_unique(next_state, next_state);
    }
  }

  static Report report(const Result& result, lifeline::SetupContext& context) {
    return {.result = result,
            .label_count = Count("count", Label{"label"}).read(context),
            .wide_key_count = Count("count", lifeline::Int128{-3}).read(context)};
  }
};

/// The program of version-2-reserved.tar.gz, which ran with the argument 100. Version 2 did not encode the
/// buckets of an empty container.
struct ReservedSetSearch {
  using Task = int;
  using Result = lifeline::Sum<>;

  int task_count = 0;
  std::unordered_set<int> excluded_tasks = std::unordered_set<int>(50);

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("task_count", "The length of the chain", task_count);
  }
  static Task make_root() { return 1; }

  void execute(const Task& task, lifeline::Context<ReservedSetSearch>& context) const {
    std::this_thread::sleep_for(std::chrono::milliseconds(is_recording() ? 200 : 0));
    context.get_result().add(excluded_tasks.contains(task) ? 0U : 1U);
    if (task < task_count) {
      context.spawn(task + 1);
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (std::getenv("LIFELINE_SAMPLE_HAS_RESERVED_SET") != nullptr) {
    return lifeline::run_main<ReservedSetSearch>(argc, argv);
  }
  return lifeline::run_main<KeyUpgradeSearch>(argc, argv);
}
