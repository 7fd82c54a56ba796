#include "objects/gateway.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

std::uint64_t get_bound_bits(TypeId type, BytesView record) {
  Bytes unused_state;
  Bytes value;
  if (const OperationFunction get_bound = find_operation(type, Opcode::get_bound)) {
    get_bound(&record, {}, unused_state, value);
  }
  value.resize(sizeof(std::uint64_t));
  return decode<std::uint64_t>(value);
}

}  // namespace

std::uint64_t ObjectGateway::get_generation(std::uint64_t phase_index) const {
  const std::scoped_lock lock(mutex_);
  return phase_index == phase_index_ ? generation_ : 0;
}

void ObjectGateway::submit_call(std::uint64_t generation, const CallPointer& call) {
  std::unique_lock lock(mutex_);
  if (generation != generation_) {
    return complete_call(*call, CallStatus::cancelled);
  }
  calls_.push_back(call);
  const bool is_first = !has_calls_.exchange(true);
  lock.unlock();
  if (is_first && wake_service_) {
    wake_service_();
  }
}

std::pair<std::shared_ptr<ObjectGateway::Bound>, bool> ObjectGateway::merge_locked(
    const BoundUpdate& update) {
  std::shared_ptr<Bound>& bound = bounds_[remove_home(update.address)];
  if (!bound) {
    bound = std::make_shared<Bound>();
    bound->type = update.type;
    bound->record = update.record;
  } else if (bound->type != update.type) {
    return {nullptr, false};
  } else if (Bytes record = combine_states(update.type, bound->record, update.record);
             record != bound->record) {
    bound->record = std::move(record);
  } else {
    return {bound, false};
  }
  bound->cell.store(get_bound_bits(bound->type, bound->record), std::memory_order_relaxed);
  return {bound, true};
}

std::shared_ptr<const ObjectGateway::Bound> ObjectGateway::watch_bound(std::uint64_t generation,
                                                                       const BoundUpdate& empty_record) {
  std::unique_lock lock(mutex_);
  if (generation != generation_) {
    throw_object_error(CallStatus::cancelled);
  }
  const auto [bound, is_new] = merge_locked(empty_record);
  if (!bound) {
    throw_object_error(CallStatus::type_mismatch);
  }
  lock.unlock();
  // A bound that has arrived along a lifeline is watched already.
  if (is_new) {
    submit_call(generation, make_call({.address = empty_record.address}, empty_record.type, Opcode::watch,
                                      empty_record.record));
  }
  return bound;
}

Bytes ObjectGateway::get_record(const Bound& bound) const {
  const std::scoped_lock lock(mutex_);
  return bound.record;
}

CallPointer ObjectGateway::propose_record(std::uint64_t generation, const BoundUpdate& proposal) {
  CallPointer call =
      make_call({.address = proposal.address}, proposal.type, Opcode::combine, proposal.record);
  {
    const std::scoped_lock lock(mutex_);
    if (generation != generation_ || !merge_locked(proposal).second) {
      return nullptr;
    }
    proposals_[remove_home(proposal.address)] = proposal;
  }
  submit_call(generation, call);
  return call;
}

std::shared_ptr<ObjectGateway::Constant> ObjectGateway::get_constant(const ConstantKey& key) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Constant>& constant = constants_[key];
  if (!constant) {
    constant = std::make_shared<Constant>();
  }
  constant->last_phase_index = phase_index_;
  return constant;
}

void ObjectGateway::begin_generation(std::uint64_t phase_index) {
  const std::scoped_lock lock(mutex_);
  ++generation_;
  phase_index_ = phase_index;
  for (const CallPointer& call : std::exchange(calls_, {})) {
    complete_call(*call, CallStatus::cancelled);
  }
  has_calls_ = false;
  bounds_.clear();
  proposals_.clear();
  // A constant is named by its content, so it stays as long as consecutive rounds use it.
  for (auto entry = constants_.begin(); entry != constants_.end();) {
    const bool is_unused = entry->second->last_phase_index + 2 < phase_index;
    if (is_unused && dispose_) {
      dispose_(std::move(entry->second));
    }
    entry = is_unused ? constants_.erase(entry) : std::next(entry);
  }
}

std::vector<CallPointer> ObjectGateway::take_calls() {
  if (!has_calls_) {
    return {};
  }
  const std::scoped_lock lock(mutex_);
  has_calls_ = false;
  return std::exchange(calls_, {});
}

void ObjectGateway::merge_bound(const BoundUpdate& update) {
  const std::scoped_lock lock(mutex_);
  merge_locked(update);
}

Bytes ObjectGateway::take_proposals() {
  const std::scoped_lock lock(mutex_);
  Bytes batch;
  for (const auto& [address, proposal] : std::exchange(proposals_, {})) {
    append_deferred_update(batch, proposal.address, proposal.type, proposal.record);
  }
  return batch;
}

}  // namespace lifeline::detail
