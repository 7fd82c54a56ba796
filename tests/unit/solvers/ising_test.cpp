#include "ising/elimination.hpp"
#include "ising/problem.hpp"
#include "solver_checks.hpp"

namespace solvers::ising {
namespace {

using Solution = lifeline::Solution<Energy, Spins>;

/// Without the initial solution, the tree itself must reach the optimum.
struct UnseededSpace : Space {
  using Space::Space;
  static std::nullopt_t find_initial_solution() { return std::nullopt; }
};

/// Draws unit, small, huge, ferromagnetic or very uneven couplings.
Instance generate_instance(SpinIndex spin_count, double density, unsigned seed) {
  std::mt19937_64 random(seed);
  const Energy max_strength = max_total_strength / std::max<Energy>(spin_count * spin_count / 2, 1);
  Instance instance{.spin_count = spin_count};
  for (SpinIndex first = 0; first < spin_count; ++first) {
    for (SpinIndex second = first + 1; second < spin_count; ++second) {
      const Energy sign = 2 * draw_integer(random, 0, 1) - 1;
      const std::array families{sign, sign * draw_integer(random, 1, 9),
                                sign * (max_strength - draw_integer(random, 0, 3)), Energy{-6},
                                sign << draw_integer(random, 0, 40)};
      if (std::bernoulli_distribution(density)(random)) {
        instance.couplings.push_back({first, second, families[seed % families.size()]});
      }
    }
  }
  return instance;
}

/// Lists the states whose first spin is 1.
std::vector<Solution> list_states(const Instance& instance) {
  std::vector<Solution> states;
  for (unsigned bits = 0; bits < 1U << instance.spin_count; bits += 2) {
    Solution& state = states.emplace_back();
    for (SpinIndex spin = 0; spin < instance.spin_count; ++spin) {
      state.witness.push_back((bits >> spin & 1U) != 0 ? -1 : 1);
    }
    for (const auto& [first, second, strength] : instance.couplings) {
      state.value += state.witness[first] == state.witness[second] ? strength : -strength;
    }
  }
  return states;
}

std::vector<Solution> solve_by_each_method(const Instance& instance, unsigned seed) {
  const auto order = find_elimination_order(instance);
  EXPECT_TRUE(order);
  return {find_optimum(Space(instance, order), seed), find_optimum(Space(instance, std::nullopt), seed),
          find_optimum(UnseededSpace(instance, std::nullopt), seed)};
}

TEST(Ising, MatchesExhaustiveSearch) {
  for (unsigned seed = 0; seed < 420; ++seed) {
    const Instance instance = generate_instance(1 + seed % 14, std::array{0.15, 0.5, 1.0}[seed % 3], seed);
    const std::vector<Solution> states = list_states(instance);
    const Energy expected = std::ranges::min(states, {}, &Solution::value).value;
    for (const Solution& solution : solve_by_each_method(instance, seed)) {
      EXPECT_EQ(solution.value, expected) << "seed " << seed;
      EXPECT_NE(std::ranges::find(states, solution), states.end());
    }
  }
}

TEST(Ising, BranchAndBoundMatchesEliminationOnLargerInstances) {
  for (unsigned seed = 0; seed < 40; seed += seed % 5 == 0 ? 1 : 4) {
    const Instance instance = generate_instance(36, 0.2, seed);
    const std::vector<Solution> solutions = solve_by_each_method(instance, seed);
    for (const Solution& solution : solutions) {
      EXPECT_EQ(solution.value, solutions.front().value) << "seed " << seed;
      EXPECT_EQ(instance.compute_energy(solution.witness), solution.value);
    }
  }
}

TEST(Ising, BoundPrunesADenseInstance) {
  const Instance instance = generate_instance(50, 1, 0);
  EXPECT_FALSE(find_elimination_order(instance));
  EXPECT_LT(lifeline::testing::run_in_order(Search(Space(instance, std::nullopt))).task_count, 5000U);
}

TEST(Ising, ListsEveryStateInTheWindow) {
  for (unsigned seed = 0; seed < 110; ++seed) {
    const Instance instance = generate_instance(1 + seed % 11, 0.6, seed);
    expect_window(Space(instance, std::nullopt), seed % 9, list_states(instance), seed);
  }
}

/// Runs all rounds under random steals, with one incumbent.
EnergyReport solve_components(const ComponentSearch& search, unsigned seed) {
  const auto service = lifeline::testing::make_service();
  for (ComponentSearch::Round round = search.make_first_round();;) {
    const auto outcome =
        lifeline::testing::run_with_steals(search, search.make_root_bag(round), service, seed);
    const auto next_round = search.make_next_round(round, outcome.result);
    if (!next_round) {
      return search.report(round, outcome.result);
    }
    round = lifeline::detail::decode<ComponentSearch::Round>(lifeline::detail::encode(*next_round));
  }
}

/// Returns the union of `parts`, whose spins alternate while several parts have some left.
Instance join_instances(const std::vector<Instance>& parts) {
  Instance instance;
  std::vector<std::vector<SpinIndex>> spins(parts.size());
  for (SpinIndex spin = 0; spin < max_dense_spin_count; ++spin) {
    for (std::size_t index = 0; index < parts.size(); ++index) {
      if (spin < parts[index].spin_count) {
        spins[index].push_back(instance.spin_count++);
      }
    }
  }
  for (std::size_t index = 0; index < parts.size(); ++index) {
    for (const auto& [first, second, strength] : parts[index].couplings) {
      instance.couplings.push_back({spins[index][first], spins[index][second], strength});
    }
  }
  std::ranges::sort(instance.couplings);
  return instance;
}

TEST(Ising, WindowOverComponentsListsTheFirstStatesOfAllCombinations) {
  for (unsigned seed = 0; seed < 150; ++seed) {
    const Instance instance = join_instances({generate_instance(1 + seed % 5, 0.8, 5 * seed),
                                              generate_instance(1 + seed % 4, 0.8, 5 * seed + 1),
                                              generate_instance(1 + seed % 3, 0.8, 5 * seed + 5)});
    const Options options{.window = seed % 7,
                          .max_solution_count = std::array{1U, 3U, 10U, 9999U}[seed / 7 % 4]};
    std::vector<Solution> states = list_states(instance);
    std::ranges::sort(states, Search::Result::Order());
    std::vector<lifeline::Solution<ReportedEnergy, Spins>> expected;
    for (const auto& [energy, spins] : states) {
      if (energy <= states.front().value + *options.window) {
        expected.push_back({energy, spins});
      }
    }
    const auto report =
        std::get<WindowReport>(solve_components(ComponentSearch(instance, options, Convention::plus), seed));
    EXPECT_EQ(report.is_truncated, expected.size() > options.max_solution_count) << "seed " << seed;
    expected.resize(std::min<std::size_t>(expected.size(), options.max_solution_count));
    EXPECT_EQ(report.solutions, expected) << "seed " << seed;
  }
}

TEST(Ising, BestStatesOverComponentsAreTheFirstOfAllCombinations) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    const Instance instance =
        join_instances({generate_instance(4, 0.8, 5 * seed), generate_instance(3, 0.8, 5 * seed + 1),
                        generate_instance(1 + seed % 3, 0.8, 5 * seed + 5)});
    std::vector<Solution> states = list_states(instance);
    std::ranges::sort(states, Search::Result::Order());
    const ComponentSearch search(instance, {.best_count = 1 + seed}, Convention::plus);
    const auto solutions = std::get<WindowReport>(solve_components(search, seed)).solutions;
    EXPECT_TRUE(std::ranges::equal(
        solutions, std::span(states).first(1 + seed),
        [](const auto& left, const auto& right) { return left.witness == right.witness; }));
  }
}

