#pragma once

#include <optional>

#include "balancer/progress_report.hpp"
#include "objects/gateway.hpp"
#include "replication/replication.hpp"
#include "topology/tree_wave.hpp"

namespace lifeline::detail {

/// Computes the incumbent and the proven bound of a running optimization (journal/proven-bound.md).
///
/// R242: one node runs two consecutive waves in one epoch. In the second, each task shard reports its result,
/// and the bound of its chunks and of all that its outboxes have held since the first. A chunk that moves
/// during the second wave is therefore seen. Only committed state is read, so no bound is ever taken back.
class BoundTracker {
 public:
  struct Query {
    bool is_second_wave;
    Epoch reported_epoch;       ///< That of the initiator's latest report.
    SharedBytes stored_result;  ///< See set_stored_result().
    std::uint64_t result_size;  ///< In the initiator's latest second wave.
  };

  struct Summary {
    std::uint64_t shard_count = 0;  ///< Omits a shard whose result may be in transit.
    std::uint64_t task_count = 0;
    BoundRank pending_bound = BoundRank::infeasible;
    std::vector<SharedBytes> results{};
  };

  static constexpr MessageType request_type = MessageType::bound_wave_request;
  static constexpr MessageType reply_type = MessageType::bound_wave_reply;

  /// Does nothing if `reporter` is null.
  BoundTracker(MemberContext& context, Messenger& messenger, Replication& replication,
               const ObjectGateway& gateway, std::shared_ptr<const ProgressReporter> reporter,
               std::function<std::optional<Phase>()> find_phase);

  void on_view(const TreePosition& position, bool is_initiator);
  void poll();

  /// Each node adds `result` to those of its shards in the initiator's further waves. It tells the reporter
  /// what the job directory has already, and what it lacks.
  void set_stored_result(SharedBytes result);

  /// The latest report that this node has made as the initiator.
  [[nodiscard]] const std::optional<ProgressReport>& get_report() const { return report_; }

  /// Whether the initiator has reported all that the latest snapshot holds, or is late with that. A run that
  /// suspends waits for this, so that its stored incumbent is that of its snapshot.
  bool poll_final_report();

  // The policy of the wave.
  std::optional<Summary> summarize_node(const Query& query);
  PendingValue<Summary> combine_summaries(std::vector<Summary> summaries);
  void on_wave_complete(const Query& query, const Summary& summary);

 private:
  std::unique_ptr<Summary> read_shards();
  void start_report(const Phase& phase, const Summary& summary);
  [[nodiscard]] Duration get_interval() const;

  MemberContext& context_;
  Replication& replication_;
  const ObjectGateway& gateway_;
  std::shared_ptr<const ProgressReporter> reporter_;
  std::function<std::optional<Phase>()> find_phase_;
  TreeWave<BoundTracker> wave_;
  Strand strand_;
  bool is_initiator_ = false;
  Time start_time_;
  Time last_wave_time_{};
  /// What this node has read for the second wave, and the log indices that must commit before it answers.
  std::unique_ptr<Summary> read_summary_;
  std::vector<std::pair<ShardId, LogIndex>> read_indices_;
  SharedBytes stored_result_;
  bool has_new_stored_result_ = false;  ///< Since the start of the latest wave.
  std::size_t result_size_ = 0;         ///< In the latest second wave.
  SnapshotId snapshot_ = 0;             ///< The latest that has started.
  Epoch snapshot_epoch_ = 0;
  Epoch reported_epoch_ = 0;
  Time final_report_start_time_ = never;
  std::uint64_t report_count_ = 0;
  std::optional<ProgressReport> report_;
};

}  // namespace lifeline::detail
