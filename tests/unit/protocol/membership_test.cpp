#include "membership/consensus.hpp"
#include "recording_member.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

SplicedBytes make_value(const char* text) {
  return {.bytes = SharedBytes(Bytes(text))};
}

/// Node 1 is the second of the voters 2, 1 and 3. Its messages to itself are never delivered.
class ConsensusTest : public RecordingMember {
 protected:
  ConsensusTest() { consensus_.on_view(); }

  Consensus& get_consensus() { return consensus_; }
  [[nodiscard]] BytesView get_decided_value() const { return decided_value_.get_view(); }

 private:
  SharedBytes decided_value_;
  Consensus consensus_{get_context(), get_messenger(),
                       [this](const SplicedBytes& delta, NodeId /*proposer*/,
                              const std::set<NodeId>& /*informed_voters*/) { decided_value_ = delta.bytes; }};
};

TEST_F(ConsensusTest, AcceptorRefusesABallotBelowItsPromise) {
  const Ballot promised{.round = 2, .proposer = NodeId{3}};
  receive_message(NodeId{3}, Prepare{promised});
  receive_message(NodeId{2}, Accept{.ballot = {.proposer = NodeId{2}}, .delta = make_value("late")});
  EXPECT_EQ(take_messages<Accepted>(NodeId{2}).at(0).promised, promised);
  EXPECT_TRUE(get_consensus().get_accepted_delta().empty());
}

TEST_F(ConsensusTest, ProposerDecidesAnAcceptedValueOnceTwoDifferentVotersAccept) {
  get_consensus().propose_delta(make_value("own"));
  const Ballot ballot = take_messages<Prepare>(NodeId{3}).at(0).ballot;
  receive_message(NodeId{2}, Promise{ballot, {.proposer = NodeId{2}}, make_value("earlier")});
  receive_message(NodeId{3}, Promise{.promised = ballot});
  receive_message(NodeId{3}, Accepted{ballot, ballot});
  receive_message(NodeId{3}, Accepted{ballot, ballot});
  EXPECT_EQ(get_decided_value(), "");
  receive_message(NodeId{2}, Accepted{ballot, ballot});
  EXPECT_EQ(get_decided_value(), "earlier");
}

TEST_F(ConsensusTest, RefusedProposerRetriesWithAHigherRound) {
  get_consensus().propose_delta(make_value("own"));
  receive_message(NodeId{3}, Promise{.promised = {.round = 5, .proposer = NodeId{3}}});
  advance_time(get_context().get_settings().lease);
  get_consensus().poll();
  EXPECT_EQ(take_messages<Prepare>(NodeId{3}).at(1).ballot.round, 6U);
}

TEST(ViewDelta, DeletesEachShardOnceAndNeverReusesItsId) {
  View view;
  view.add_shard(ShardKind::tasks);
  const ShardId id = view.add_shard(ShardKind::tasks).id;
  view = apply_delta(view, {.epoch = 1, .deleted_shards = {id}});
  EXPECT_TRUE(view.is_shard_deleted(id));
  EXPECT_THROW(apply_delta(view, {.epoch = 2, .deleted_shards = {id}}), InvariantViolation);
  EXPECT_THROW(apply_delta(view, {.epoch = 2, .changed_shards = {{.id = id}}}), InvariantViolation);
  EXPECT_GT(view.add_shard(ShardKind::tasks).id, id);
}

TEST(ViewDelta, PhaseStaysCompleteUntilTheNextOneBegins) {
  View view = apply_delta(apply_delta(View{}, {.epoch = 1, .completes_phase = true}), {.epoch = 2});
  EXPECT_TRUE(view.is_phase_complete);
  ViewDelta delta{.epoch = 3, .phase = view.phase};
  EXPECT_FALSE(apply_delta(view, delta).is_phase_complete);
}

}  // namespace
}  // namespace lifeline::detail
