#pragma once

#include <optional>
#include <set>

#include "replication/replication.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail {

/// R7: a task shard without an owner has no workers, so its primary passes its chunks and its partial result
/// on to the shards of working members.
///
/// A result travels in fragments. It stays in its shard until the entry that sends the last one, and the
/// target merges it only then. So an attempt can be abandoned at any fragment, and repeated from the first.
class ShardDrainer {
 public:
  ShardDrainer(MemberContext& context, Replication& replication)
      : context_(context), replication_(replication) {}

  /// `own_shard` is the preferred target. It is null unless this node's workers run.
  void poll(const Primary* own_shard);

  /// R18: whether the result of `primary` may start to move in this epoch, so that the shard is not idle.
  [[nodiscard]] bool must_move_result(const Primary& primary) const;

  /// Returns `own_shard`, or else the shard of a random working member. Requires that there is one.
  ShardId choose_target(const Primary* own_shard);

 private:
  /// R31: a leaver that is still a primary keeps the contents, which would otherwise collect on the nodes
  /// whose notice comes last. It sends one chunk of each shard, so that the staying nodes have work.
  /// A drain that precedes the notice continues, or each leaver in turn could delay the shard's retirement.
  [[nodiscard]] bool keeps_contents(const Primary& primary) const;
  [[nodiscard]] bool is_leaving() const;

  /// A node moves one result at a time, which bounds the memory for encodings and fragments.
  struct ResultMove {
    ShardTerm source;
    std::uint64_t revision = 0;  ///< Of the source's result.
    ShardId target = ShardId::none;
    std::uint64_t sent_fragment_count = 0;
  };

  void send_chunks(Primary& source, ShardId target);
  [[nodiscard]] bool is_valid(const ResultMove& move) const;
  /// Returns whether it has sent the last fragment.
  bool send_fragments(ResultMove& move);

  MemberContext& context_;
  Replication& replication_;
  std::set<ShardId> inherited_shards_;  ///< The retiring ones whose primary this node was before its notice.
  std::set<ShardId> partly_drained_shards_;  ///< Those of which this node has sent a chunk as a leaver.
  std::optional<ResultMove> move_;
};

}  // namespace lifeline::detail
