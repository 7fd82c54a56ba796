// The options of a branch-and-bound, its proven bound, and the detection of invalid bounds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lifeline/detail/search_bag.hpp"
#include "path_costs.hpp"
#include "program/local_keys.hpp"

namespace lifeline::testing {
namespace {

using detail::BoundRank;
using detail::format_json;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

/// Four workers with one set of objects. In each step, one of them runs a few tasks of any chunk.
template <typename Space>
struct ChunkDriver {
  using Search = BranchAndBound<Space>;

  Search search;
  std::mt19937 random;
  std::shared_ptr<detail::WorkerService> service = make_service();
  std::array<std::unique_ptr<detail::WorkerBag>, 4> bags{};
  std::vector<detail::EncodedBag> chunks{1};
  detail::LocalKeys keys{};
  typename Search::Result result{};
  std::uint64_t task_count = 0;
  std::uint64_t queue_size = 0;  ///< In bytes. If set, it replaces the option.

  /// With `is_rolled_back`, only the updates of objects remain.
  void run_step(bool is_rolled_back = false) {
    std::unique_ptr<detail::WorkerBag>& bag = bags.at(random() % bags.size());
    if (!bag) {
      bag = make_bag();
    }
    std::swap(chunks[random() % 8 == 0 ? random() % chunks.size() : chunks.size() - 1], chunks.back());
    bag->load_chunk(chunks.back().bytes);
    run_tasks(*bag, 1 + (random() % 16));
    if (is_rolled_back) {
      return bag.reset();
    }
    chunks.pop_back();
    if (!bag->is_empty()) {
      bag->release_all_tasks(chunks);
    }
    const detail::Bytes delta = bag->take_result();
    if (!delta.empty()) {
      result.combine(detail::decode<typename Search::Result>(detail::BytesView(delta).substr(1)));
    }
  }

  /// Runs the whole search in one bag, as `check` does.
  void verify_search() {
    const std::shared_ptr<bool> flag(&(detail::verifies_spaces = true), [](bool* value) { *value = false; });
    const std::unique_ptr<detail::WorkerBag> bag = make_bag();
    for (std::optional<detail::Bytes> chunk(std::in_place); chunk; chunk = keys.take_chunk()) {
      for (bag->load_chunk(*chunk); !bag->is_empty(); keys.insert_blocks(bag->take_key_records())) {
        run_tasks(*bag, 1 + (random() % 16));
      }
    }
  }

  [[nodiscard]] BoundRank get_proven_bound() const {
    BoundRank pending_bound = BoundRank::infeasible;
    for (const detail::EncodedBag& chunk : chunks) {
      pending_bound = std::min(pending_bound, detail::read_chunk_bound(chunk.bytes));
    }
    return search.report_progress(detail::NoRound(), result, {pending_bound}).bound;
  }

  template <std::size_t ReportIndex>
  auto finish_search(bool has_rollbacks = true) {
    while (!chunks.empty()) {
      run_step(has_rollbacks && random() % 8 == 0);
    }
    return std::get<ReportIndex>(search.report(result));
  }

  void run_tasks(detail::WorkerBag& bag, std::uint64_t task_limit) {
    const std::atomic<std::uint32_t> signal = 0;
    std::mutex mutex;
    task_count +=
        bag.process_tasks({.signal = &signal, .task_limit = task_limit, .inspection_mutex = &mutex});
  }

  std::unique_ptr<detail::WorkerBag> make_bag() {
    const auto round = std::make_shared<detail::NoRound>();
    const auto identity = std::make_shared<detail::ResultIdentity<typename Search::Result>>();
    if constexpr (!detail::HasKeys<Space>) {
      if (queue_size > 0) {
        return std::make_unique<detail::BestFirstBag<Search, Space>>(search.get_space(), queue_size, search,
                                                                     round, identity, service.get());
      }
    }
    return search.make_worker_bag(search, round, identity, service.get());
  }
};

template <typename Space>
ChunkDriver<Space> make_driver(Space space, BranchAndBoundOptions<typename Space::Value> options,
                               unsigned seed = 0) {
  return {BranchAndBound(space, std::move(options)), std::mt19937(seed)};
}

template <typename Space>
class BoundsTest : public ::testing::Test {
 protected:
  using Values = detail::ObjectiveOf<Space>;

