#include "objects/proposal_filter.hpp"

#include <algorithm>
#include <bit>

#include "lifeline/detail/state_traits.hpp"

namespace lifeline::detail {
namespace {

constexpr int round_trips_per_level = 16;
/// A node with more held calls or marked records uses many records, whose homes share the load.
constexpr std::size_t max_tracked_count = 256;
/// A RecordOrder reads no more of a record, so a pending value is announced without its witness.
constexpr std::size_t value_prefix_size = 16;

/// Returns the record that `operation` combines into its object, or nothing if it is no such update.
std::optional<BytesView> find_proposed_record(const Operation& operation) {
  const ProvisionalUpdate update =
      operation.opcode == Opcode::provisional_update
          ? decode<ProvisionalUpdate>(operation.argument)
          : ProvisionalUpdate{.opcode = operation.opcode, .operand = operation.argument};
  return update.opcode == Opcode::combine && is_record_type(operation.type) ? std::optional(update.operand)
                                                                            : std::nullopt;
}

/// Whether `call` is from `get_cached_bound` or `propose`, whose tasks wait for no result.
bool is_background_call(const CallPointer& call) {
  return call->set_up_step == 0 && !call->on_provisional &&
         (call->opcode == Opcode::watch || find_proposed_record(make_operation(*call)));
}

bool is_better_record(TypeId type, BytesView candidate, BytesView reference) {
  return !candidate.empty() &&
         (reference.empty() || find_record_order(type)->is_improved_by(reference, candidate));
}

}  // namespace

void ProposalFilter::begin_phase(Duration round_trip) {
  const std::vector<NodeId>& slots = context_.get_view().slots;
  const auto slot_index =
      static_cast<std::size_t>(std::ranges::find(slots, context_.get_self()) - slots.begin());
  const Duration duration = static_cast<int>(std::bit_width(slot_index)) * round_trips_per_level * round_trip;
  is_enabled_ = context_.uses_group_commit();
  hold_deadline_ =
      is_enabled_ ? context_.get_time() + std::min(duration, context_.get_settings().lease / 8) : Time{};
  marked_records_.clear();
}

std::vector<CallPointer> ProposalFilter::filter_calls(std::vector<CallPointer> calls) {
  if (!is_enabled_ && held_calls_.empty()) {
    return calls;
  }
  calls.insert(calls.begin(), held_calls_.begin(), held_calls_.end());
  held_calls_.clear();
  // Background calls commute, but any other call must follow the earlier proposals of its task.
  const bool may_hold = calls.size() <= max_tracked_count && std::ranges::all_of(calls, is_background_call);
  std::erase_if(calls, [&](const CallPointer& call) {
    const Operation operation = make_operation(*call);
    if (is_background_call(call) && is_redundant(operation)) {
      complete_call(*call, CallStatus::ok);
      return true;
    }
    // A superseded proposal becomes redundant once the better one is at the home.
    if (may_hold &&
        !context_.is_due(hold_deadline_ +
                         (is_superseded(operation) ? context_.get_settings().lease : Duration{}))) {
      held_calls_.push_back(call);
      return true;
    }
    if (is_enabled_ && call->opcode == Opcode::provisional_update && is_record_type(call->type)) {
      marked_records_.insert(remove_home(call->key.address));
      is_enabled_ = marked_records_.size() <= max_tracked_count;
    }
    return false;
  });
  return calls;
}

void ProposalFilter::announce_pending_updates(std::uint64_t phase_index, BytesView batch) {
  visit_operations(batch, [&](const Operation& update) {
    if (const std::optional<BytesView> record = find_proposed_record(update);
        record && !is_redundant(update)) {
      bounds_.merge_updates(phase_index, {{.address = make_pending_address(update.key.address),
                                           .type = update.type,
                                           .record = Bytes(record->substr(0, value_prefix_size))}});
    }
  });
}

Bytes ProposalFilter::select_necessary_updates(BytesView batch) const {
  Bytes selected;
  visit_operations(batch, [&](const Operation& update) {
    if (is_necessary(update)) {
      append_operation(selected, update, update.argument);
    } else {
      context_.trace_branch("record_update_dropped");
    }
  });
  return selected;
}

// R109: the home may have marked this node's value as provisional, and then needs its confirmation.
bool ProposalFilter::is_necessary(const Operation& update) const {
  if (!is_enabled_ || marked_records_.contains(remove_home(update.key.address))) {
    return true;
  }
  return update.type == operation_batch_type ? !select_necessary_updates(update.argument).empty()
                                             : !is_redundant(update) && !is_superseded(update);
}

bool ProposalFilter::is_redundant(const Operation& operation) const {
  const std::optional<BytesView> stored_record =
      bounds_.find_committed_record(remove_home(operation.key.address), operation.type);
  if (!stored_record || operation.opcode == Opcode::watch) {
    return stored_record.has_value();
  }
  const std::optional<BytesView> record = find_proposed_record(operation);
  return record && !stored_record->empty() && !is_better_record(operation.type, *record, *stored_record);
}

// R109: two nodes with equal values would each rely on the other.
bool ProposalFilter::is_superseded(const Operation& operation) const {
  const std::optional<BytesView> pending_record =
      bounds_.find_committed_record(make_pending_address(operation.key.address), operation.type);
  const std::optional<BytesView> record = find_proposed_record(operation);
  return pending_record && record && is_better_record(operation.type, *pending_record, *record);
}

}  // namespace lifeline::detail
