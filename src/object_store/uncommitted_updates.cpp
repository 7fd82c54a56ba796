#include "object_store/uncommitted_updates.hpp"

#include <algorithm>
#include <new>

#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// Bounds the cost of each update of the object. It holds about 180 updates of an integer.
constexpr std::size_t max_listed_bytes = 8192;

struct ListedUpdate {
  std::uint64_t update_hash = 0;  ///< Of the task and `update`.
  std::uint64_t publication_id = 0;
  Proposer proposer;
  TaskUpdate update;
};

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
  const RegisteredOperation* const operation = find_operation(type, update.opcode);
  Bytes new_state;
  Bytes unused_result;
  try {
    const bool is_update =
        operation != nullptr && operation->run_function(&state, update.operand, new_state, unused_result);
    return is_update ? std::move(new_state) : Bytes(state);
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    return std::nullopt;
  }
}

/// Calls `visit` with each ListedUpdate of `updates` and its encoding.
void visit_listed_updates(BytesView updates, const auto& visit) {
  for (Decoder decoder(updates); !decoder.get_remainder().empty();) {
    const BytesView remainder = decoder.get_remainder();
    const auto listed = decoder.read<ListedUpdate>();
    visit(listed, remainder.substr(0, remainder.size() - decoder.get_remainder().size()));
  }
}

void erase_first_update(Bytes& updates, const auto& matches) {
  BytesView entry;
  visit_listed_updates(updates, [&](const ListedUpdate& listed, BytesView encoding) {
    entry = entry.empty() && matches(listed) ? encoding : entry;
  });
  if (!entry.empty()) {
    updates.erase(static_cast<std::size_t>(entry.data() - updates.data()), entry.size());
  }
}

/// Searching the bytes is much faster than decoding them, and a false match costs only time.
bool may_contain_hash(BytesView updates, std::uint64_t hash) {
  return updates.find(encode(hash)) != BytesView::npos;
}

std::optional<EqualUpdates> find_equal_updates(BytesView updates, const ListedUpdate& update) {
  EqualUpdates equal{.update_hash = update.update_hash};
  if (may_contain_hash(updates, update.update_hash)) {
    visit_listed_updates(updates, [&](const ListedUpdate& listed, BytesView /*encoding*/) {
      if (listed.update_hash == update.update_hash && listed.proposer != update.proposer &&
          std::ranges::count(equal.proposers, listed.proposer) == 0) {
        equal.proposers.push_back(listed.proposer);
      }
    });
  }
  return equal.proposers.empty() ? std::nullopt : std::optional(std::move(equal));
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

UnconfirmedResult UncommittedUpdates::add_update(TypeId type, const TaskUpdate& update,
                                                 const UpdateOrigin& origin, const Proposer& proposer) {
  const ListedUpdate listed{.update_hash = hash_pair(hash_pair(origin.task_hash, to_number(update.opcode)),
                                                     hash_bytes(update.operand)),
                            .publication_id = origin.publication_id,
                            .proposer = proposer,
                            .update = update};
  UnconfirmedResult result{.is_listed = listed_updates.size() < max_listed_bytes,
                           .equal_updates = find_equal_updates(listed_updates, listed)};
  if (result.is_listed) {
    Encoder(listed_updates).write(listed);
    return result;
  }
  auto summary = std::ranges::find(summaries, update.opcode, &Summary::opcode);
  if (summary == summaries.end()) {
    summary = summaries.insert(summary, Summary{.opcode = update.opcode});
  }
  if (!is_user_opcode(update.opcode)) {
    const BytesView previous = summary->update_count == 0 ? update.operand : summary->extreme_operand;
    summary->extreme_operand = apply_update(type, update, previous).value_or(Bytes(previous));
  }
  ++summary->update_count;
  return result;
}

void UncommittedUpdates::confirm_updates(const UpdateConfirmation& confirmation) {
  if (confirmation.unlisted_count == 0) {
    erase_first_update(listed_updates, [&](const ListedUpdate& listed) {
      return listed.publication_id == confirmation.publication_id &&
             listed.update.opcode == confirmation.opcode;
    });
  }
  // Several rolled-back tasks may be equal, so each repetition confirms only one.
  for (const EqualUpdates& repeated : confirmation.repeated_updates) {
    erase_first_update(listed_updates, [&](const ListedUpdate& listed) {
      return listed.update_hash == repeated.update_hash &&
             std::ranges::count(repeated.proposers, listed.proposer) > 0;
    });
  }
  for (Summary& summary : summaries) {
    summary.update_count -= summary.opcode == confirmation.opcode ? confirmation.unlisted_count : 0;
  }
  std::erase_if(summaries, [](const Summary& summary) { return summary.update_count == 0; });
}

bool UncommittedUpdates::may_undo_update(TypeId type, Opcode client_opcode, BytesView state) const {
  const auto changes_state = [&](const TaskUpdate& update) {
    return !is_same_operation(update.opcode, client_opcode) && apply_update(type, update, state) != state;
  };
  bool has_conflict = false;
  visit_listed_updates(listed_updates, [&](const ListedUpdate& listed, BytesView /*encoding*/) {
    has_conflict = has_conflict || changes_state(listed.update);
  });
  return has_conflict || std::ranges::any_of(summaries, [&](const Summary& summary) {
           return is_user_opcode(summary.opcode) ? !is_same_operation(summary.opcode, client_opcode)
                                                 : changes_state({summary.opcode, summary.extreme_operand});
         });
}

}  // namespace lifeline::detail