  /// The optimum is positive, zero or negative, depending on `seed`.
  static Space make_space(unsigned seed) {
    const int min_cost = Space::compute_cost(Space().list_solutions(1).front().witness);
    return {{.offset = std::array{0, -min_cost, -500}.at(seed % 3)}};
  }
};

using Spaces = ::testing::Types<CostTree<int, Goal::minimize>, CostMoves<double, Goal::maximize>>;
TYPED_TEST_SUITE(BoundsTest, Spaces);

TYPED_TEST(BoundsTest, ProvenBoundNeverExcludesTheOptimumOrGetsWorse) {
  for (unsigned seed = 0; seed < 54; ++seed) {
    const TypeParam space = this->make_space(seed);
    const auto solutions = space.list_solutions(200);
    const std::array<BranchAndBoundOptions<typename TypeParam::Value>, 6> modes{
        {{},
         {.target = solutions.back().value},
         {.best_count = 5},
         {.gap = 0.5},
         {.absolute_gap = 60},
         {.objective_limit = space.convert_cost(1)}}};
    auto driver = make_driver(space, modes.at(seed / 9), seed);
    std::set<BoundRank> bounds{TestFixture::Values::get_rank(space.convert_cost(0))};
    while (!driver.chunks.empty()) {
      driver.run_step();
      ASSERT_LE(driver.get_proven_bound(), TestFixture::Values::get_rank(solutions.front().value)) << seed;
      ASSERT_GE(driver.get_proven_bound(), *bounds.rbegin()) << seed;
      bounds.insert(driver.get_proven_bound());
    }
    EXPECT_TRUE(seed >= 9 || *bounds.rbegin() == TestFixture::Values::get_rank(solutions.front().value));
  }
}

TYPED_TEST(BoundsTest, GapPrunesAndClaimsOnlyAProvenOptimum) {
  unsigned unproven_count = 0;
  for (unsigned seed = 0; seed < 30; ++seed) {
    const TypeParam space = this->make_space(seed);
    const auto optimum = space.list_solutions(1).front().value;
    const auto relative = make_driver(space, {.gap = 0.3}, seed).template finish_search<3>();
    const auto absolute = make_driver(space, {.absolute_gap = 50}, seed).template finish_search<3>();
    EXPECT_LE(relative.gap.value(), 0.3);
    EXPECT_LE(std::abs(absolute.value.value() - absolute.proven_bound.value()), 50);
    for (const auto& report : {relative, absolute}) {
      EXPECT_FALSE(TestFixture::Values::is_better(optimum, report.proven_bound.value()));
      EXPECT_EQ(space.evaluate_witness(report.witness.value()), report.value);
      EXPECT_EQ(report.optimum.value, report.gap == 0 ? std::optional(optimum) : std::nullopt);
      unproven_count += report.value != optimum ? 1 : 0;
    }
    EXPECT_EQ(make_driver(space, {.gap = 0}, seed).template finish_search<3>().optimum.value, optimum);
  }
  EXPECT_GT(unproven_count, 10U);
}

TYPED_TEST(BoundsTest, FullListPrunesAndStaysExactUnderRollbacks) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const TypeParam space = this->make_space(seed);
    const unsigned count = 1 + seed;
    auto best = make_driver(space, {.best_count = count}, seed);
    auto window = make_driver(space, {.window = 999, .max_solution_count = count}, seed);
    for (auto* driver : {&best, &window}) {
      // A rollback discards a worker's list, and these come faster than the exchanges of lists.
      const bool has_rollbacks = seed % 2 == 0;
      const auto report = driver->template finish_search<1>(has_rollbacks);
      EXPECT_EQ(report.solutions, space.list_solutions(count));
      EXPECT_EQ(report.is_truncated, driver == &window);
      EXPECT_TRUE(has_rollbacks || driver->task_count < TypeParam::state_count * 3 / 4) << driver->task_count;
    }
  }
}

TYPED_TEST(BoundsTest, BestFirstKeepsTheBoundValidAndTheListExact) {
  for (unsigned seed = 0; seed < 24; ++seed) {
    const TypeParam space = this->make_space(seed);
    const auto solutions = space.list_solutions(5);
    auto driver = make_driver(space, {.best_count = 5, .order = SearchOrder::best_first}, seed);
    auto gap_driver = make_driver(space, {.absolute_gap = 50, .order = SearchOrder::best_first}, seed);
    for (auto* const current : {&driver, &gap_driver}) {
      current->queue_size = seed % 4 * 1000;  // The smaller queues cause probes, and become full.
      for (BoundRank bound = BoundRank::unbounded; !current->chunks.empty();) {
        current->run_step(current->random() % 8 == 0);
        ASSERT_GE(current->get_proven_bound(), bound) << seed;
        bound = current->get_proven_bound();
        ASSERT_LE(bound, TestFixture::Values::get_rank(solutions.front().value)) << seed;
      }
    }
    EXPECT_EQ(driver.template finish_search<1>().solutions, solutions);
  }
}

