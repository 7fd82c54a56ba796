#include "model/model_objects.hpp"

#include "membership/messenger.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail::simulator {

std::optional<std::int64_t> find_best_solution(TaskRange range, const Workload& workload) {
  constexpr std::uint64_t solution_count = 64;
  const std::uint64_t stride = (workload.get_all_tasks().end / solution_count) + 1;
  std::optional<std::int64_t> best_value;
  for (std::uint64_t index = (range.begin + stride - 1) / stride; index * stride < range.end; ++index) {
    best_value =
        std::max(best_value, std::optional(static_cast<std::int64_t>(4 * (hash_pair(index, stride) % 1000))));
  }
  return best_value;
}

bool ModelObjects::visit_solution(const ModelOptimization& optimization, std::int64_t value) {
  if (value - optimization.tolerance <= optimization.bound.get_cached_bound(*this)) {
    return false;
  }
  optimization.bound.propose(*this, value);
  optimization.best_result.add(*this, value);
  return true;
}

Bytes ModelObjects::run_tasks(TaskRange completed, const Workload& workload, Random& random, Time now) {
  if (completed.get_size() == 0) {
    return {};
  }
  ModelReferences::get_total(completed.begin).add(*this, TaskTotal{compute_task_sum(completed)});
  if (random.draw_boolean(0.1)) {
    propose_solution(now.count() / static_cast<std::int64_t>(random.draw_integer(1, 2)));
  }
  for (const ModelOptimization& optimization : references_.optimizations) {
    const bool looks_ahead = optimization.tolerance == 0 && random.draw_boolean(0.01);
    const TaskRange range{completed.begin, looks_ahead ? workload.get_all_tasks().end : completed.end};
    if (const std::optional<std::int64_t> value = find_best_solution(range, workload)) {
      visit_solution(optimization, *value);
    }
  }
  references_.used_bound.add(*this, get_cached_bound());
  return access_.take_deferred_updates();
}

bool is_deferred_batch(BytesView payload) {
  // The marker and the first update's length precede its type.
  const auto type =
      try_decode<TypeId>(payload.substr(std::min<std::size_t>(2, payload.size()), sizeof(TypeId)));
  return !payload.empty() && payload.front() % 2 == 0 && type &&
         (*type == operation_batch_type || find_operation(*type, Opcode::combine) != nullptr);
}

}  // namespace lifeline::detail::simulator
