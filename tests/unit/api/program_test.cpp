#include <cstdlib>
#include <thread>

#include "../known_issue.hpp"
#include "../workers/pool_driver.hpp"
#include "program/derived_data.hpp"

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

/// Its `combine` keeps as many characters as `make_search` has set.
struct TruncatingProblem {
  static inline std::atomic<std::size_t> max_length = 0;
  static inline std::atomic<int> combine_count = 0;
  static inline std::atomic<int> combine_duration_ms = 0;
  static inline std::atomic<bool> is_construction_blocked = false;  ///< Delays `make_search`, for up to 10 s.

  struct Search {
    using Task = int;
    struct Result {
      std::string text;
      void combine(const Result& other) {
        ++combine_count;
        std::this_thread::sleep_for(std::chrono::milliseconds(combine_duration_ms.load()));
        text = (text + other.text).substr(0, max_length);
      }
    };

    static Task make_root() { return 0; }
    static void execute(Task /*task*/, Context<Search>& /*context*/) {}
  };

  static Search make_search() {
    for (int count = 0; count < 1000 && is_construction_blocked; ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    max_length = 3;
    return {};
  }
};

Bytes encode_text_result(const std::string& text) {
  return encode(ResultKind::search, text);
}

TEST(Program, PassesResultsOnWithoutCombiningThemBeforeMakeSearch) {
  TruncatingProblem::max_length = 0;
  const auto program = load_program(TruncatingProblem());
  const auto original = program->make_accumulator();
  original->merge(encode_text_result("a"));
  original->merge_fragments({SharedBytes(encode_text_result("b"))});
  const auto copy = program->make_accumulator();
  copy->merge(original->encode_result());
  copy->merge(encode_text_result("cd"));
  const Bytes early_result = copy->encode_result();
  EXPECT_EQ(TruncatingProblem::max_length, 0);
  EXPECT_EQ(program->finish_phase({}, early_result).output.get_view(), R"({"text":"abc"})");
  EXPECT_EQ(copy->encode_result(), encode_text_result("abc"));
  original->merge(encode_text_result("e"));
  EXPECT_EQ(original->encode_result(), encode_text_result("abe"));
}

struct FingerprintedProblem {
  struct Search {
    using Task = int;
    using Result = TruncatingProblem::Search::Result;

    static Task make_root() { return 0; }
    static void execute(Task /*task*/, Context<Search>& /*context*/) {}
    static std::size_t get_derived_data() { return 3; }
  };

  static Search make_search() { return {}; }
};

/// Merges two results in a node process, and exits with 0 if they were combined, and otherwise with 1. The
/// job's fingerprint is that of the node plus `hash_offset`, if that is set.
[[noreturn]] void exit_after_merges(std::optional<std::uint64_t> hash_offset) {
  SearchAgreement& agreement = require_search_agreement();
  const auto program = load_program(FingerprintedProblem());
  program->construct_search();
  if (const auto fingerprint = agreement.set_job_fingerprint({}, {}); fingerprint && hash_offset) {
    agreement.set_job_fingerprint(fingerprint->hash + *hash_offset, fingerprint->files);
  }
  const auto accumulator = program->make_accumulator();
  accumulator->merge(encode_text_result("a"));
  accumulator->merge(encode_text_result("b"));
  std::_Exit(is_result_list(accumulator->encode_result()) ? 1 : 0);
}

TEST(ProgramDeathTest, CombinesResultsOnlyAfterTheFingerprintHasMatched) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_after_merges(0), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(exit_after_merges(1), testing::ExitedWithCode(1), "");
  EXPECT_EXIT(exit_after_merges(std::nullopt), testing::ExitedWithCode(1), "");
}

constexpr std::size_t large_text_size = std::size_t{2} << 20U;