TEST(Ising, BoundOfARoundCoversTheLaterComponents) {
  const Instance instance = join_instances({generate_instance(30, 1, 0), generate_instance(31, 1, 5)});
  const ComponentSearch search(instance, {}, Convention::plus);
  const Energy optimum = std::get<Energy>(std::get<OptimumReport>(solve_components(search, 0)).optimum);
  const Spins spins(instance.spin_count, 1);
  const ComponentSearch::Round round{0, {{instance.compute_energy(spins), spins}}};
  const auto outcome = lifeline::testing::run_with_steals(search, search.make_root_bag(round),
                                                          lifeline::testing::make_service(), 0);
  const Energy bound = std::stoll(
      search.report_progress(round, outcome.result, {lifeline::detail::BoundRank::infeasible}).proven_bound);
  EXPECT_LE(bound, optimum);
  EXPECT_GE(bound, optimum + optimum / 4);
}

TEST(Ising, OptimumOverComponentsIsTheSumOfTheirOptima) {
  const std::vector parts{generate_instance(30, 1, 0), generate_instance(12, 0.2, 1),
                          generate_instance(31, 1, 5), generate_instance(30, 1, 6),
                          generate_instance(32, 1, 11)};
  Energy expected = 0;
  for (const Instance& part : parts) {
    expected += find_optimum(Space(part, std::nullopt), 0).value;
  }
  const auto solve_with = [instance = join_instances(parts)](const Options& options, unsigned seed) {
    Problem problem{instance, options};
    problem.validate();
    problem = lifeline::detail::decode<Problem>(lifeline::detail::encode(problem));
    return solve_components(std::get<ComponentSearch>(problem.make_search()), seed);
  };
  const auto report = std::get<OptimumReport>(solve_with({}, 0));
  EXPECT_EQ(report.optimum, ReportedEnergy(expected));
  EXPECT_EQ(join_instances(parts).compute_energy(report.witness), expected);
  EXPECT_EQ(std::get<TargetReport>(solve_with({.target = expected}, 0)).value, ReportedEnergy(expected));
  EXPECT_FALSE(std::get<TargetReport>(solve_with({.target = expected - 1}, 0)).is_found);
  for (const Options& options : {Options{.gap = 0.2}, Options{.absolute_gap = -expected / 5}}) {
    const auto gap_report = std::get<GapReport>(solve_with(options, 0));
    EXPECT_GT(gap_report.gap, 0.1);
    EXPECT_LE(gap_report.gap, 0.2);
    EXPECT_LE(gap_report.proven_bound, ReportedEnergy(expected));
    EXPECT_FALSE(gap_report.optimum.value);
  }
  EXPECT_EQ(std::get<GapReport>(solve_with({.gap = 0}, 0)).optimum.value, ReportedEnergy(expected));
  EXPECT_EQ(std::get<OptimumReport>(solve_with({.is_deterministic = true}, 1)).witness,
            std::get<OptimumReport>(solve_with({.is_deterministic = true}, 2)).witness);
}

