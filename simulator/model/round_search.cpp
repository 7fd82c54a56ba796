#include "model/round_search.hpp"

#include <numeric>

#include "wire/hash.hpp"

namespace lifeline::detail::simulator {
namespace {

class RoundRecord : public GlobalRef<ModelRecord> {
 public:
  explicit RoundRecord(std::uint64_t round_index) : GlobalRef("best", round_index) {}

  [[nodiscard]] CallPointer make_read_call() const {
    CallPointer call = make_call({.address = get_address()}, get_type_id(), Opcode::read, {});
    call->is_read_only = true;
    return call;
  }
};

}  // namespace

std::vector<std::uint64_t> RoundSettings::list_task_counts(std::uint64_t task_count) const {
  std::vector<std::uint64_t> task_counts{1};
  for (std::uint64_t index = 0; index < round_count; ++index) {
    task_counts.insert(task_counts.end(), {task_count, 1});
  }
  return task_counts;
}

void RoundSearch::begin_phase(const Phase& phase) {
  phase_index_ = phase.index;
  tasks_ = workload_->get_phase_range(phase.index);
  read_call_.reset();
  objects_->get_access().begin_phase(phase);
}

Duration RoundSearch::get_task_duration() const {
  return phase_index_ == 0 ? settings_->warm_up_duration : workload_->task_duration;
}

bool RoundSearch::poll_set_up() {
  if (!is_set_up() || phase_index_ == 0 || !settings_->has_record) {
    return false;
  }
  if (!read_call_) {
    read_call_ = RoundRecord(phase_index_ - 1).make_read_call();
    objects_->get_access().start_call(read_call_, true);
  }
  return read_call_->is_done == 0;
}

std::uint64_t RoundSearch::find_middle(TaskRange subtree) const {
  return settings_->is_irregular
             ? subtree.begin + 1 + (hash_pair(tasks_.begin + subtree.begin, 1) % subtree.get_size())
             : std::midpoint(subtree.begin + 1, subtree.end);
}

bool RoundSearch::execute_task(std::uint32_t task, std::vector<std::uint32_t>& stack) {
  TaskRange subtree{0, tasks_.get_size()};
  while (subtree.begin != task) {
    const std::uint64_t middle = find_middle(subtree);
    subtree = task < middle ? TaskRange{subtree.begin + 1, middle} : TaskRange{middle, subtree.end};
  }
  const std::uint64_t middle = find_middle(subtree);
  for (const TaskRange child : {TaskRange{subtree.begin + 1, middle}, TaskRange{middle, subtree.end}}) {
    if (child.get_size() > 0) {
      stack.push_back(static_cast<std::uint32_t>(child.begin));
    }
  }
  if (is_set_up() || !settings_->has_record) {
    return false;
  }
  const RoundRecord record(phase_index_);
  const auto value = static_cast<std::int64_t>(hash_pair(tasks_.begin + task, 2) >> 1U);
  if (value <= record.get_cached_bound(*objects_)) {
    return false;
  }
  record.propose(*objects_, value, task);
  return true;
}

}  // namespace lifeline::detail::simulator
