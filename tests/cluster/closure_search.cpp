// Visits the vertices that are reachable in a random graph, once per round, with every kind of global
// reference. The result is the same in every run, whatever crashes.
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <lifeline/lifeline.hpp>
#include <set>
#include <thread>

namespace {

using lifeline::GlobalRef;
using Integer = std::uint64_t;

struct IntegerSet {
  static constexpr std::string_view name = "integer_set";
  std::set<Integer> members;
};

struct Insert {
  static constexpr std::string_view name = "insert";
  static constexpr bool is_idempotent = true;
  Integer member;
  void apply(IntegerSet& set) const { set.members.insert(member); }
};

Integer mix_bits(Integer value) {
  return lifeline::detail::mix_hash(lifeline::detail::mix_hash(value, 1), 2);
}

struct ClosureSearch {
  Integer vertex_count = 1000;
  Integer round_count = 3;
  Integer task_duration_us = 0;
  std::string crash_file;

  static constexpr Integer degree = 3;
  static constexpr Integer bin_count = 100;

  using Edges = std::vector<std::array<Integer, degree>>;
  using Bin = GlobalRef<lifeline::Accumulator<Integer>>;
  using Counter = GlobalRef<lifeline::Register<std::int64_t>>;

  GlobalRef<lifeline::Table<Integer, Integer>> owners{"owners"};
  GlobalRef<lifeline::Table<Integer, Integer>> weights{"weights"};
  GlobalRef<lifeline::Accumulator<lifeline::Histogram<Integer>>> residues{"residues"};
  GlobalRef<lifeline::Accumulator<lifeline::TopK<Integer, 5>>> heaviest{"heaviest"};
  GlobalRef<lifeline::MinimumRecord<Integer, Integer>> lightest{"incumbent"};
  GlobalRef<IntegerSet> samples{"samples"};

  struct Round {
    Integer index = 0;
    GlobalRef<lifeline::Constant<Edges>> edges;
    Counter counter;
  };
  struct Task {
    Integer vertex = 0;
    Bin bin;
  };
  using Result = Integer;
  struct Report {
    Integer vertex_count;
    std::int64_t counter;
    std::vector<Integer> bins;
    lifeline::Histogram<Integer> residues;
    lifeline::TopK<Integer, 5> heaviest;
    lifeline::MinimumRecord<Integer, Integer> lightest;
    std::set<Integer> samples;
  };

  void declare_arguments(lifeline::Arguments& arguments) {
    arguments.add("--vertices", "The number of vertices", vertex_count, 1);
    arguments.add("--rounds", "The number of rounds", round_count, 1);
    arguments.add("--task-duration-us", "The time that each task sleeps", task_duration_us);
    arguments.add("--crash-file", "Once per round, set-up code writes its pid to FILE<round> and blocks",
                  crash_file);
  }

  Round set_up(lifeline::SetupContext& context) const {
    Edges edges(vertex_count);
    for (Integer index = 0; index < vertex_count * degree; ++index) {
      edges[index / degree][index % degree] = mix_bits(index) % vertex_count;
    }
    return {.edges = {context, edges}, .counter = Counter("counter").create(context, 1, lifeline::this_node)};
  }

  static Task make_root(const Round& round) { return {.vertex = round.index, .bin = Bin("bin", 0)}; }

  void execute(const Task& task, lifeline::Context<ClosureSearch>& context) const {
    std::this_thread::sleep_for(std::chrono::microseconds(task_duration_us));
    const Integer weight = weights.get_or_insert(context, task.vertex, mix_bits(task.vertex) >> 20U);
    context.add(1);
    task.bin.add(context, weight);
    residues.add(context, weight % 7);
    heaviest.add(context, weight);
    if (weight < lightest.get_cached_bound(context)) {
      lightest.propose(context, weight, task.vertex);
    }
    if (task.vertex % 256 == 0) {
      samples.apply(context, Insert{task.vertex});
    }
    // The root's vertex is visited again if an edge leads to it, so only an edge identifies an owner.
    const bool is_root = task.bin == Bin("bin", 0);
    const auto& targets = context.get_round().edges.get_value(context)[task.vertex];
    for (Integer edge = 0; edge < degree; ++edge) {
      if (owners.claim(context, targets[edge], ((is_root ? vertex_count : task.vertex) * degree) + edge)) {
        context.spawn({.vertex = targets[edge], .bin = Bin("bin", 1 + (targets[edge] % (bin_count - 1)))});
      }
    }
  }

  /// Repeating any of these updates would change the counter.
  std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                         lifeline::SetupContext& context) const {
    const std::int64_t previous = round.counter.fetch_add(context, static_cast<std::int64_t>(result));
    round.counter.write(context, (3 * round.counter.read(context)) + previous);
    const std::int64_t current = round.counter.read(context);
    round.counter.compare_exchange(context, current, current + 1);
    Bin("bin", 0).add(context, 1000U);
    owners.destroy(context);
    const std::string path = crash_file + std::to_string(round.index);
    if (!crash_file.empty() && !std::filesystem::exists(path)) {
      std::ofstream(path) << ::getpid() << '\n';
      std::this_thread::sleep_for(std::chrono::hours(1));
    }
    return round.index + 1 == round_count ? std::nullopt
                                          : std::optional(Round{round.index + 1, round.edges, round.counter});
  }

  Report report(const Round& round, const Result& result, lifeline::SetupContext& context) const {
    std::vector<Bin> bins;
    for (Integer index = 0; index < bin_count; ++index) {
      bins.emplace_back("bin", index);
    }
    return {result,
            round.counter.read(context),
            lifeline::read_all(context, bins),
            residues.read(context),
            heaviest.read(context),
            lightest.read(context),
            samples.read(context).members};
  }
};

}  // namespace

int main(int argc, char** argv) {
  return lifeline::run_main<ClosureSearch>(argc, argv);
}