/// Returns the result without its formula.
std::string solve_text(std::string_view text, const Options& options = {}) {
  Problem problem{.instance = parse_instance(text)};
  problem.options = options;
  problem.validate();
  const Search search = std::get<Search>(problem.make_search());
  std::string json =
      lifeline::detail::format_json(search.report(lifeline::testing::run_in_order(search).result));
  return json.substr(0, json.find(R"json(,"energy_formula":"sum(J_ij * s_i * s_j)"})json")) + "}";
}

TEST(Ising, ReportsIntegerAndDecimalEnergiesExactly) {
  EXPECT_EQ(solve_text("0 0"), R"({"optimum":0,"witness":[]})");
  EXPECT_EQ(solve_text("2 1\n1 2 4611686018427387903"),
            R"({"optimum":-4611686018427387903,"witness":[1,-1]})");
  EXPECT_EQ(solve_text("2 1\n1 2 -3.00"), R"({"optimum":-3,"witness":[1,1]})");
  EXPECT_EQ(solve_text("3 2\n1 2 0.1\n2 3 -2e-1"),
            R"({"optimum":-0.3,"exact_optimum":"-0.3","max_rounding_error":0.0,"witness":[1,-1,-1]})");
}

TEST(Ising, ReportsTheErrorOfCouplingsWithTooManyDigits) {
  EXPECT_EQ(
      solve_text("2 1\n1 2 1.000000000000000001999"),
      R"({"optimum":-1.0,"exact_optimum":"-1.000000000000000001","max_rounding_error":1e-18,"witness":[1,-1]})");
}

