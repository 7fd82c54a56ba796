#include "recording_member.hpp"
#include "replication/channel_endpoint.hpp"
#include "replication/held_capture.hpp"

namespace lifeline::detail {
namespace {

constexpr ShardId own_shard{0};
constexpr ShardId peer_shard{1};

/// Sends each command to `peer_shard`.
class ForwardingMachine final : public ShardMachine {
 public:
  void apply_command(const SplicedBytes& command, ChannelWriter& channels) override {
    channels.send_payload(peer_shard, command);
  }
  void apply_delivery(ShardId /*source*/, BytesView /*payload*/, ChannelWriter& /*channels*/) override {}
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const override {
    return make_encoded_capture({});
  }
  [[nodiscard]] ShardSize get_size() const override { return {}; }
  [[nodiscard]] std::uint64_t get_content_bytes() const override { return 0; }
  void restore_piece(BytesView /*piece*/) override {}
};

/// Node 1 has just become the primary of `own_shard`, with backups 2 and 3. Node 4 has `peer_shard`.
class NewPrimary : public RecordingMember {
 protected:
  NewPrimary() {
    change_view([this](View& view) {
      view.shards = {config_, {.id = peer_shard, .term = 1, .replicas = {NodeId{4}}}};
      view.next_shard_id = ShardId{2};
    });
  }

  Replica& get_replica() { return replica_; }
  Primary& get_primary() { return primary_; }
  ChannelEndpoint& get_endpoint() { return endpoint_; }

  void change_followers(const std::vector<NodeId>& backups, std::vector<Learner> learners) {
    config_.replicas.resize(1);
    config_.replicas.insert(config_.replicas.end(), backups.begin(), backups.end());
    config_.learners = std::move(learners);
    primary_.apply_config(config_);
  }

  void start_serving() {
    primary_.on_sync_reply(NodeId{2}, {});
    primary_.on_sync_reply(NodeId{3}, {});
  }

  void poll_layer() {
    endpoint_.deliver_early_data();
    primary_.update_commit_index();
    PollBudget budget;
    primary_.poll(1, budget);
    endpoint_.poll();
  }

  void acknowledge_log(const std::vector<NodeId>& backups = {NodeId{2}, NodeId{3}}) {
    poll_layer();
    for (const NodeId backup : backups) {
      primary_.on_append_reply(backup, {.receipt = {.received = to_number(replica_.get_last_index())}});
    }
    poll_layer();
  }

  void receive_first_payload() {
    endpoint_.on_data(NodeId{4}, {.source = peer_shard, .target = own_shard, .payloads = {SharedBytes("x")}});
  }

  void delete_peer_shard() {
    change_view([](View& view) { view.shards.pop_back(); });
  }

 private:
  ShardConfig config_{.id = own_shard, .term = 2, .replicas = {NodeId{1}, NodeId{2}, NodeId{3}}};
  Replica replica_{std::make_unique<ForwardingMachine>()};
  Primary primary_{get_context(), get_messenger(), replica_, config_};
  ChannelEndpoint endpoint_{get_context(), get_messenger(), primary_};
};

TEST_F(NewPrimary, ServesOnlyAfterItHasAdoptedTheLongestLog) {
  get_primary().on_sync_reply(NodeId{2}, {.last_index = 1, .entries = {{}}});
  EXPECT_FALSE(get_primary().is_serving());
  get_primary().on_sync_reply(NodeId{3}, {.last_index = 3, .entries = {{}, {}, {}}});
  EXPECT_TRUE(get_primary().is_serving());
  EXPECT_EQ(get_replica().get_last_index(), 3);
}

// Node 3 replies as a backup. Two views then remove it, so that it deletes its replica, and make it a
// learner. Its reply arrives with those views, before the primary has begun a copy.
TEST_F(NewPrimary, R6LateSyncReplyOfADemotedBackupDoesNotReplaceItsCopy) {
  change_followers({NodeId{2}}, {});
  change_followers({NodeId{2}}, {{.node = NodeId{3}, .since = 4}});
  get_primary().on_sync_reply(NodeId{3}, {});
  get_primary().on_sync_reply(NodeId{2}, {});
  poll_layer();
  EXPECT_FALSE(take_messages<CopyPiece>(NodeId{3}).empty());
  std::vector<Promotion> promotions;
  get_primary().add_promotions(promotions);
  EXPECT_TRUE(promotions.empty());
}

TEST_F(NewPrimary, SendsAPayloadOnlyOnceEveryBackupHasItsEntry) {
  start_serving();
  get_primary().submit_command(Bytes("x"), Urgency::immediate);
  acknowledge_log({NodeId{2}});
  EXPECT_TRUE(take_messages<ChannelData>(NodeId{4}).empty());
  acknowledge_log({NodeId{3}});
  EXPECT_EQ(take_messages<ChannelData>(NodeId{4}).size(), 1U);
}

TEST_F(NewPrimary, AppendsADuplicatePayloadOnceAndAcknowledgesItAfterTheCommit) {
  start_serving();
  receive_first_payload();
  receive_first_payload();
  poll_layer();
  EXPECT_EQ(get_replica().get_last_index(), 1);
  EXPECT_TRUE(take_messages<ChannelReply>(NodeId{4}).empty());
  get_primary().release_entries();
  acknowledge_log();
  EXPECT_EQ(take_messages<ChannelReply>(NodeId{4}).at(0).receipt.received, 1U);
}

TEST_F(NewPrimary, R16DeletionOfAPeerErasesTheOutboxAndBothCountsInOneEntry) {
  start_serving();
  get_primary().submit_command(Bytes("x"), Urgency::immediate);
  receive_first_payload();
  acknowledge_log();
  delete_peer_shard();
  poll_layer();
  receive_first_payload();
  poll_layer();
  const ChannelState& channels = get_replica().get_channels();
  EXPECT_TRUE(channels.outboxes.empty() && channels.sent_counts.empty() && channels.received_counts.empty());
  EXPECT_EQ(get_replica().get_last_index(), 3);
}

TEST_F(NewPrimary, R16BufferedPayloadIsRefusedIfItsSourceIsDeletedBeforeItIsAppended) {
  receive_first_payload();
  delete_peer_shard();
  start_serving();
  poll_layer();
  EXPECT_EQ(get_replica().get_last_index(), 0);
}

}  // namespace
}  // namespace lifeline::detail
