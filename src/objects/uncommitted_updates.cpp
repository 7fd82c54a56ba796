#include "objects/uncommitted_updates.hpp"

#include <algorithm>
#include <new>

#include "objects/provisional_update.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

/// Bounds the cost of each update of the object. It holds about 300 updates of an integer.
constexpr std::size_t max_listed_bytes = 4096;

bool is_user_opcode(Opcode opcode) {
  return opcode >= Opcode::first_user_opcode;
}

/// Two instances of one operation commute, or tasks could not use it. A task's opcode for a user's operation
/// is that of VerifiedOperation, which differs in the lowest bit.
bool is_same_operation(Opcode task_opcode, Opcode client_opcode) {
  return to_number(client_opcode) == (to_number(task_opcode) ^ (is_user_opcode(task_opcode) ? 1U : 0U));
}

/// Returns the state after `update`, or nothing if the user's code throws.
std::optional<Bytes> apply_update(TypeId type, const TaskUpdate& update, BytesView state) {
  const OperationFunction function = find_operation(resolve_layout_id(type), update.opcode);
  Bytes new_state;
  Bytes unused_result;
  try {
    const UserCodeScope scope;
    const bool is_update = function != nullptr && function(&state, update.operand, new_state, unused_result);
    return is_update ? std::move(new_state) : Bytes(state);
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    return std::nullopt;
  }
}

/// Returns the encoding of the first update in `updates` that `matches`, or empty bytes.
BytesView find_update(BytesView updates, const auto& matches) {
  for (Decoder decoder(updates); !decoder.get_remainder().empty();) {
    const BytesView remainder = decoder.get_remainder();
    if (matches(decoder.read<TaskUpdate>())) {
      return remainder.substr(0, remainder.size() - decoder.get_remainder().size());
    }
  }
  return {};
}

BytesView find_equal_update(BytesView updates, const TaskUpdate& update) {
  return find_update(updates, [&](const TaskUpdate& other) { return other == update; });
}

}  // namespace

std::optional<TaskUpdate> find_task_update(const Operation& operation) {
  if (is_user_opcode(operation.opcode)) {
    return TaskUpdate{operation.opcode, operation.argument};
  }
  if (operation.opcode == Opcode::provisional_update) {
    const auto update = decode<ProvisionalUpdate>(operation.argument);
    if (update.opcode == Opcode::update_min || update.opcode == Opcode::update_max) {
      return TaskUpdate{update.opcode, update.operand};
    }
  }
  return std::nullopt;
}

bool UncommittedUpdates::is_listed(const TaskUpdate& update) const {
  return !find_equal_update(listed_updates, update).empty();
}

bool UncommittedUpdates::add_update(TypeId type, const TaskUpdate& update) {
  if (listed_updates.size() < max_listed_bytes) {
    Encoder(listed_updates).write(update);
    return true;
  }
  auto summary = std::ranges::find(summaries, update.opcode, &Summary::opcode);
  if (summary == summaries.end()) {
    summary = summaries.insert(summary, Summary{.opcode = update.opcode});
  }
  if (!is_user_opcode(update.opcode)) {
    const BytesView previous = summary->update_count == 0 ? update.operand : summary->extreme_operand;
    summary->extreme_operand = apply_update(type, update, previous).value();
  }
  ++summary->update_count;
  return false;
}

void UncommittedUpdates::confirm_update(const UpdateConfirmation& confirmation) {
  if (confirmation.is_listed) {
    if (const BytesView entry = find_equal_update(listed_updates, confirmation.update); !entry.empty()) {
      listed_updates.erase(static_cast<std::size_t>(entry.data() - listed_updates.data()), entry.size());
    }
  } else if (const auto summary = std::ranges::find(summaries, confirmation.update.opcode, &Summary::opcode);
             summary != summaries.end() && --summary->update_count == 0) {
    summaries.erase(summary);
  }
}

bool UncommittedUpdates::may_undo_update(TypeId type, Opcode client_opcode, BytesView state) const {
  const auto changes_state = [&](const TaskUpdate& update) {
    return !is_same_operation(update.opcode, client_opcode) && apply_update(type, update, state) != state;
  };
  return !find_update(listed_updates, changes_state).empty() ||
         std::ranges::any_of(summaries, [&](const Summary& summary) {
           return is_user_opcode(summary.opcode) ? !is_same_operation(summary.opcode, client_opcode)
                                                 : changes_state({summary.opcode, summary.extreme_operand});
         });
}

}  // namespace lifeline::detail