TEST(Ising, ReportsTheRoundingErrorWithAWindowOrATarget) {
  for (const Options& options : {Options{.window = 0}, Options{.target = 0}}) {
    const std::string json = solve_text("2 1\n1 2 1.000000000000000001999", options);
    EXPECT_NE(json.find(R"("max_rounding_error":1e-18)"), std::string::npos) << json;
  }
}

TEST(Ising, RoundsOptionValuesDown) {
  EXPECT_EQ(parse_energy("1.259", 2), 125);
  EXPECT_EQ(parse_energy("-1.251", 2), -126);
  EXPECT_EQ(parse_energy("1e300", 2), 2 * max_total_strength);
}

TEST(Ising, ListsEveryStateOfAWindowThatSpansAllEnergies) {
  const auto count_states = [](std::string_view text, std::string_view window) {
    Problem problem{.instance = parse_instance(text)};
    problem.options.window = parse_energy(window, problem.instance.decimal_count);
    problem.validate();
    const Search search = std::get<Search>(problem.make_search());
    return std::get<WindowReport>(search.report(lifeline::testing::run_in_order(search).result))
        .solutions.size();
  };
  EXPECT_EQ(count_states("2 1\n1 2 3.141592653589793116", "6"), 1);
  EXPECT_EQ(count_states("2 1\n1 2 3.141592653589793116", "7"), 2);
  EXPECT_EQ(count_states("2 1\n1 2 4611686018427387903", "9223372036854775805"), 1);
  EXPECT_EQ(count_states("2 1\n1 2 4611686018427387903", "9223372036854775806"), 2);
}

TEST(Ising, RefusesTooManyInterconnectedSpins) {
  Problem problem{.instance = generate_instance(max_dense_spin_count + 1, 0.02, 0)};
  EXPECT_THROW(problem.validate(), lifeline::InputError);
}

/// Runs at most `task_limit` tasks of `round`, with a new incumbent.
lifeline::testing::SearchOutcome<ComponentSearch> run_round(const ComponentSearch& search,
                                                            const ComponentSearch::Round& round,
                                                            std::uint64_t task_limit) {
  lifeline::testing::SearchOutcome<ComponentSearch> outcome;
  const std::atomic<std::uint32_t> signal = 0;
  lifeline::BagContext<ComponentSearch> context({.signal = &signal, .task_limit = task_limit}, outcome.result,
                                                round, outcome.service.get(), false, nullptr,
                                                &outcome.bound_state);
  outcome.task_count = search.make_root_bag(round).process(search, context);
  return outcome;
}

TEST(Ising, SearchOfComponentsStopsOnceTheirTotalBoundMeetsTheGap) {
  const Instance instance = join_instances(
      {generate_instance(44, 1, 0), generate_instance(27, 1, 5), generate_instance(28, 1, 10)});
  const ComponentSearch exact_search(instance, {}, Convention::plus);
  const Energy optimum = std::get<Energy>(std::get<OptimumReport>(solve_components(exact_search, 0)).optimum);
  const ComponentSearch::Round first_round = exact_search.make_first_round();
  const double root_gap = std::stod(
      exact_search.report_progress(first_round, run_round(exact_search, first_round, 1).result, {}).gap);
  for (const std::optional<Energy> limit : {std::optional<Energy>(), std::optional<Energy>(0)}) {
    for (const double factor : {0.3, 0.6, 0.8, 0.95, 1.001, 3.0}) {
      const ComponentSearch search(instance, {.gap = factor * root_gap, .objective_limit = limit},
                                   Convention::plus);
      std::optional<GapReport> report;
      for (ComponentSearch::Round round = search.make_first_round(); !report;) {
        const auto outcome = run_round(search, round, UINT64_MAX);
        EXPECT_TRUE(factor < 1 || outcome.task_count == 1) << factor;
        if (const auto next_round = search.make_next_round(round, outcome.result)) {
          round = lifeline::detail::decode<ComponentSearch::Round>(lifeline::detail::encode(*next_round));
        } else {
          report = std::get<GapReport>(search.report(round, outcome.result));
        }
      }
      EXPECT_LE(report->gap, factor * root_gap);
      EXPECT_LE(std::get<Energy>(report->proven_bound), optimum);
    }
  }
}

