#pragma once

#include <vector>

#include "model/model_objects.hpp"
#include "model/simulated_workers.hpp"

namespace lifeline::detail::simulator {

/// Describes a search whose tasks wait for shared objects. Set-up phases and search phases alternate.
struct CallSettings {
  enum class Kind : std::uint8_t {
    table,         ///< Like tests/cluster/table_search.cpp: one round fills a table, and two read it.
    accumulators,  ///< Like benchmarks/elasticity/reference_traffic.cpp.
  };

  Kind kind = Kind::table;
  std::uint64_t key_count = 0;       ///< The entries of the table, or the accumulators.
  std::uint64_t keys_per_task = 64;  ///< Of the table.
  std::size_t value_size = 8;
  bool is_batched = true;  ///< A task starts all its reads of the table before it waits for one.
  bool is_skewed = false;  ///< The reads of the table follow Zipf's law, as the accumulators always do.

  /// Returns Workload::phase_task_counts. `task_count` applies only to accumulators.
  [[nodiscard]] std::vector<std::uint64_t> list_task_counts(std::uint64_t task_count) const;
};

/// The tasks of that search on one thread. A task makes some calls, and then takes a fixed time.
class CallSearch {
 public:
  CallSearch(const CallSettings& settings, const Workload& workload, std::shared_ptr<ObjectGateway> gateway)
      : settings_(&settings), workload_(&workload), objects_(std::move(gateway)) {}

  void begin_phase(const Phase& phase);

  [[nodiscard]] TaskRange get_tasks() const { return tasks_; }
  [[nodiscard]] bool is_set_up() const { return phase_index_ % 2 == 0; }

  /// The time of a task after its last call.
  [[nodiscard]] Duration get_task_duration() const;

  /// Starts the task with index `task` in get_tasks().
  void start_task(std::uint64_t task);

  /// Whether the task has a pending call. Checks the results of the others.
  bool poll_calls();

  /// Starts the next call of a task that waits for each. Returns false if it has no further one.
  bool start_next_call();

  [[nodiscard]] bool has_confirmations() { return objects_.get_access().has_confirmations(); }
  Bytes take_deferred_updates() { return objects_.get_access().take_deferred_updates(); }

 private:
  struct PendingCall {
    CallPointer call;
    std::optional<Bytes> expected_result;
  };

  [[nodiscard]] std::uint64_t draw_key(std::uint64_t seed, bool is_skewed) const;
  void start_entry_call(std::uint64_t index);
  void start_accumulator_read(std::uint64_t key);
  void start_accumulator_task(std::uint64_t task);

  const CallSettings* settings_;
  const Workload* workload_;
  ModelObjects objects_;
  std::uint64_t phase_index_ = 0;
  TaskRange tasks_;
  TaskRange unstarted_calls_;  ///< Indices among the calls of the phase.
  std::vector<PendingCall> pending_calls_;
};

}  // namespace lifeline::detail::simulator