/// Returns the encoding of "a" and `delta_count` large results while `make_search` is blocked. Expects that
/// the accumulator starts `make_search` by itself, and combines them after it.
Bytes encode_during_make_search(int delta_count) {
  TruncatingProblem::max_length = 0;
  TruncatingProblem::is_construction_blocked = true;
  const auto accumulator = load_program(TruncatingProblem())->make_accumulator();
  accumulator->merge(encode_text_result("a"));
  for (int index = 0; index < delta_count; ++index) {
    accumulator->merge(encode_text_result(std::string(large_text_size, 'b')));
  }
  Bytes early_result = accumulator->encode_result();
  TruncatingProblem::is_construction_blocked = false;
  for (int count = 0; count < 3000 && is_result_list(accumulator->encode_result()); ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_TRUE(accumulator->encode_result() == encode_text_result("abb"));
  return early_result;
}

TEST(Program, EncodesALargeResultDuringMakeSearchAndCombinesItAfterwards) {
  EXPECT_TRUE(is_result_list(encode_during_make_search(1)));
}

TEST(Program, UncombinedResultsHaveABoundedSize) {
  expect_known_issue(encode_during_make_search(8).size() > 4 * large_text_size,
                     "a node holds every delta for a user's `combine` until make_search ends");
}

TEST(Program, EncodingAfterMakeSearchWaitsForFewDeferredMerges) {
  constexpr int delta_count = 1000;
  const auto program = load_program(TruncatingProblem());
  const auto accumulator = program->make_accumulator();
  for (int index = 0; index < delta_count; ++index) {
    accumulator->merge(encode_text_result("a"));
  }
  std::ignore = program->finish_phase({}, encode_text_result("a"));  // Runs `make_search`.
  TruncatingProblem::combine_count = 0;
  TruncatingProblem::max_length = SIZE_MAX;
  TruncatingProblem::combine_duration_ms = 10;
  accumulator->merge(encode_text_result("a"));
  const Bytes partly_merged_result = accumulator->encode_result();
  TruncatingProblem::combine_duration_ms = 0;
  EXPECT_LE(TruncatingProblem::combine_count, 20);

  const Bytes expected_result = encode_text_result(std::string(delta_count + 1, 'a'));
  const auto copy = program->make_accumulator();
  copy->merge(partly_merged_result);
  EXPECT_EQ(copy->encode_result(), expected_result);
  for (int count = 0; count < delta_count && is_result_list(accumulator->encode_result()); ++count) {
  }
  EXPECT_EQ(accumulator->encode_result(), expected_result);
}

struct HistogramProblem {
  struct Search {
    using Task = int;
    using Result = DenseHistogram<int>;

    static Task make_root() { return 0; }
    static void execute(Task /*task*/, Context<Search>& /*context*/) {}
  };

  static Search make_search() { return {}; }
};

TEST(Program, CombinesABuiltinResultBeforeMakeSearch) {
  struct Statistics {
    Sum<> count;
    Maximum<double> max_value;
    Histogram<std::string> names;
  };
  static_assert(BuiltinResult<Statistics> && BuiltinResult<int>);
  static_assert(!BuiltinResult<std::map<int, TruncatingProblem::Search::Result>>);
  const auto accumulator = load_program(HistogramProblem())->make_accumulator();
  DenseHistogram<int> histogram;
  histogram.add(5);
  accumulator->merge(encode(ResultKind::search, histogram));
  accumulator->merge(encode(ResultKind::search, histogram));
  histogram.add(5);
  EXPECT_EQ(accumulator->encode_result(), encode(ResultKind::search, histogram));
}

struct AppendCharacter {
  static constexpr std::string_view name = "append_character";
};

struct SerializedWitness {
  [[maybe_unused]] static void encode(Encoder& /*encoder*/) {}
};

template <typename Kind, typename State = Kind>
constexpr bool has_user_combine = may_run_user_code<Kind, State, CombineOperation<State>>();

template <typename T, Opcode Code = Opcode::update_min>
constexpr bool has_user_comparison = may_run_user_code<Register<T>, T, ArithmeticOperation<T, Code>>();

TEST(Program, DetectsUserComparisonsInTheUpdatesOfRegisters) {
  struct State {
    int index;
  };
  EXPECT_TRUE(has_user_comparison<State>);
  EXPECT_TRUE((has_user_comparison<State, Opcode::update_max>));
  EXPECT_TRUE((has_user_comparison<std::pair<int, State>>));
  EXPECT_TRUE(has_user_comparison<std::vector<State>>);
  EXPECT_FALSE(has_user_comparison<std::int64_t>);
  EXPECT_FALSE((has_user_comparison<double, Opcode::update_max>));
  EXPECT_FALSE(has_user_comparison<std::string>);
  EXPECT_FALSE((has_user_comparison<std::pair<double, std::vector<int>>>));
}

TEST(Program, DetectsUserCodeInTheOperationsOfObjects) {
  using UserResult = TruncatingProblem::Search::Result;
  EXPECT_TRUE((may_run_user_code<UserResult, UserResult, AppendCharacter>()));
  EXPECT_TRUE((has_user_combine<Accumulator<UserResult>, UserResult>));
  EXPECT_TRUE((has_user_combine<MaximumRecord<int, std::vector<SerializedWitness>>>));
  EXPECT_FALSE((has_user_combine<Accumulator<Histogram<int>>, Histogram<int>>));
  EXPECT_FALSE((has_user_combine<MaximumRecord<int, std::vector<int>>>));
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
