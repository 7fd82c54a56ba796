#include "model/model_objects.hpp"

#include "membership/messenger.hpp"

namespace lifeline::detail::simulator {

Bytes ModelObjects::run_tasks(TaskRange completed, Random& random, Time now) {
  if (completed.get_size() == 0) {
    return {};
  }
  ModelReferences::get_total(completed.begin).add(*this, TaskTotal{compute_task_sum(completed)});
  if (random.draw_boolean(0.1)) {
    propose_solution(now.count() / static_cast<std::int64_t>(random.draw_integer(1, 2)));
  }
  references_.used_bound.add(*this, get_cached_bound());
  return access_.take_deferred_updates();
}

bool is_deferred_batch(BytesView payload) {
  // The marker and the first update's length precede its type.
  const auto type =
      try_decode<TypeId>(payload.substr(std::min<std::size_t>(2, payload.size()), sizeof(TypeId)));
  return payload.starts_with('\0') && type && find_operation(*type, Opcode::combine) != nullptr;
}

}  // namespace lifeline::detail::simulator
