#pragma once

#include <vector>

#include "model/model_objects.hpp"

namespace lifeline::detail::simulator {

/// Describes a search like benchmarks/rounds/round_search.cpp. Set-up phases and search phases alternate.
struct RoundSettings {
  std::uint64_t round_count = 0;
  /// Tasks minimize a hash with one record for each round, and the set-up code reads that.
  bool has_record = true;
  /// A task divides its descendants at a uniformly random index, instead of in halves.
  bool is_irregular = false;
  /// Of the first set-up phase, during which the initial nodes join.
  Duration warm_up_duration = 3s;

  /// Returns Workload::phase_task_counts for rounds of `task_count` tasks.
  [[nodiscard]] std::vector<std::uint64_t> list_task_counts(std::uint64_t task_count) const;
};

/// The tasks of that search on one node. A task is its index in the preorder of a binary tree.
class RoundSearch {
 public:
  RoundSearch(const RoundSettings& settings, const Workload& workload, ModelObjects& objects)
      : settings_(&settings), workload_(&workload), objects_(&objects) {}

  void begin_phase(const Phase& phase);

  [[nodiscard]] std::uint64_t get_first_task() const { return tasks_.begin; }
  [[nodiscard]] Duration get_task_duration() const;

  /// Whether the set-up code still waits for its read, which the first call starts.
  bool poll_set_up();

  /// Appends the children of `task` to `stack`. Returns whether the worker must publish a proposal.
  bool execute_task(std::uint32_t task, std::vector<std::uint32_t>& stack);

  Bytes take_deferred_updates() { return objects_->get_access().take_deferred_updates(); }

 private:
  [[nodiscard]] bool is_set_up() const { return phase_index_ % 2 == 0; }
  /// Returns the first task of the second subtree of `subtree.begin`.
  [[nodiscard]] std::uint64_t find_middle(TaskRange subtree) const;

  const RoundSettings* settings_;
  const Workload* workload_;
  ModelObjects* objects_;
  std::uint64_t phase_index_ = 0;
  TaskRange tasks_;
  CallPointer read_call_;
};

}  // namespace lifeline::detail::simulator
