// The program of the sample snapshots in tests/cluster/snapshots. They hold its encoded problem, tasks,
// rounds, results and objects, so those types must never change.
//
// Each of two rounds is a chain of tasks with a few leaves each, so the nodes steal all the time. Leaves use
// every type of global reference.
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "lifeline/lifeline.hpp"

namespace {

using lifeline::GlobalRef;

constexpr std::uint32_t leaf_count = 2000;
constexpr std::uint32_t leaves_per_link = 8;
constexpr std::uint32_t key_count = 100;

/// A recording process runs slowly, and leaves a trace that a restart from the root tasks would lack.
bool is_recording() {
  static const bool is_set = std::getenv("LIFELINE_SAMPLE_RECORDING") != nullptr;
  return is_set;
}

struct Journal {
  static constexpr std::string_view name = "journal";
  std::vector<std::string> lines;
};

struct AppendLine {
  static constexpr std::string_view name = "append_line";
  std::string line;
  void apply(Journal& journal) const { journal.lines.push_back(line); }
};

struct SampleSearch {
  struct Task {
    std::uint32_t index = 0;
    bool is_leaf = false;
  };

  struct Result {
    lifeline::Sum<> weight_sum;
    lifeline::Sum<> claim_count;
    lifeline::Sum<> recorded_leaf_count;
    lifeline::Histogram<int> residues;
  };

  using Weights = GlobalRef<lifeline::Constant<std::vector<std::uint64_t>>>;
  using Counter = GlobalRef<lifeline::Register<std::int64_t>>;
  using Total = GlobalRef<lifeline::Accumulator<std::uint64_t>>;
  using Largest = GlobalRef<lifeline::Accumulator<lifeline::TopK<std::uint32_t, 3>>>;
  using Minimum = GlobalRef<lifeline::MinimumRecord<std::uint32_t, std::string>>;
  using Maximum = GlobalRef<lifeline::MaximumRecord<double, std::uint32_t>>;
  using Claims = GlobalRef<lifeline::Table<std::string, std::uint32_t>>;

  struct Round {
    std::uint32_t first_index = 0;
    Weights weights;
    Total total;  ///< Has a chosen home.
    Result previous_result;
  };

  struct Report {
    Result first_round;
    Result second_round;
    std::int64_t counter;
    std::uint64_t total;
    std::vector<std::uint32_t> largest;
    std::string minimum_witness;
    std::optional<double> maximum;
    std::vector<std::string> journal;
  };

  static Round set_up(lifeline::SetupContext& context) {
    Counter("counter").create(context, 40);
    GlobalRef<Journal>("journal").apply(context, AppendLine{"first"});
    return {.weights = Weights(context, {2, 3, 5, 7}),
            .total = Total("total").create(context, 0, lifeline::this_node)};
  }

  static std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                lifeline::SetupContext& context) {
    Counter("counter").fetch_add(context, 1);
    GlobalRef<Journal>("journal").apply(context, AppendLine{std::to_string(round.first_index)});
    if (round.first_index > 0) {
      return std::nullopt;
    }
    return Round{leaf_count, round.weights, round.total, result};
  }

  static Task make_root(const Round& round) { return {.index = round.first_index}; }

  static void execute(const Task& task, lifeline::Context<SampleSearch>& context) {
    if (task.is_leaf) {
      return visit_leaf(task.index, context);
    }
    if ((task.index + leaves_per_link) % leaf_count != 0) {
      context.spawn({.index = task.index + leaves_per_link});
    }
    for (std::uint32_t offset = 0; offset < leaves_per_link; ++offset) {
      context.spawn({.index = task.index + offset, .is_leaf = true});
    }
  }

  static void visit_leaf(std::uint32_t index, lifeline::Context<SampleSearch>& context) {
    if (is_recording()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(3));
      context.get_result().recorded_leaf_count.add(1);
    }
    const Round& round = context.get_round();
    context.get_result().weight_sum.add(round.weights.get_value(context)[index % 4] * index);
    context.get_result().residues.add(static_cast<int>(index % 2));
    context.get_result().claim_count.add(
        Claims("claims").claim(context, std::to_string(index % key_count), index) ? 1 : 0);
    round.total.add(context, index);
    Largest("largest").add(context, leaf_count * 2 - index);
    if (const Minimum minimum("incumbent"); (index ^ 77U) < minimum.get_cached_bound(context)) {
      minimum.propose(context, index ^ 77U, "leaf " + std::to_string(index));
    }
    Maximum("maximum").propose(context, 0.5 - index, index);
  }

  static Report report(const Round& round, const Result& result, lifeline::SetupContext& context) {
    return {.first_round = round.previous_result,
            .second_round = result,
            .counter = Counter("counter").read(context),
            .total = round.total.read(context),
            .largest = Largest("largest").read(context).items,
            .minimum_witness = Minimum("incumbent").read(context).witness,
            .maximum = Maximum("maximum").read(context).value,
            .journal = GlobalRef<Journal>("journal").read(context).lines};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<SampleSearch>(argc, argv);
}
