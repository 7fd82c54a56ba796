// The program of tests/cluster/snapshots/version-1-upgrade.tar.gz, which uses each thing that format version
// 1 stores in another way. Release 0.1.0, with -std=c++20, ran it as `run --nodes 3 --workers 1` with
// LIFELINE_SAMPLE_RECORDING set, and was interrupted once the writing task had committed and the optimal one
// had stored its bounds. Release 0.2.0 resumed and suspended it in the same way, which gave
// version-2-upgrade.tar.gz. The types must never change.
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "lifeline/client.hpp"
#include "lifeline/lifeline.hpp"

namespace {

using lifeline::GlobalRef;
__extension__ using Wide = unsigned __int128;

constexpr int optimum = 7;

bool has_variable(const char* name) {
  return std::getenv(name) != nullptr;
}

struct UpgradeSearch {
  enum class Task : std::uint8_t { writing, optimal };
  using Context = lifeline::Context<UpgradeSearch>;
  using Integer = GlobalRef<lifeline::Register<int>>;
  using Count = GlobalRef<lifeline::Accumulator<std::uint64_t>>;
  using WideSum = GlobalRef<lifeline::Accumulator<lifeline::Sum<Wide>>>;
  using Memo = GlobalRef<lifeline::Table<std::pair<int, double>, int>>;

  struct Result {
    lifeline::Minimum<int> cost;
    lifeline::Sum<> recorded_task_count;
  };

  struct Round {};

  struct Report {
    Result result;
    std::uint64_t zero_count;
    std::uint64_t wide_key_count;
    std::uint64_t wide_sum_high_bits;
    std::optional<int> entry;
  };

  static Round set_up(lifeline::SetupContext& context) {
    Integer("bound").create(context, 100);
    Integer("parameter").create(context, optimum);
    return {};
  }

  static Task make_root(const Round& /*round*/) { return Task::writing; }

  static void execute(const Task& task, Context& context) {
    Count("count", -0.0).add(context, 1U);
    Count("count", Wide{3}).add(context, 1U);
    WideSum("sum").add(context, Wide{5} << 64U);
    if (task == Task::writing) {
      context.get_result().recorded_task_count.add(has_variable("LIFELINE_SAMPLE_RECORDING") ? 1U : 0U);
      Memo("memo").get_or_insert(context, {1, -0.0}, 42);
      // A worker publishes its progress between tasks, on request.
      std::this_thread::sleep_for(std::chrono::seconds(has_variable("LIFELINE_SAMPLE_RECORDING") ? 2 : 0));
      return context.spawn(Task::optimal);
    }
    const int cost = Integer("parameter").read(context);
    const GlobalRef<lifeline::MinimumRecord<double>> record("record");
    static_cast<void>(record.get_cached_bound(context));
    std::this_thread::sleep_for(std::chrono::milliseconds(300));  // The bound arrives meanwhile.
    if (cost >= record.get_cached_bound(context) - 1e-6 ||
        (has_variable("LIFELINE_SAMPLE_READS_BOUND") && cost >= Integer("bound").read(context))) {
      return;
    }
    record.propose(context, cost);
    Integer("bound").update_min(context, cost);
    std::this_thread::sleep_for(std::chrono::hours(has_variable("LIFELINE_SAMPLE_RECORDING") ? 1 : 0));
    context.get_result().cost.add(cost);
  }

  static Report report(const Round& /*round*/, const Result& result, lifeline::SetupContext& context) {
    return {.result = result,
            .zero_count = Count("count", -0.0).read(context),
            .wide_key_count = Count("count", Wide{3}).read(context),
            .wide_sum_high_bits = static_cast<std::uint64_t>(WideSum("sum").read(context).value >> 64U),
            .entry = Memo("memo").find(context, {1, -0.0})};
  }
};

}  // namespace

/// Prints the two counts whose names depend on the version. The variable holds the job directory.
static int run_client(const char* job_directory) {
  using Count = UpgradeSearch::Count;
  std::optional<Count> early_reference;
  if (has_variable("LIFELINE_SAMPLE_NAMES_EARLY")) {
    early_reference.emplace("count", Wide{3});
  }
  try {
    lifeline::Client client({.job_directory = job_directory, .is_monitor = true});
    std::cout << early_reference.value_or(Count("count", Wide{3})).read(client) << ' '
              << Count("count", -0.0).read(client) << ' '
              << UpgradeSearch::Memo("memo").find(client, {1, -0.0}).value_or(0) << '\n';
    return 0;
  } catch (const std::runtime_error& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}

int main(int argc, char** argv) {
  if (const char* const job_directory = std::getenv("LIFELINE_SAMPLE_CLIENT")) {
    return run_client(job_directory);
  }
  return lifeline::run_main<UpgradeSearch>(argc, argv);
}