TYPED_TEST(BoundsTest, BestFirstTightensTheBoundWithFewerTasks) {
  const TypeParam space = this->make_space(0);
  const BoundRank root_bound = TestFixture::Values::get_rank(space.convert_cost(0));
  const auto count_tasks = [&](SearchOrder order) {
    auto driver = make_driver(space, {.best_count = 100'000, .order = order});
    const std::unique_ptr<detail::WorkerBag> bag = driver.make_bag();
    bag->load_chunk({});
    const BoundRank optimum = TestFixture::Values::get_rank(space.list_solutions(1).front().value);
    for (BoundRank bound = root_bound; bound < optimum; bound = bag->compute_bound()) {
      driver.run_tasks(*bag, 1);
    }
    return driver.task_count;
  };
  EXPECT_LT(2 * count_tasks(SearchOrder::best_first), count_tasks(SearchOrder::depth_first));
}

TYPED_TEST(BoundsTest, ProbesCountEachStateOnce) {
  for (unsigned seed = 0; seed < 8; ++seed) {
    auto driver = make_driver(this->make_space(seed),
                              {.best_count = 1'000'000, .order = SearchOrder::best_first}, seed);
    driver.queue_size = 500U << seed;
    const auto solutions = driver.template finish_search<1>(false).solutions;
    EXPECT_EQ(driver.task_count, TypeParam::state_count);
    EXPECT_EQ(solutions, this->make_space(seed).list_solutions(solutions.size()));
  }
}

TYPED_TEST(BoundsTest, ObjectiveLimitIsInclusive) {
  const TypeParam space;
  const auto [optimum, witness] = space.list_solutions(1).front();
  const auto report = make_driver(space, {.objective_limit = optimum}).template finish_search<0>();
  EXPECT_EQ(report.optimum, optimum);
  EXPECT_EQ(report.is_found.value, true);
  const auto limit = space.convert_cost(TypeParam::compute_cost(witness) - 1);
  EXPECT_EQ(format_json(make_driver(space, {.objective_limit = limit}).template finish_search<0>()),
            R"({"optimum":null,"witness":null,"is_found":false})");
}

TEST(SharedSolutionList, WorkersWithPartialListsGetTheLastValueOfTheirUnion) {
  using List = detail::SharedSolutionList<int, int, Goal::minimize>;
  const auto service = make_service();
  BranchAndBound<CostTree<int, Goal::minimize>>::Result result;
  const detail::NoRound round;
  BagContext<BranchAndBound<CostTree<int, Goal::minimize>>> context({}, result, round, service.get());
  std::array lists{List({{}, 4}, true), List({{}, 4}, true), List({{}, 4}, true)};
  const auto exchange_solutions = [&](List& list) {
    list.exchange_solutions(context, [&](const auto& solution) { list.add_solution(solution); });
  };
  for (int index = 0; index < 3; ++index) {
    lists.at(index).add_solution({0, 0});  // A repeated task's solution counts once.
    lists.at(index).add_solution({1 + index, index});
    lists.at(index).add_solution({10, index});
    exchange_solutions(lists.at(index));
  }
  for (List& list : lists) {
    exchange_solutions(list);
    EXPECT_EQ(list.get_last_value(), 3);
  }
}

template <typename Space>
struct WithInitialSolution : Space {
  std::optional<Solution<typename Space::Value, unsigned>> initial_solution;

  [[nodiscard]] auto find_initial_solution() const { return initial_solution; }
};

template <typename Space>
class InvalidSpaceTest : public ::testing::Test {};

using AllForms =
    ::testing::Types<CostTree<int, Goal::maximize>, CostMoves<float, Goal::minimize>,
                     WithKeys<CostTree<double, Goal::minimize>>, WithKeys<CostMoves<int, Goal::maximize>>>;
TYPED_TEST_SUITE(InvalidSpaceTest, AllForms);

TYPED_TEST(InvalidSpaceTest, InitialSolutionWithAWrongValueFails) {
  WithInitialSolution<TypeParam> space;
  space.initial_solution = space.list_solutions(1).front();
  make_driver(space, {}).verify_search();
  space.initial_solution->value = space.convert_cost(-1);
  EXPECT_THAT([&] { make_driver(space, {}).run_step(); },
              ThrowsMessage<std::logic_error>(HasSubstr("better than the root's bound")));
  space.initial_solution->value = space.convert_cost(1);
  EXPECT_THAT([&] { make_driver(space, {}).run_step(); },
              ThrowsMessage<std::logic_error>(HasSubstr("`evaluate_witness` returns")));
}

TYPED_TEST(InvalidSpaceTest, CheckFindsABoundThatExcludesAVisitedSolution) {
  // These states are on the first path that passes no key below the root, and are expanded without a
  // threshold.
  for (const unsigned number :
       detail::HasKeys<TypeParam> ? std::array{0U, 4U, 41U} : std::array{0U, 13U, 364U}) {
    WithInitialSolution<TypeParam> space;
    space.invalid_number = number;
    EXPECT_THAT([&] { make_driver(space, {}, number).verify_search(); },
                ThrowsMessage<std::logic_error>(HasSubstr("1000 for a state at depth")))
        << number;
  }
}

/// Before its first child, each state has a bound that covers only that child.
struct FirstChildBound : CostTree<int, Goal::minimize> {
  static int get_bound(const State& state) {
    return state.child_count == 0 && state.number < first_leaf ? compute_min_cost((state.number * degree) + 1)
                                                               : 0;
  }
};

TEST(InvalidSpace, CheckAppliesABoundToAllLaterChildren) {
  EXPECT_THAT([] { make_driver(FirstChildBound(), {}).verify_search(); },
              ThrowsMessage<std::logic_error>(HasSubstr("`get_bound` returned")));
}

TEST(GivenSolution, IsReadFromAnyDocumentAndPrunes) {
  const CostTree<int, Goal::minimize> space;
  const auto [optimum, witness] = space.list_solutions(1).front();
  const std::string part = R"({"value":-5,"witness":)" + format_json(witness) + "}";
  for (const std::string& text : {format_json(witness), part, "\xEF\xBB\xBF{\"result\":" + part + "}\r\n",
                                  R"({"result":null,"incumbent":)" + part + "}"}) {
    auto driver = make_driver(space, {.initial_solution = text});
    driver.run_step();
    EXPECT_EQ(driver.result.solutions.begin()->value, optimum) << text;
  }
  for (const char* text : {"", "7", "-1", "1093.5", "[1093]", R"({"witness":null})", "1093 1094"}) {
    EXPECT_THAT([&] { make_driver(space, {.initial_solution = text}); },
                ThrowsMessage<InputError>(HasSubstr("--initial-solution: ")))
        << text;
  }
}

TEST(BranchAndBoundOptions, KeepTheEncodingOfStoredProblems) {
  using Options = BranchAndBoundOptions<int>;
  const detail::Bytes stored = detail::encode(std::optional(3), 7U, true, std::optional<int>());
  EXPECT_EQ(detail::encode(Options{.window = 3, .max_solution_count = 7, .is_deterministic = true}), stored);
  EXPECT_EQ(detail::encode(detail::decode<Options>(stored)), stored);
  EXPECT_EQ(detail::decode<Options>(detail::encode(Options{.gap = 0.5})).gap, 0.5);
}

template <typename Value>
void expect_ordered_ranks() {
  using Limits = std::numeric_limits<Value>;
  using Minimum = detail::Objective<Value, Goal::minimize>;
  using Maximum = detail::Objective<Value, Goal::maximize>;
  const std::set<Value> values{
      Minimum::get_best_value(), Limits::lowest(), static_cast<Value>(-1), 0, Limits::min(), 1, Limits::max(),
      Minimum::get_worst_value()};
  for (const Value left : values) {
    EXPECT_EQ(Minimum::get_value(Minimum::get_rank(left)), left);
    EXPECT_EQ(Maximum::get_value(Maximum::get_rank(left)), left);
    for (const Value right : values) {
      EXPECT_EQ(Minimum::get_rank(left) < Minimum::get_rank(right), left < right);
      EXPECT_EQ(Maximum::get_rank(left) < Maximum::get_rank(right), left > right);
    }
  }
}

TEST(Objective, RanksKeepTheOrderAndTheValues) {
  expect_ordered_ranks<std::int8_t>();
  expect_ordered_ranks<std::uint16_t>();
  expect_ordered_ranks<std::int64_t>();
  expect_ordered_ranks<std::uint64_t>();
  expect_ordered_ranks<float>();
  expect_ordered_ranks<double>();
}

struct Schedule {
  std::array<std::int8_t, 2> pair{};
  std::map<int, std::vector<bool>> flags;
  std::set<std::tuple<std::string, double>> entries;
  std::optional<std::optional<Int128>> total;
  std::vector<std::variant<int, unsigned>> choices;
  std::variant<std::string, Goal> goal;
  std::bitset<3> mask;
};

TEST(ReadJson, InvertsThePrintedForm) {
  const std::string text = format_json(Schedule{{-1, 1},
                                                {{-3, {true, false}}},
                                                {{"é\"", 0.1}, {"", HUGE_VAL}},
                                                -(Int128{1} << 100U) + 1,
                                                {1U, 1},
                                                Goal::maximize,
                                                5});
  EXPECT_EQ(format_json(detail::read_json<Schedule>(detail::parse_json(text))), text);
  for (const char* invalid_text : {"[1]", "[1,2,3]", "[1,128]", "[1,\"2\"]", "{}"}) {
    EXPECT_THROW(detail::read_json<decltype(Schedule::pair)>(detail::parse_json(invalid_text)), InputError);
  }
  EXPECT_THROW(detail::parse_json(std::string(1'000'000, '[')), InputError);
}

}  // namespace
}  // namespace lifeline::testing
