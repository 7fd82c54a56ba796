#include "storage/run_liveness.hpp"

#include <gtest/gtest.h>

#include "runtime/directory_agent.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

RunContacts make_contacts(std::uint64_t refresh_unix_time_ns, std::uint64_t lease_ms = 2000) {
  return {.addresses = {"a:1"}, .lease_ms = lease_ms, .refresh_unix_time_ns = refresh_unix_time_ns};
}

/// Observes every 100 ms from `start_time` on, as a waiting node does.
void observe_until(RunLiveness& liveness, const std::optional<RunContacts>& contacts, Time start_time,
                   Time end_time, std::optional<Time> answer_time = std::nullopt,
                   const WriteTest& test = {}) {
  for (Time time = start_time; time <= end_time; time += 100ms) {
    const bool needs_test = liveness.needs_write_test();
    liveness.observe_contacts(contacts, time, time, answer_time <= time ? answer_time : std::nullopt);
    if (needs_test) {
      liveness.observe_write_test(test);
    }
  }
}

RunLiveness observe_unchanged(const std::optional<RunContacts>& contacts, Duration duration,
                              std::optional<Time> answer_time = std::nullopt) {
  RunLiveness liveness;
  observe_until(liveness, contacts, 100s, 100s + duration, answer_time);
  return liveness;
}

TEST(RunLiveness, AbsentContactsAndAnUnchangedFileMeanADeadRun) {
  EXPECT_FALSE(RunLiveness().is_dead(true, 30s));
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 4s).is_dead(true, 30s));
  EXPECT_TRUE(observe_unchanged(make_contacts(1), 5s).is_dead(true, 30s));
  EXPECT_TRUE(observe_unchanged(std::nullopt, 5s).is_dead(true, 30s));
}

TEST(RunLiveness, ExitedMembersNeedOneMissedRefresh) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 1400ms).have_members_exited());
  EXPECT_TRUE(observe_unchanged(make_contacts(1), 1500ms).have_members_exited());
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 2s, 101s).have_members_exited());
  EXPECT_FALSE(observe_unchanged(RunContacts{}, 2s).have_members_exited());
}

TEST(RunLiveness, SilentContactsGetTheRecoveryTimeout) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 29s).is_dead(false, 30s));
  EXPECT_TRUE(observe_unchanged(make_contacts(1), 30s).is_dead(false, 30s));
}

TEST(RunLiveness, RecoveryTimeoutOfTheRunReplacesThatOfTheObserver) {
  RunContacts contacts = make_contacts(1);
  contacts.recovery_timeout_ms = 300'000;
  EXPECT_FALSE(observe_unchanged(contacts, 299s).is_dead(false, 30s));
  EXPECT_TRUE(observe_unchanged(contacts, 300s).is_dead(false, 1000s));
}

TEST(RunLiveness, LongLeaseExtendsTheTimeout) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1, 20'000), 49s).is_dead(true, 30s));
}

TEST(RunLiveness, AnsweringContactKeepsTheRunAlive) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 60s, 158s).is_dead(true, 30s));
}

TEST(RunLiveness, RefreshedFileKeepsTheRunAliveWhateverItsTimeSays) {
  RunLiveness liveness;
  for (int second = 0; second < 100; ++second) {
    observe_until(liveness, make_contacts(100 - second), 1s * second, 1s * second + 900ms);
    ASSERT_FALSE(liveness.is_dead(true, 30s) || liveness.is_silent());
  }
  EXPECT_TRUE(liveness.has_seen_refresh());
}

TEST(RunLiveness, ObserverThatStallsAfterAReadConcludesNothing) {
  RunLiveness liveness;
  liveness.observe_contacts(make_contacts(1), 0s, 0s);
  liveness.observe_contacts(make_contacts(1), 500ms, 60s);
  EXPECT_FALSE(liveness.is_dead(true, 30s));
}

TEST(RunLiveness, R64PauseOfTheObserverIsNoSilenceOfTheRun) {
  RunLiveness liveness = observe_unchanged(make_contacts(1), 1s);
  observe_until(liveness, make_contacts(1), 1000s, 1002s);
  EXPECT_FALSE(liveness.is_dead(true, 30s) || liveness.is_contact_file_stale());
  observe_until(liveness, make_contacts(1), 1002s, 1003s);
  EXPECT_TRUE(liveness.is_dead(true, 30s));
}

