#include <gtest/gtest.h>

#include <cstdlib>

#include "../unit/known_issue.hpp"
#include "seed_sweep.hpp"

namespace lifeline::detail::simulator {
namespace {

bool is_sanitized() {
  return std::getenv("LIFELINE_SANITIZER") != nullptr;  // NOLINT(concurrency-mt-unsafe): nothing sets it.
}

/// Runs `seed_count` consecutive seeds. Block 0 starts at seed 1.
SweepSummary sweep_block(std::uint64_t block_index, std::uint64_t seed_count,
                         const RandomSimulationOptions& options = {}) {
  return sweep_seeds(1 + (block_index * seed_count), seed_count, 1,
                     [&](std::uint64_t seed) { return run_random_simulation(seed, options); });
}

/// An open bug, with the start of its failure message.
struct KnownIssue {
  std::string_view failure_prefix;
  std::string_view description;
};

constexpr KnownIssue repeated_moves{"liveness: shard", "a shard moves over 16 times among the same members"};

/// The last statement of a sweep. Only the seeds of `known_issues` may fail, each by its issue.
void expect_only_known_failures(SweepSummary summary,
                                const std::map<std::uint64_t, KnownIssue>& known_issues) {
  std::string descriptions;
  for (const auto& [seed, issue] : known_issues) {
    const auto failure = summary.failures.find(seed);
    if (failure != summary.failures.end() && failure->second.starts_with(issue.failure_prefix)) {
      summary.failures.erase(failure);
      descriptions.append(issue.description).append(". ");
    }
  }
  ASSERT_TRUE(summary.failures.empty()) << format_summary(summary);
  if (!descriptions.empty()) {
    expect_known_issue(true, descriptions);
  }
}

/// The parameter selects a block of consecutive seeds.
using RandomSeeds = testing::TestWithParam<std::uint64_t>;

TEST_P(RandomSeeds, PassAllChecks) {
  const std::uint64_t seed_count = is_sanitized() ? 30 : 400;
  const SweepSummary summary = sweep_block(GetParam(), seed_count);
  // A generator whose runs mostly end early would test little.
  EXPECT_GT(summary.single_run_count * 2, seed_count);
  EXPECT_TRUE(summary.branch_seed_counts.contains("coordinator_takeover"));
  EXPECT_TRUE(summary.failures.empty()) << format_summary(summary);
}

INSTANTIATE_TEST_SUITE_P(Blocks, RandomSeeds, testing::Range<std::uint64_t>(0, 8));

/// The parameter selects a block of consecutive seeds.
using OverlappingFaults = testing::TestWithParam<std::uint64_t>;

TEST_P(OverlappingFaults, CauseNoAvoidableLoss) {
  const SweepSummary summary = sweep_block(GetParam(), is_sanitized() ? 10 : 150, {.has_overlaps = true});
  EXPECT_TRUE(is_sanitized() || summary.branch_seed_counts.contains("leaver_awaits_remaining_replica"));
  EXPECT_TRUE(summary.failures.empty()) << format_summary(summary);
}

INSTANTIATE_TEST_SUITE_P(Blocks, OverlappingFaults, testing::Range<std::uint64_t>(0, 4));

/// The parameter selects a block of consecutive seeds.
using KillsOfAllNodes = testing::TestWithParam<std::uint64_t>;

TEST_P(KillsOfAllNodes, TakeBackNoReply) {
  const SweepSummary summary = sweep_block(GetParam(), is_sanitized() ? 5 : 75, {.has_kills = true});
  EXPECT_TRUE(is_sanitized() || summary.branch_seed_counts.contains("client_log_replayed"));
  EXPECT_TRUE(summary.failures.empty()) << format_summary(summary);
}

TEST_P(KillsOfAllNodes, TakeBackNoReplyOfAMemberWithoutTheDirectory) {
  const RandomSimulationOptions options{.has_kills = true, .has_seed_members = true};
  const std::uint64_t seed_count = is_sanitized() ? 5 : 75;
  const SweepSummary summary = sweep_block(GetParam(), seed_count, options);
  EXPECT_TRUE(summary.failures.empty()) << format_summary(summary);
  if (is_sanitized()) {
    return;
  }
  for (const char* branch : {"remote_records_written", "remote_shard_read"}) {
    EXPECT_TRUE(summary.branch_seed_counts.contains(branch)) << branch;
  }
  // About one seed in 50 reaches this branch, and a change to the protocol changes which. So the seeds after
  // the block run until one has.
  constexpr const char* rare_branch = "remote_manifest_written";
  bool has_reached_branch = summary.branch_seed_counts.contains(rare_branch);
  const std::uint64_t last_seed = (GetParam() + 1) * seed_count;
  for (std::uint64_t seed = last_seed + 1; !has_reached_branch && seed <= last_seed + seed_count; ++seed) {
    const SimulationReport report = run_random_simulation(seed, options);
    ASSERT_EQ(report.failure, "") << "seed " << seed;
    has_reached_branch = report.branch_counts.contains(rare_branch);
  }
  EXPECT_TRUE(has_reached_branch) << rare_branch;
}

INSTANTIATE_TEST_SUITE_P(Blocks, KillsOfAllNodes, testing::Range<std::uint64_t>(0, 2));

/// The parameter selects a block of consecutive seeds.
using SeedsWithStalls = testing::TestWithParam<std::uint64_t>;

TEST_P(SeedsWithStalls, PassAllChecks) {
  const SweepSummary summary = sweep_block(GetParam(), is_sanitized() ? 10 : 150, {.has_stalls = true});
  EXPECT_TRUE(summary.failures.empty()) << format_summary(summary);
}

INSTANTIATE_TEST_SUITE_P(Blocks, SeedsWithStalls, testing::Range<std::uint64_t>(0, 2));

TEST(FinishedRounds, PassAllChecks) {
  const SweepSummary summary = sweep_block(0, is_sanitized() ? 10 : 200, {.has_finish = true});
  EXPECT_TRUE(summary.failures.empty()) << format_summary(summary);
  EXPECT_TRUE(summary.branch_seed_counts.contains("chunks_dropped"));
}

/// The parameter selects a block of consecutive seeds.
using TableSeeds = testing::TestWithParam<std::uint64_t>;

TEST_P(TableSeeds, PassAllChecks) {
  const SweepSummary summary = sweep_block(GetParam(), is_sanitized() ? 2 : 25, {.has_tables = true});
  for (const char* branch : {"page_cached", "entry_read_from_any_replica"}) {
    EXPECT_TRUE(is_sanitized() || summary.branch_seed_counts.contains(branch)) << branch;
  }
  expect_only_known_failures(summary, {{98, repeated_moves}});
}

INSTANTIATE_TEST_SUITE_P(Blocks, TableSeeds, testing::Range<std::uint64_t>(0, 4));

TEST(SuddenSlowdown, EvictsNoSenderOfLargeTasks) {
  if (is_sanitized()) {
    GTEST_SKIP() << "The seed sends 2 GB";
  }
  constexpr std::uint64_t seed = 46017194;
  expect_only_known_failures(sweep_block(seed - 1, 1, {.has_large_results = true}),
                             {{seed, {"false eviction", "a burst of tasks delays its sender's pongs"}}});
}

/// The parameter is the first of consecutive seeds. They run until one promotes a learner while commits are
/// held back for it, because a change to the protocol changes which seeds do.
using LargeResults = testing::TestWithParam<std::uint64_t>;

TEST_P(LargeResults, PassAllChecks) {
  constexpr std::uint64_t max_seed_count = 25;
  for (std::uint64_t seed = GetParam(); seed < GetParam() + max_seed_count; ++seed) {
    const SimulationReport report = run_random_simulation(seed, {.has_large_results = true});
    ASSERT_EQ(report.failure, "") << "seed " << seed;
    // A sanitizer needs minutes for each seed, and the release build shows that the case is reached.
    if (is_sanitized() || (report.branch_counts.contains("result_collection_started") &&
                           report.branch_counts.contains("learner_counted_under_back_pressure"))) {
      return;
    }
  }
  FAIL() << "no seed collects a result and promotes a learner while commits are held back";
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeResults, testing::Values(12, 69, 256));

TEST(LateEcho, ThatSpansTwoSamplesExplainsNoEviction) {
  EXPECT_EQ(run_random_simulation(52003820).failure, "");
}

TEST(Determinism, SeedDeterminesEveryEvent) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const SimulationReport first = run_random_simulation(seed);
    const SimulationReport second = run_random_simulation(seed);
    EXPECT_EQ(first.event_count, second.event_count);
    EXPECT_EQ(first.simulated_time, second.simulated_time);
    EXPECT_EQ(first.branch_counts, second.branch_counts);
  }
}

}  // namespace
}  // namespace lifeline::detail::simulator
