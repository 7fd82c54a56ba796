#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <sstream>

#include "succession/succession_simulation.hpp"

namespace lifeline::detail::succession {
namespace {

constexpr std::uint64_t seeds_per_test = 100;

class SuccessionSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SuccessionSeeds, PassAllChecks) {
  std::uint64_t run_count = 0;
  std::uint64_t acknowledgement_count = 0;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + seeds_per_test; ++seed) {
    const SuccessionOutcome outcome = simulate_succession({.seed = seed});
    EXPECT_EQ(outcome.violation, std::nullopt)
        << "lifeline-succession-simulator --trace events --seed " << seed;
    run_count += outcome.run_count;
    acknowledgement_count += outcome.acknowledgement_count;
  }
  EXPECT_GT(run_count, seeds_per_test);
  EXPECT_GT(acknowledgement_count, 5 * seeds_per_test);
}

INSTANTIATE_TEST_SUITE_P(Fixed, SuccessionSeeds, testing::Range<std::uint64_t>(1, 401, seeds_per_test));

class SuccessionSeedMembers : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SuccessionSeedMembers, PassAllChecks) {
  std::uint64_t private_run_count = 0;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + seeds_per_test; ++seed) {
    const SuccessionOutcome outcome = simulate_succession({.seed = seed, .has_seed_members = true});
    EXPECT_EQ(outcome.violation, std::nullopt)
        << "lifeline-succession-simulator --seed-members --trace events --seed " << seed;
    private_run_count += outcome.private_run_count;
  }
  EXPECT_GT(private_run_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Fixed, SuccessionSeedMembers, testing::Range<std::uint64_t>(1, 201, seeds_per_test));

TEST(Succession, NodeThatCachesTheAbsenceOfAListedRunFoundsTheNext) {
  EXPECT_EQ(simulate_succession({.seed = 17100815, .has_seed_members = true}).violation, std::nullopt);
}

TEST(Succession, SeedDeterminesEveryFileCall) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    std::array<std::ostringstream, 2> traces;
    for (std::ostringstream& trace : traces) {
      simulate_succession({.seed = seed, .trace = &trace, .traces_calls = true});
    }
    EXPECT_THAT(traces[0].str(), testing::HasSubstr("link /job/result.json"));
    EXPECT_TRUE(traces[0].str() == traces[1].str()) << "seed " << seed;
  }
}

/// Matches the calls of one kind on the file names that contain `name`.
struct CallPattern {
  CallKind kind;
  std::string_view name;

  [[nodiscard]] bool matches_call(const FileCall& call) const {
    return call.kind == kind && call.path.filename().native().find(name) != std::string::npos;
  }
};

/// Waits for its call after the previous step's.
struct Step {
  CallPattern pattern;
  std::optional<FaultKind> fault{};
};

struct Scenario {
  const char* name;
  std::vector<Step> steps;
  /// For a mutation, which removes one defense of the production code: these calls have no effect.
  std::optional<CallPattern> skipped_calls{};
  const char* expected_property = nullptr;
  const char* other_property = nullptr;  ///< The defense protects it too, so a seed may violate it first.
};

void PrintTo(const Scenario& scenario, std::ostream* stream) {
  *stream << scenario.name;
}

/// The seed still draws the storage, the nodes and all durations. Returns whether each step has had its call.
bool run_scenario(const Scenario& scenario, std::uint64_t seed, bool is_mutated,
                  std::optional<std::string>& violation) {
  auto step = scenario.steps.begin();
  const auto choose_fault = [&](const FileCall& call) {
    return step != scenario.steps.end() && step->pattern.matches_call(call) ? (step++)->fault : std::nullopt;
  };
  const auto mutate_call = [&](const FileCall& call, CallFault& fault) {
    fault.is_skipped = is_mutated && scenario.skipped_calls->matches_call(call);
  };
  violation =
      simulate_succession({.seed = seed, .choose_fault = choose_fault, .mutate_call = mutate_call}).violation;
  return step == scenario.steps.end();
}

constexpr CallPattern manifest_rename{CallKind::rename, "manifest"};
constexpr CallPattern description_rename{CallKind::rename, "job.json"};
constexpr CallPattern contacts_rename{CallKind::rename, "contacts.json"};

