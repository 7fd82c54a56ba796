#include <cstdlib>
#include <thread>

#include "../workers/pool_driver.hpp"

namespace lifeline::detail {
namespace {

/// Records the order of execution, which is defined only in a sequential run.
template <bool PreservesSpawnOrder>
struct Traversal {
  static constexpr bool preserves_spawn_order = PreservesSpawnOrder;
  using Task = std::string;
  struct Result {
    std::string order;
    void combine(const Result& other) { order += other.order; }
  };

  static Task make_root() { return "r"; }

  static void execute(Task path, Context<Traversal>& context) {
    context.add({path + " "});
    if (path.size() < 3) {
      context.spawn(path + "0");
      context.spawn(std::move(path) + "1");
    }
  }
};

struct ThreadRecordingProblem {
  struct Search : Traversal<false> {
    static void execute(const Task& /*path*/, Context<Search>& /*context*/) {}
    static std::optional<int> set_up_next_round(int /*round*/, const Result& /*result*/,
                                                SetupContext& /*context*/) {
      return std::nullopt;
    }
    using Round = int;
  };

  static inline std::atomic<std::thread::id> constructing_thread;

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }

  static Search make_search() {
    constructing_thread = std::this_thread::get_id();
    return {};
  }
};

TEST(Program, NetworkThreadDoesNotConstructTheSearchAtTheEndOfARound) {
  const PendingValue<PhaseOutcome> poll_outcome =
      load_program(ThreadRecordingProblem())->start_finishing_phase({}, {});
  while (!poll_outcome()) {
    std::this_thread::yield();
  }
  EXPECT_NE(ThreadRecordingProblem::constructing_thread, std::thread::id());
  EXPECT_NE(ThreadRecordingProblem::constructing_thread, std::this_thread::get_id());
}

TEST(Program, RunsChildrenInTheDeclaredOrder) {
  EXPECT_EQ(run_sequential(*load_program(Traversal<false>())).result_json,
            R"({"order":"r r1 r11 r10 r0 r01 r00 "})");
  EXPECT_EQ(run_sequential(*load_program(Traversal<true>())).result_json,
            R"({"order":"r r0 r00 r01 r1 r10 r11 "})");
}

/// The root has 200 children of 200 kB, which append their number to the result.
struct LargeChildren {
  static constexpr std::size_t child_size = 200'000;
  using Task = std::string;
  using Result = Traversal<false>::Result;

  static Task make_root() { return {}; }

  static void execute(const Task& task, Context<LargeChildren>& context) {
    context.add({task.substr(0, 1)});
    for (int number = 0; number < 200 && task.empty(); ++number) {
      context.spawn(std::string(child_size, static_cast<char>(number)));
    }
  }
};

TEST(Program, CutsLargeChildrenIntoChunksOfOneTaskInOrder) {
  const auto program = load_program(LargeChildren());
  const std::atomic<std::uint32_t> signal = 0;
  std::mutex inspection_mutex;
  const YieldCondition one_task{.signal = &signal, .task_limit = 1, .inspection_mutex = &inspection_mutex};
  const std::unique_ptr<WorkerBag> bag = program->make_bag({}, nullptr);
  std::vector<EncodedBag> chunks;
  bag->load_chunk({});
  bag->spill_and_encode(chunks);  // The only entry so far is small.
  bag->process_tasks(one_task);
  bag->release_all_tasks(chunks);
  std::string expected_order;
  for (const EncodedBag& chunk : chunks) {
    EXPECT_LT(chunk.bytes.size(), 2 * LargeChildren::child_size);
    bag->load_chunk(chunk.bytes);
    bag->process_tasks(one_task);
    expected_order += static_cast<char>(expected_order.size());
  }
  EXPECT_EQ(chunks.size(), 200);
  EXPECT_EQ(bag->take_result(), encode(ResultKind::search, expected_order));
}

template <int Value>
struct Constant {
  struct Task {};
  using Result = int;

  int offset = 0;

  static Task make_root() { return {}; }
  void execute(Task /*task*/, auto& context) const { context.add(Value + offset); }
};

struct Choice {
  int number = 0;

  void declare_arguments(Arguments& arguments) { arguments.add("number", "", number); }

  void validate() const {
    if (number == 0) {
      throw InputError("number must not be 0");
    }
  }

  [[nodiscard]] static auto get_derived_data() { return std::tie(); }

  [[nodiscard]] std::variant<Constant<100>, Constant<200>> make_search() const {
    if (number > 0) {
      return Constant<100>{number};
    }
    return Constant<200>{number};
  }
};

TEST(Program, JoinerSelectsTheSearchFromTheEncodedProblem) {
  const std::shared_ptr<Program> founder = make_program<Choice>();
  EXPECT_THROW(static_cast<void>(founder->parse_problem({"0"})), InputError);
  for (const auto& [number, expected] : {std::pair("1", "101"), std::pair("-1", "199")}) {
    const std::shared_ptr<Program> joiner = make_program<Choice>();
    joiner->load_problem(founder->parse_problem({number}));
    EXPECT_EQ(run_sequential(*joiner).result_json, expected);
  }
}

/// Round d counts the leaves of a binary tree of depth d.
struct Deepening {
  struct Round {
    int depth = 0;
    std::vector<std::uint64_t> leaf_counts;
  };
  using Task = int;
  using Result = std::uint64_t;

  static Task make_root(const Round& /*round*/) { return 0; }

  static void execute(Task depth, auto& context) {
    if (depth == context.get_round().depth) {
      context.add(1);
    } else {
      context.spawn(depth + 1);
      context.spawn(depth + 1);
    }
  }

  static Round report(Round round, const Result& result) {
    round.leaf_counts.push_back(result);
    return round;
  }
};

/// Records the thread of the last call.
struct WithNextRound : Deepening {
  static inline std::atomic<std::thread::id> set_up_thread;

  static std::optional<Round> set_up_next_round(const Round& round, const Result& result,
                                                SetupContext& /*context*/) {
    set_up_thread = std::this_thread::get_id();
    return result < 8 ? std::optional(Round{round.depth + 1, report(round, result).leaf_counts})
                      : std::nullopt;
  }
};

template <typename Base>
struct WithSetUp : Base {
  static Deepening::Round set_up(SetupContext& /*context*/) { return {.depth = 2}; }
};

template <typename Problem>
void expect_result(const std::string& expected_json, std::uint64_t expected_task_count) {
  const SequentialOutcome outcome = run_sequential(*load_program(Problem()));
  EXPECT_EQ(outcome.result_json, expected_json);
  EXPECT_EQ(outcome.task_count, expected_task_count);
  PoolDriver driver(load_program(Problem()), 3);
  driver.begin_phase();
  EXPECT_EQ(driver.finish_job(), expected_json);
  EXPECT_EQ(driver.get_statistics().task_count, expected_task_count);
}

TEST(Rounds, FollowTheSetUpCode) {
  expect_result<WithSetUp<Deepening>>(R"({"depth":2,"leaf_counts":[4]})", 7);
  expect_result<WithNextRound>(R"({"depth":3,"leaf_counts":[1,2,4,8]})", 26);
  expect_result<WithSetUp<WithNextRound>>(R"({"depth":3,"leaf_counts":[4,8]})", 22);
  EXPECT_NE(WithNextRound::set_up_thread.load(), std::this_thread::get_id());
}

TEST(Rounds, SearchWithoutSetUpCodeHasOnePhase) {
  PoolDriver driver(load_program(Deepening()), 1);
  driver.begin_phase();
  EXPECT_TRUE(driver.finish_phase().is_final);
}

}  // namespace
}  // namespace lifeline::detail