Spins find_deterministic_witness(const Instance& instance, unsigned seed) {
  Problem problem{.instance = instance, .options = {.is_deterministic = true}};
  problem.validate();
  const auto search = std::get<Search>(problem.make_search());
  return std::get<OptimumReport>(search.report(lifeline::testing::run_with_steals(search, seed).result))
      .witness;
}

TEST(Ising, DeterministicWitnessIsTheLeastGroundState) {
  for (unsigned seed = 0; seed < 150; ++seed) {
    const Instance instance = generate_instance(1 + seed % 11, std::array{0.15, 0.5, 1.0}[seed % 3], seed);
    const Spins expected = std::ranges::min(list_states(instance), Search::Result::Order()).witness;
    EXPECT_EQ(find_deterministic_witness(instance, seed), expected) << "seed " << seed;
    const ComponentSearch search(instance, {.is_deterministic = true}, Convention::plus);
    EXPECT_EQ(std::get<OptimumReport>(solve_components(search, seed)).witness, expected) << "seed " << seed;
  }
}

// The last spin has 100 neighbors, so only an order that does not descend fits.
TEST(Ising, DeterministicWitnessOfAStarOfFrustratedTrianglesIsTheLeast) {
  constexpr SpinIndex center = 100;
  Instance instance{.spin_count = center + 1};
  for (SpinIndex spin = 0; spin < center / 2; ++spin) {
    const SpinIndex partner = spin + (center / 2);
    instance.couplings.insert(instance.couplings.end(),
                              {{spin, partner, 1}, {spin, center, 1}, {partner, center, 1}});
  }
  std::ranges::sort(instance.couplings);
  Spins expected(instance.spin_count, -1);
  expected.front() = expected.back() = 1;
  EXPECT_EQ(find_deterministic_witness(instance, 0), expected);
}

TEST(Ising, DeterministicWitnessOfASearchedComponentStartsWithMinusOne) {
  const Instance part = generate_instance(27, 1, 0);
  const Instance instance = join_instances({{.spin_count = 1}, part});
  const auto witness =
      std::get<OptimumReport>(
          solve_components(ComponentSearch(instance, {.is_deterministic = true}, Convention::plus), 0))
          .witness;
  const auto list = std::get<WindowReport>(
      solve_components(ComponentSearch(instance, {.best_count = 1}, Convention::plus), 0));
  EXPECT_EQ(witness, list.witness);
  EXPECT_EQ(witness[1], -1);
}

TEST(Ising, DeterministicRoundOfRelease4KeepsTheFirstValueOfItsComponent) {
  const Instance instance = join_instances({{.spin_count = 1}, generate_instance(27, 1, 0)});
  const ComponentSearch search(instance, {.is_deterministic = true}, Convention::plus);
  const Spins spins(instance.spin_count, 1);
  const ComponentSearch::Round round{1, {{instance.compute_energy(spins), spins}}};
  const auto report =
      std::get<OptimumReport>(search.report(round, run_round(search, round, UINT64_MAX).result));
  EXPECT_EQ(report.optimum, std::get<OptimumReport>(solve_components(search, 0)).optimum);
  EXPECT_EQ(report.witness[1], 1);
}

}  // namespace
}  // namespace solvers::ising
