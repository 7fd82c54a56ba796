#pragma once

#include <deque>
#include <map>
#include <vector>

#include "checkers/history_checker.hpp"
#include "faults/fault_budget.hpp"
#include "model/model_client.hpp"

namespace lifeline::detail::simulator {

/// Makes clients and tasks operate on a few integers, and checks promise 3 on their history. When the job
/// finishes, checks that the accumulators hold every task once, and that no bound has outlived its witness.
class ObjectChecker final : public Observer {
 public:
  static constexpr std::uint32_t object_count = 8;

  ObjectChecker(Cluster& cluster, const FaultBudget& budget);

  /// Creates the integers, the odd ones with `home` if it is given, and starts operations about every
  /// `interval`.
  void start_traffic(Duration interval, NodeId home = NodeId::none);

  void on_view(const View& view) override;

  /// Throws CheckFailure.
  void check_history() const;

  [[nodiscard]] std::uint64_t get_reply_count() const { return reply_count_; }
  ModelClient& get_client() { return clients_.front(); }

  /// Returns a call of the integer with this index.
  [[nodiscard]] CallPointer make_integer_call(std::uint32_t index, Opcode opcode, Bytes argument = {}) const;

 private:
  void start_operations();
  CallPointer make_recorded_call(bool is_task);
  void check_final_objects(const View& view) const;
  void check_client_progress();

  Cluster* cluster_;
  const FaultBudget* budget_;
  std::deque<ModelClient> clients_;
  Duration interval_{};
  std::vector<HistoryEntry> history_;
  std::deque<std::pair<Time, CallPointer>> client_calls_;  ///< With their start times, oldest first.
  std::map<SnapshotId, Time> final_start_times_;
  Time final_write_time_{};  ///< The latest time at which a disk worked during a final snapshot.
  std::array<std::int64_t, object_count> last_values_{};
  std::uint64_t reply_count_ = 0;
};

}  // namespace lifeline::detail::simulator
