#pragma once

#include <memory>
#include <vector>

#include "membership/member_context.hpp"
#include "membership/messages.hpp"
#include "replication/poll_budget.hpp"
#include "replication/replica.hpp"
#include "snapshots/storage_client.hpp"

namespace lifeline::detail {

/// Reads the unloaded shards that the view assigns to this node, one at a time.
///
/// R22: a loaded shard is in the process's ReplicaStore before it is reported. The view that makes this node
/// its replica may be followed by one that fences the node, and R12 then relies on that replica.
class ShardLoader {
 public:
  ShardLoader(MemberContext& context, ReplicaStore& replicas, MachineFactory make_machine,
              StorageClient& storage)
      : context_(context), replicas_(replicas), make_machine_(std::move(make_machine)), storage_(storage) {}

  void on_view();

  /// Adds the loaded shards to `report`, or asks for the end of the run if a shard cannot be loaded.
  void poll(Report& report);

  /// Estimates the memory of the shard that is being loaded.
  [[nodiscard]] std::uint64_t count_loading_bytes() const {
    return partial_replica_ ? partial_replica_->get_memory_bytes() : 0;
  }

 private:
  void begin_next_load();
  void continue_load();
  [[nodiscard]] bool is_replay_pending(std::size_t min_byte_count) const;
  void finish_load();
  void report_replays();
  void fail_load(RunState state, std::string_view cause);

  MemberContext& context_;
  ReplicaStore& replicas_;
  MachineFactory make_machine_;
  StorageClient& storage_;
  std::vector<ShardId> assigned_shards_;  ///< Task shards first.
  ShardId loading_shard_ = ShardId::none;
  std::unique_ptr<Replica> partial_replica_;            ///< Of `loading_shard_`. Null between loads.
  bool has_read_shard_ = false;                         ///< Only the replay on the executor remains.
  std::shared_ptr<std::uint64_t> mismatch_count_;       ///< See ShardMachine::replay_records.
  std::shared_ptr<const ReplayCounts> journal_counts_;  ///< Null unless the shard has client journals.
  ReplayCounts unreported_counts_;
  PollBudget budget_;
  std::optional<EndRequest> end_request_;
};

}  // namespace lifeline::detail
