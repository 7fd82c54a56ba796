#pragma once

#include <map>
#include <optional>
#include <set>

#include "membership/coordinator.hpp"
#include "tasks/task_service.hpp"
#include "topology/tree_wave.hpp"

namespace lifeline::detail {

/// Finds the retiring shards that are empty for good, and asks the coordinator to delete them (R15).
///
/// One wave must find that no task shard has a payload for the shard, and a later wave that the shard is
/// empty. Nobody starts a transfer to a retiring shard, so both facts stay true in all later epochs, and a
/// wave outlives views. It waits for no drain, so that one large shard does not delay the deletion of the
/// others.
class ShardDeleter {
 public:
  struct Query {
    std::set<ShardId> unreferenced_shards;  ///< An earlier wave has found no payload for them.
  };
  struct Summary {
    std::set<ShardId> visited_shards;
    std::set<ShardId> referenced_shards;          ///< Only retiring ones.
    std::map<ShardId, ShardTotals> empty_shards;  ///< Only those of the query.
  };
  static constexpr MessageType request_type = MessageType::deletion_wave_request;
  static constexpr MessageType reply_type = MessageType::deletion_wave_reply;

  ShardDeleter(MemberContext& context, Messenger& messenger, Coordinator& coordinator,
               const Replication& replication, const TaskService& tasks)
      : context_(context),
        coordinator_(coordinator),
        replication_(replication),
        tasks_(tasks),
        wave_(context, messenger, *this) {}

  void on_view(const TreePosition& position);
  void poll();

  // The policy of the wave.
  [[nodiscard]] std::optional<Summary> summarize_node(const Query& query) const;
  [[nodiscard]] static Summary combine_summaries(std::vector<Summary> summaries);
  void on_wave_complete(const Query& query, const Summary& summary);

 private:
  MemberContext& context_;
  Coordinator& coordinator_;
  const Replication& replication_;
  const TaskService& tasks_;
  TreeWave<ShardDeleter> wave_;
  std::set<ShardId> unreferenced_shards_;
  ViewPointer start_view_;  ///< Of this node's latest wave.
  bool needs_wave_ = true;  ///< The view may have a retiring shard whose deletion is not requested.
  Time next_wave_time_{};
};

}  // namespace lifeline::detail
