#include "checkers/repetition_checker.hpp"

#include <ranges>

namespace lifeline::detail::simulator {
namespace {

/// The task of the update with `operand` adds to this accumulator, which therefore shows its commit.
GlobalRef<Accumulator<Maximum<std::int64_t>>> get_commit_marker(std::int64_t operand) {
  return {"committed_update", operand};
}

struct ReadContext {
  CallExecutor* executor;
  [[nodiscard]] CallExecutor& get_executor() const { return *executor; }
};

}  // namespace

void RepetitionChecker::watch_task_call(Call& call, Process& process) {
  const ViewPointer view = process.get_node().get_view();
  if (call.opcode != Opcode::update_min || !view) {
    return;
  }
  const Update update{.operand = decode<std::int64_t>(call.argument), .phase_index = view->phase.index};
  call.on_done = [state = state_, &process, update, on_done = std::move(call.on_done)](Call& completed) {
    if (completed.status == CallStatus::ok) {
      get_commit_marker(update.operand).add(process.get_objects(), update.operand);
      state->updates[remove_home(completed.key.address)].push_back(update);
    }
    on_done(completed);
  };
}

void RepetitionChecker::watch_client_call(Call& call) {
  if (call.opcode != Opcode::write) {
    return;
  }
  call.on_done = [weak_state = std::weak_ptr(state_), on_done = std::move(call.on_done),
                  earlier_count = std::ssize(state_->updates[call.key.address])](Call& completed) {
    if (const auto state = weak_state.lock(); state && completed.status == CallStatus::ok) {
      for (Update& update : state->updates.at(completed.key.address) | std::views::take(earlier_count)) {
        update.is_overwritten |= update.operand < decode<std::int64_t>(completed.argument) &&
                                 update.phase_index == state->cluster->get_latest_view().phase.index;
      }
    }
    on_done(completed);
  };
}

std::optional<std::int64_t> RepetitionChecker::find_uncommitted_operand(CallExecutor& reader) const {
  ReadContext context{&reader};
  for (const Update& update : state_->updates | std::views::values | std::views::join) {
    if (update.is_overwritten && !get_commit_marker(update.operand).read(context).value) {
      return update.operand;
    }
  }
  return std::nullopt;
}

}  // namespace lifeline::detail::simulator
