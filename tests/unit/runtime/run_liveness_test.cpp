#include "storage/run_liveness.hpp"

#include <gtest/gtest.h>

#include "runtime/directory_agent.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

RunContacts make_contacts(std::uint64_t refresh_unix_time_ns, std::uint64_t lease_ms = 2000) {
  return {.addresses = {"a:1"}, .lease_ms = lease_ms, .refresh_unix_time_ns = refresh_unix_time_ns};
}

RunLiveness observe_unchanged(const std::optional<RunContacts>& contacts, Duration duration) {
  RunLiveness liveness;
  liveness.observe_contacts(contacts, 100s, 100s);
  liveness.observe_contacts(contacts, 100s + duration, 100s + duration);
  return liveness;
}

TEST(RunLiveness, AbsentContactsAndAnUnchangedFileMeanADeadRun) {
  EXPECT_FALSE(RunLiveness().is_dead(true, std::nullopt, 30s));
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 4s).is_dead(true, std::nullopt, 30s));
  EXPECT_TRUE(observe_unchanged(make_contacts(1), 5s).is_dead(true, std::nullopt, 30s));
  EXPECT_TRUE(observe_unchanged(std::nullopt, 5s).is_dead(true, std::nullopt, 30s));
}

TEST(RunLiveness, ExitedMembersNeedOneMissedRefresh) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 1400ms).have_members_exited(std::nullopt));
  EXPECT_TRUE(observe_unchanged(make_contacts(1), 1500ms).have_members_exited(std::nullopt));
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 2s).have_members_exited(101s));
  EXPECT_FALSE(observe_unchanged(RunContacts{}, 2s).have_members_exited(std::nullopt));
}

TEST(RunLiveness, SilentContactsGetTheRecoveryTimeout) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 29s).is_dead(false, std::nullopt, 30s));
  EXPECT_TRUE(observe_unchanged(make_contacts(1), 30s).is_dead(false, std::nullopt, 30s));
}

TEST(RunLiveness, LongLeaseExtendsTheTimeout) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1, 20'000), 49s).is_dead(true, std::nullopt, 30s));
}

TEST(RunLiveness, AnsweringContactKeepsTheRunAlive) {
  EXPECT_FALSE(observe_unchanged(make_contacts(1), 60s).is_dead(true, 158s, 30s));
}

TEST(RunLiveness, RefreshedFileKeepsTheRunAliveWhateverItsTimeSays) {
  RunLiveness liveness;
  for (int second = 0; second < 100; ++second) {
    liveness.observe_contacts(make_contacts(100 - second), 1s * second, 1s * second);
    ASSERT_FALSE(liveness.is_dead(true, std::nullopt, 30s));
  }
  EXPECT_TRUE(liveness.has_seen_refresh());
}

TEST(RunLiveness, ObserverThatStallsAfterAReadConcludesNothing) {
  RunLiveness liveness;
  liveness.observe_contacts(make_contacts(1), 0s, 0s);
  liveness.observe_contacts(make_contacts(1), 500ms, 60s);
  EXPECT_FALSE(liveness.is_dead(true, std::nullopt, 30s));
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
  view.recovery.requested_marker = 0;
  EXPECT_TRUE(is_restarting(view)) << "with a shared directory, the next founder checks the marker";
  view.members[1].process.has_shared_directory = false;
  view.members[2].process.has_shared_directory = false;
  EXPECT_EQ(make_run_end(view).kind, RunEndKind::blocked);
  view.recovery.requested_marker.reset();
  EXPECT_EQ(find_private_founder(view), NodeId::none);
  view.members[0].is_leaving = true;
  EXPECT_EQ(find_private_founder(view), NodeId{3});
  view.members[1].is_leaving = true;
  view.members[2].is_leaving = true;
  EXPECT_EQ(make_run_end(view).kind, RunEndKind::vacated);
  EXPECT_EQ(find_private_founder(view), NodeId::none);
}

}  // namespace
}  // namespace lifeline::detail
