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

  /// The latest report that this node has made as the initiator.
  [[nodiscard]] const std::optional<ProgressReport>& get_report() const { return report_; }

  // The policy of the wave.
  std::optional<Summary> summarize_node(const Query& query);
  PendingValue<Summary> combine_summaries(std::vector<Summary> summaries);
  void on_wave_complete(const Query& query, const Summary& summary);

 private:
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
  std::size_t result_size_ = 0;  ///< In the latest second wave.
  std::uint64_t report_count_ = 0;
  std::optional<ProgressReport> report_;
};

}  // namespace lifeline::detail
