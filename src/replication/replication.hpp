#pragma once

#include <map>
#include <vector>

#include "membership/failure_detector.hpp"
#include "replication/channel_endpoint.hpp"
#include "replication/follower.hpp"
#include "replication/primary.hpp"

namespace lifeline::detail {

/// The replication layer of one member: it takes the role that the view assigns for each shard.
class Replication {
 public:
  Replication(MemberContext& context, Messenger& messenger, FailureDetector& detector, ReplicaStore& replicas,
              MachineFactory make_machine);

  void on_view();

  /// `handler` runs when a primary has adopted the longest log from its backups, before it appends an entry.
  void set_serving_handler(std::function<void(Primary&)> handler) { on_serving_ = std::move(handler); }

  /// Advances the commit indexes. Call it before the higher layers poll.
  void process_commits();

  /// Sends what is due. Call it after the higher layers poll, so that their entries share one batch.
  void poll();

  [[nodiscard]] std::vector<Promotion> get_promotions() const;
  /// The pending shards of which this node is primary.
  [[nodiscard]] const std::vector<ShardId>& get_pending_shards() const { return pending_shards_; }
  /// The shards that wait for the view with their child.
  [[nodiscard]] const std::vector<SealedShard>& get_sealed_shards() const { return sealed_shards_; }
  [[nodiscard]] std::uint64_t count_copy_bytes() const { return followers_.count_copy_bytes(); }

  [[nodiscard]] const ReplicaStore& get_replicas() const { return replicas_; }

  /// Returns null unless this node is the primary of `shard` and is serving. Valid until the next view.
  [[nodiscard]] Primary* find_serving_primary(ShardId shard);

  /// The shards of `kind` of which this node is primary, serving or not. Valid until the next view.
  [[nodiscard]] const std::vector<Primary*>& get_primaries(ShardKind kind) const {
    return primaries_by_kind_.at(to_number(kind));
  }

 private:
  struct HostedShard {
    HostedShard(Replication& layer, const ShardConfig& config);

    Primary primary;
    ChannelEndpoint channels;
    std::size_t staying_replica_count = 0;
    std::uint32_t max_copy_count = 0;
    bool shares_node_with_priority_copy = false;
  };

  void admit_copies();
  void update_throttles();
  void continue_split(Primary& primary);
  Primary* find_primary(ShardTerm target);
  void on_sync_reply(const Sender& sender, SyncReply reply);
  void on_append_reply(const Sender& sender, const AppendReply& reply);
  void on_copy_reply(const Sender& sender, const CopyReply& reply);
  void on_channel_data(const Sender& sender, ChannelData data);
  void on_channel_reply(const Sender& sender, const ChannelReply& reply);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  ReplicaStore& replicas_;
  MachineFactory make_machine_;
  FollowerService followers_;
  PollBudget copy_budget_;
  std::vector<ShardId> pending_shards_;
  std::vector<SealedShard> sealed_shards_;
  std::function<void(Primary&)> on_serving_;
  std::map<ShardId, HostedShard> hosted_shards_;
  std::array<std::vector<Primary*>, all_shard_kinds.size()> primaries_by_kind_;
};

}  // namespace lifeline::detail
