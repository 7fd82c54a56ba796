#pragma once

#include <array>
#include <functional>
#include <memory>

#include "core/random.hpp"
#include "lifeline/global_ref.hpp"
#include "model/workload.hpp"
#include "object_access/worker_access.hpp"
#include "objects/gateway.hpp"

namespace lifeline::detail::simulator {

struct TaskTotal {
  TaskSum sum;
  void combine(const TaskTotal& other) { sum += other.sum; }
};

using ModelRecord = MaximumRecord<std::int64_t, std::int64_t>;

/// A branch-and-bound whose tasks keep the witness in their own results, with one record for each rule.
struct ModelOptimization {
  GlobalRef<MaximumRecord<std::int64_t>> bound;
  GlobalRef<Accumulator<Maximum<std::int64_t>>> best_result;  ///< Commits with the task, as a result does.
  /// Tasks also prune values that exceed the bound by this much (R28). With 0, some tasks also find a
  /// solution of a later task, which a repeated execution does not find again (R27).
  std::int64_t tolerance = 0;
};

/// Some tasks of the model search are solutions. Returns the best value in `range`, if it holds one. Values
/// differ by more than any tolerance.
std::optional<std::int64_t> find_best_solution(TaskRange range, const Workload& workload);

/// The objects of the model search.
struct ModelReferences {
  static constexpr std::uint32_t total_count = 4;

  /// Together these hold the sum of all tasks.
  static GlobalRef<Accumulator<TaskTotal>> get_total(std::uint64_t index) {
    return {"total", index % total_count};
  }

  GlobalRef<ModelRecord> incumbent{"incumbent"};
  /// The best bound that a committed task has used. `incumbent` must end up at least as good (R11).
  GlobalRef<Accumulator<Maximum<std::int64_t>>> used_bound{"used_bound"};
  std::array<ModelOptimization, 2> optimizations{ModelOptimization{{"bound", 0}, {"best_result", 0}, 0},
                                                 ModelOptimization{{"bound", 1}, {"best_result", 1}, 1}};
};

/// What the model tasks of one process do with global references, through the production worker interface.
class ModelObjects {
 public:
  explicit ModelObjects(std::function<void()> wake_node)
      : ModelObjects(std::make_shared<ObjectGateway>(std::move(wake_node))) {}
  explicit ModelObjects(std::shared_ptr<ObjectGateway> gateway)
      : gateway_(std::move(gateway)), access_(gateway_) {}

  /// Runs the tasks of `completed`, and returns their deferred updates. Some find a solution that no other
  /// execution finds again.
  Bytes run_tasks(TaskRange completed, const Workload& workload, Random& random, Time now);

  /// Runs the task of a solution, unless the cached bound prunes it. Returns whether it has run.
  bool visit_solution(const ModelOptimization& optimization, std::int64_t value);

  void propose_solution(std::int64_t value) { references_.incumbent.propose(*this, value, -value); }
  std::int64_t get_cached_bound() { return references_.incumbent.get_cached_bound(*this); }

  [[nodiscard]] const std::shared_ptr<ObjectGateway>& get_gateway() const { return gateway_; }
  WorkerAccess& get_access() { return access_; }

  /// Makes this a task's context.
  [[nodiscard]] WorkerService* get_service() const { return &access_; }
  static void exclude_inspection() {}

 private:
  std::shared_ptr<ObjectGateway> gateway_;
  mutable WorkerAccess access_;
  ModelReferences references_;
};

/// Whether a payload of a task shard's channel holds deferred updates rather than chunks.
bool is_deferred_batch(BytesView payload);

}  // namespace lifeline::detail::simulator
