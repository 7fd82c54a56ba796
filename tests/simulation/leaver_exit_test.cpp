// A leaver that misses its removal, because the members that would pass it on exit first. The lost packets
// stand for that race and count as no fault, so the checkers excuse no delay and no error exit.
#include "scenario.hpp"
#include "topology/topology.hpp"

namespace lifeline::detail::simulator {
namespace {

class LeaverExit : public Scenario {
 protected:
  /// Makes `leaver` leave, and returns when a view has removed it. From then on, the packets to it for which
  /// `is_lost` holds are dropped.
  void remove_unnoticed(Process& leaver, PacketPredicate is_lost) {
    const auto is_removed = [this, id = leaver.get_id()] { return get_view().find_member(id) == nullptr; };
    get_cluster().get_network().add_interceptor(
        [is_removed, is_lost = std::move(is_lost), endpoint = leaver.get_endpoint()](Packet& packet) {
          packet.is_dropped |= packet.destination == endpoint && is_removed() && is_lost(packet);
        });
    get_faults().announce_leaves({&leaver});
    wait_until(is_removed);
    get_cluster().run_for(10ms);
  }

  void expect_prompt_exit(const Process& leaver) {
    wait_until([&] { return !leaver.is_alive(); }, 300ms);
    EXPECT_EQ(leaver.get_history().exit.value_or(NodeExit{.reason = ExitReason::quorum_lost}).reason,
              ExitReason::left);
  }
};

TEST_P(LeaverExit, RunEndsRightAfterTheRemoval) {
  start_run(4);
  Process& leaver = *get_non_voters().front();
  remove_unnoticed(leaver, [this](const Packet& /*packet*/) { return !get_view().has_ended(); });
  ASSERT_TRUE(leaver.is_alive());
  get_faults().suspend_run(get_coordinator());
  expect_prompt_exit(leaver);
  EXPECT_EQ(finish_run(), RunStatus::suspended);
}

TEST_P(LeaverExit, AllMembersThatItKnowsAreReplacedRightAfterTheRemoval) {
  start_run(2);
  Process& coordinator = get_coordinator();
  Process& leaver = *get_non_voters().front();
  remove_unnoticed(leaver, [this, id = coordinator.get_id()](const Packet& /*packet*/) {
    return get_view().find_member(id) != nullptr;
  });
  ASSERT_TRUE(leaver.is_alive());
  get_cluster().start_process();
  get_faults().announce_leaves({&coordinator});
  expect_prompt_exit(leaver);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LeaverExit, AllItsNeighborsAndVotersLeaveRightAfterTheRemoval) {
  start_run(24);
  Process& leaver = *get_non_voters().back();
  const auto neighbors = std::make_shared<ProcessList>();
  remove_unnoticed(leaver, [neighbors](const Packet& /*packet*/) {
    return neighbors->empty() || std::ranges::any_of(*neighbors, &Process::is_alive);
  });
  ASSERT_TRUE(leaver.is_alive());
  const View& view = *leaver.get_node().get_view();
  const WatchedNodes watched =
      get_watched_nodes(view, leaver.get_id(), get_tree_position(view, leaver.get_id()));
  std::set<NodeId> nodes(watched.frequent.begin(), watched.frequent.end());
  nodes.insert(watched.infrequent.begin(), watched.infrequent.end());
  nodes.insert(view.voters.begin(), view.voters.end());
  nodes.erase(leaver.get_id());
  *neighbors = get_processes({nodes.begin(), nodes.end()});
  get_faults().announce_leaves(*neighbors);
  expect_prompt_exit(leaver);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LeaverExit, OnlyNodesThatTheSameViewRemovesReachIt) {
  start_run(4);
  const Process& staying_node = *get_non_voters().front();
  const ProcessList leavers = get_processes(get_view().voters);
  const auto are_removed = [this] { return get_view().members.size() == 1; };
  get_cluster().get_network().add_interceptor([are_removed, source = staying_node.get_endpoint(),
                                               destination = leavers.back()->get_endpoint()](Packet& packet) {
    packet.is_dropped |= packet.source == source && packet.destination == destination && are_removed();
  });
  get_faults().announce_leaves(leavers);
  wait_until(are_removed);
  expect_prompt_exit(*leavers.back());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaverExit, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
