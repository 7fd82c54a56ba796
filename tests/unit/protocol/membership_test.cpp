#include "membership/consensus.hpp"
#include "membership/joiner.hpp"
#include "recording_member.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

SharedBytes make_value(const char* text) {
  return SharedBytes(Bytes(text));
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
                       [this](const SharedBytes& delta) { decided_value_ = delta; }};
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

TEST(ViewDelta, NeverHoldsALargeRoundOrResult) {
  const SharedBytes value(Bytes(max_inline_value_size + 1, ' '));
  EXPECT_THROW(apply_delta(View{}, {.epoch = 1, .phase = PhaseDescriptor{.input = {.inline_bytes = value}}}),
               InvariantViolation);
  EXPECT_THROW(
      apply_delta(View{}, {.epoch = 1, .outcome = RunOutcome{.state = RunState::finished, .text = value}}),
      InvariantViolation);
}

constexpr ValueId problem_id{.hash = 1, .size = 5000};
constexpr ValueId output_id{.hash = 2, .size = 5000};

TEST(JoinValues, AreTheProblemAndTheFirstSharedInput) {
  const JobDefinition job{.problem_id = problem_id};
  View view{.phase = {.index = 3, .input = {.id = output_id}}};
  EXPECT_EQ(list_join_values(job, view, {}), (std::set{problem_id, output_id}));
  EXPECT_EQ(list_join_values(job, view, {.first_phase_index = 3}), (std::set{problem_id, output_id}));
  EXPECT_EQ(list_join_values(job, view, {.first_phase_index = 1}), std::set{problem_id});
  view.phase.is_input_shared = false;
  EXPECT_EQ(list_join_values(job, view, {}), std::set{problem_id});
}

TEST(JoinValues, AreOnlyTheResultForAPrivateDirectoryOnceTheRunHasEnded) {
  const JobDefinition job{.problem_id = problem_id};
  const View view{.outcome = {.state = RunState::finished, .result_id = output_id}};
  EXPECT_TRUE(list_join_values(job, view, {}).empty());
  EXPECT_EQ(list_join_values(job, view, {.process = {.has_shared_directory = false}}), std::set{output_id});
}

class JoinerTest : public RecordingMember {
 protected:
  template <typename Message>
  void answer_joiner(const Message& message) {
    joiner_.on_message("contact", encode(MessageHeader{.type = Message::type}, message));
  }

  Joiner& get_joiner() { return joiner_; }

 private:
  Joiner joiner_{get_context().get_environment(), {}, RunId::none, NodeId::none, 1, {}};
};

TEST_F(JoinerTest, AsksAgainAsSoonAsItHoldsTheValues) {
  answer_joiner(JoinValues{.phase_index = 3, .values = {problem_id, output_id}});
  get_joiner().set_held_values({problem_id});
  EXPECT_TRUE(take_messages<JoinRequest>(NodeId::none).empty());
  get_joiner().set_held_values({problem_id, output_id});
  EXPECT_EQ(take_messages<JoinRequest>(NodeId::none).at(0).first_phase_index, 3);
}

TEST_F(JoinerTest, IgnoresAnAcceptanceUntilItHoldsTheProblem) {
  const JoinAcceptance acceptance{.job = {.problem_id = problem_id}, .view = get_context().get_view()};
  answer_joiner(acceptance);
  EXPECT_FALSE(get_joiner().take_join_acceptance());
  get_joiner().set_held_values({problem_id});
  answer_joiner(acceptance);
  EXPECT_TRUE(get_joiner().take_join_acceptance());
}

}  // namespace
}  // namespace lifeline::detail