std::vector<Scenario> list_scenarios() {
  return {
      {.name = "PowerFailsDuringTheFirstSnapshot",
       .steps = {{{CallKind::mkdir, "snapshot-1"}}, {{CallKind::sync, "token"}, FaultKind::machine_failure}}},
      {.name = "PowerFailsAfterARestartFromAnUnsyncedManifest",
       .steps = {{manifest_rename},
                 {{CallKind::sync, "snapshot-1"}, FaultKind::kill},
                 {description_rename},
                 {contacts_rename, FaultKind::machine_failure}}},
      {.name = "PowerFailsAfterALateWriteOfTheProblem",
       .steps = {{{CallKind::rename, "problem-"}, FaultKind::pause},
                 {manifest_rename},
                 {{CallKind::remove, "problem-"}, FaultKind::machine_failure}}},
      {.name = "PowerFailsAfterARepeatedSyncOfTheProblem",
       .steps = {{{CallKind::sync, "problem-"}, FaultKind::error},
                 {manifest_rename},
                 {contacts_rename, FaultKind::machine_failure}}},
      {.name = "SupersededFounderFindsItsSnapshotsDeleted",
       .steps = {{manifest_rename},
                 {manifest_rename, FaultKind::kill},
                 {{CallKind::mkdir, "run-2"}},
                 {{CallKind::write, "epoch"}, FaultKind::pause}}},
      {.name = "R210FounderFailsToReadAResultThatPrecedesItsClaim",
       .steps = {{manifest_rename},
                 {contacts_rename, FaultKind::pause_of_all},
                 {{CallKind::mkdir, "run-2"}, FaultKind::end_of_job},
                 {description_rename},
                 {{CallKind::open, "token"}},
                 {{CallKind::open, "result.json"}, FaultKind::error}}},
      {.name = "R65FounderPausesBeforeItsRename",
       .steps = {{description_rename, FaultKind::pause}},
       .skipped_calls = CallPattern{CallKind::remove, "pending-"},
       .expected_property = "stale description"},
      {.name = "R65CancellationPausesBeforeItsLink",
       .steps = {{{CallKind::mkdir, "snapshot-1"}, FaultKind::end_of_job},
                 {{CallKind::link, "result.json"}, FaultKind::pause_of_all}},
       .skipped_calls = CallPattern{CallKind::remove, "pending-"},
       .expected_property = "stale cancellation",
       .other_property = "stale answer"},
      {.name = "R65AnswerPausesBeforeItsLink",
       .steps = {{{CallKind::link, "result.json"}, FaultKind::pause_of_all}},
       .skipped_calls = CallPattern{CallKind::remove, "pending-"},
       .expected_property = "stale answer"},
      {.name = "R65AnswerPausesBeforeItsFence",
       .steps = {{{CallKind::sync, "result.json"}, FaultKind::pause_of_all}}},
      {.name = "R210RunPausesAndAnswersAgain",
       .steps = {{manifest_rename}, {contacts_rename, FaultKind::pause_of_all}},
       .skipped_calls = CallPattern{CallKind::write, "epoch"},
       .expected_property = "lost update"},
      {.name = "R211PowerFailsAtTheStart",
       .steps = {{contacts_rename, FaultKind::machine_failure}},
       .skipped_calls = CallPattern{CallKind::sync, "log-index"},
       .expected_property = "unjustified exit"}};
}

class SuccessionScenario : public testing::TestWithParam<Scenario> {};

TEST_P(SuccessionScenario, PassesAllChecks) {
  unsigned complete_count = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    std::optional<std::string> violation;
    complete_count += run_scenario(GetParam(), seed, false, violation) ? 1 : 0;
    EXPECT_EQ(violation, std::nullopt) << "seed " << seed;
  }
  EXPECT_GT(complete_count, 0U);
}

class SuccessionMutation : public testing::TestWithParam<Scenario> {};

TEST_P(SuccessionMutation, IsDetected) {
  std::optional<std::string> violation;
  for (std::uint64_t seed = 1;
       seed <= 300 && !violation.value_or("").starts_with(GetParam().expected_property); ++seed) {
    run_scenario(GetParam(), seed, true, violation);
    const char* const other_property = GetParam().other_property;
    if (violation && (other_property == nullptr || !violation->starts_with(other_property))) {
      EXPECT_THAT(*violation, testing::StartsWith(GetParam().expected_property)) << "seed " << seed;
    }
  }
  EXPECT_THAT(violation, testing::Optional(testing::StartsWith(GetParam().expected_property)));
}

std::vector<Scenario> list_mutations() {
  std::vector<Scenario> scenarios = list_scenarios();
  std::erase_if(scenarios, [](const Scenario& scenario) { return !scenario.skipped_calls; });
  return scenarios;
}

INSTANTIATE_TEST_SUITE_P(Races, SuccessionScenario, testing::ValuesIn(list_scenarios()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Defenses, SuccessionMutation, testing::ValuesIn(list_mutations()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace lifeline::detail::succession