TEST(RunLiveness, R64SilenceCountsOnlyWhileTheDirectoryIsWritable) {
  RunLiveness liveness;
  observe_until(liveness, make_contacts(1), 0s, 100s, std::nullopt, {.error = "full"});
  EXPECT_FALSE(liveness.is_dead(true, 30s) || liveness.have_members_exited() || liveness.is_silent());
  EXPECT_EQ(liveness.get_write_error(), "full");
  observe_until(liveness, make_contacts(1), 100s, 103s);
  EXPECT_FALSE(liveness.is_dead(true, 30s) || liveness.get_write_error());
  observe_until(liveness, make_contacts(1), 103s, 105s);
  EXPECT_TRUE(liveness.is_dead(true, 30s));
}

TEST(RunLiveness, MemberThatHasLostTheQuorumWaitsAgainOnlyIfTheRunHasHadOneSince) {
  const auto is_dead_after = [](const RunContacts& contacts, Duration duration) {
    RunLiveness liveness;
    liveness.record_quorum_loss(make_contacts(1));
    observe_until(liveness, contacts, 0s, duration);
    return liveness.is_dead(false, 30s);
  };
  RunContacts contacts = make_contacts(2);
  EXPECT_FALSE(is_dead_after(make_contacts(1), 4s));
  EXPECT_TRUE(is_dead_after(make_contacts(1), 5s));
  EXPECT_FALSE(is_dead_after(contacts, 29s));
  contacts.lacks_quorum = true;
  EXPECT_TRUE(is_dead_after(contacts, 5s));
}

TEST(ContactWriter, IsTheFirstStayingVoterThatSharesTheDirectory) {
  View view{.members = {{.id = NodeId{1}}, {.id = NodeId{2}}, {.id = NodeId{3}}, {.id = NodeId{4}}},
            .voters = {NodeId{3}, NodeId{4}, NodeId{2}}};
  EXPECT_EQ(get_contact_writer(view), NodeId{3});
  view.members[2].process.has_shared_directory = false;
  EXPECT_EQ(get_contact_writer(view), NodeId{4});
  view.members[3].is_leaving = true;
  view.members[1].is_leaving = true;
  EXPECT_EQ(get_contact_writer(view), NodeId{1});
}

TEST(RunEnd, FollowsFromTheLastView) {
  View view{.members = {{.id = NodeId{1}}, {.id = NodeId{2}}, {.id = NodeId{3}}},
            .voters = {NodeId{3}},
            .outcome = {.state = RunState::suspended}};
  EXPECT_EQ(make_run_end(view).kind, RunEndKind::suspended);
  view.outcome = {.state = RunState::lost, .may_continue = true};
  view.members[1].process.has_shared_directory = false;
  view.members[2].process.has_shared_directory = false;
  EXPECT_TRUE(is_restarting(view));
  EXPECT_EQ(find_private_founder(view), NodeId::none);
  view.members[0].is_leaving = true;
  EXPECT_EQ(find_private_founder(view), NodeId{3});
  view.members[1].is_leaving = true;
  view.members[2].is_leaving = true;
  EXPECT_EQ(make_run_end(view).kind, RunEndKind::vacated);
  EXPECT_EQ(find_private_founder(view), NodeId::none);
}

TEST(RunEnd, R214NoRunStartsFromTheRootTasksAfterAClientMayHaveBeenAnswered) {
  View view{.members = {{.id = NodeId{1}, .process = {.has_shared_directory = false}}},
            .outcome = {.state = RunState::lost, .may_continue = true},
            .recovery = {.saved_snapshot = 1}};
  EXPECT_EQ(find_private_founder(view), NodeId{1}) << "a job without objects has no clients";
  view.add_shard(ShardKind::objects);
  EXPECT_EQ(find_private_founder(view), NodeId::none);
  EXPECT_TRUE(is_restarting(view)) << "the members wait for a node with the directory";
  view.recovery = {};
  EXPECT_EQ(find_private_founder(view), NodeId{1}) << "the first reply needs a snapshot";
  view.restored_snapshot.id = 1;
  EXPECT_EQ(find_private_founder(view), NodeId::none);
  view.restored_snapshot.id = 0;
  view.is_private_run = true;
  EXPECT_EQ(find_private_founder(view), NodeId{1}) << "a private run answers no client";
  EXPECT_TRUE(is_restarting(view));
}

TEST(RunRank, R130ClaimedRunSupersedesAllPrivateRunsOfItsPredecessor) {
  const RunRank private_rank = JobDefinition{.run_number = 4, .private_run_count = 3}.get_run_rank();
  EXPECT_LT(JobDefinition{.run_number = 1}.get_run_rank(), private_rank);
  EXPECT_LT(private_rank, JobDefinition{.run_number = 2}.get_run_rank());
}

}  // namespace
}  // namespace lifeline::detail
