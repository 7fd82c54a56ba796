#include "objects/gateway.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

/// Returns the operation that stores `proposal` at its home.
CallPointer make_proposal_call(const BoundUpdate& proposal) {
  CallPointer call =
      make_call({.address = proposal.address}, proposal.type, Opcode::combine, proposal.record);
  if (proposal.mark) {
    make_call_provisional(*call, proposal.mark->proposer);
  }
  return call;
}

}  // namespace

ObjectGateway::Session ObjectGateway::get_session(std::uint64_t phase_index) const {
  const std::scoped_lock lock(mutex_);
  return {.generation = phase_index == phase_index_ ? generation_ : 0,
          .proposer = proposer_,
          .entry_generation = entry_generation_};
}

std::uint64_t ObjectGateway::get_phase_index() const {
  const std::scoped_lock lock(mutex_);
  return phase_index_;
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

bool ObjectGateway::merge_locked(const BoundUpdate& update) {
  if (const auto entry = bounds_->find(remove_home(update.address)); entry != bounds_->end()) {
    return entry->second->merge_update(update);
  }
  bounds_->emplace(remove_home(update.address), std::make_unique<NodeBound>(update));
  return true;
}

std::shared_ptr<WorkerBound> ObjectGateway::watch_bound(std::uint64_t generation,
                                                        const BoundUpdate& empty_record) {
  std::unique_lock lock(mutex_);
  if (generation != generation_) {
    throw_object_error(CallStatus::cancelled);
  }
  // A bound that has arrived along the tree is watched already.
  const bool is_watched = bounds_->contains(remove_home(empty_record.address));
  merge_locked(empty_record);
  std::shared_ptr<WorkerBound> bound = bounds_->at(remove_home(empty_record.address))->add_worker();
  bound->source = bounds_;
  lock.unlock();
  if (!is_watched) {
    submit_call(generation, make_call({.address = empty_record.address}, empty_record.type, Opcode::watch,
                                      empty_record.record));
  }
  return bound;
}

Bytes ObjectGateway::get_record(std::uint64_t generation, const ObjectAddress& address,
                                const WorkerBound& worker, RecordScope scope) const {
  const std::scoped_lock lock(mutex_);
  if (generation != generation_) {
    throw_object_error(CallStatus::cancelled);
  }
  const BoundUpdate& state = bounds_->at(remove_home(address))->get_state();
  return combine_records(
      worker.type, scope == RecordScope::committed ? state.get_committed_record() : BytesView(state.record),
      worker.own_record);
}

Bytes ObjectGateway::find_record(const ObjectAddress& address) const {
  const std::scoped_lock lock(mutex_);
  const auto bound = bounds_->find(address);
  return bound != bounds_->end() ? bound->second->get_state().record : Bytes();
}

void ObjectGateway::add_own_record(std::uint64_t generation, const ObjectAddress& address,
                                   WorkerBound& worker, BytesView record) {
  const std::scoped_lock lock(mutex_);
  if (generation != generation_) {
    throw_object_error(CallStatus::cancelled);
  }
  bounds_->at(remove_home(address))->add_own_record(worker, record);
}

CallPointer ObjectGateway::propose_record(std::uint64_t generation, const BoundUpdate& proposal) {
  CallPointer call = make_proposal_call(proposal);
  {
    const std::scoped_lock lock(mutex_);
    const bool is_rolled_back = proposal.mark && proposal.mark->proposer != proposer_;
    if (generation != generation_ || is_rolled_back || !merge_locked(proposal)) {
      return nullptr;
    }
    proposals_[remove_home(proposal.address)] = proposal;
  }
  submit_call(generation, call);
  return call;
}

void ObjectGateway::request_checkpoint() {
  if (!has_checkpoint_request_.exchange(true) && wake_service_) {
    wake_service_();
  }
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
  page_cache_.set_session(++generation_);
  std::erase_if(stale_bounds_, [](const std::weak_ptr<BoundMap>& bounds) { return bounds.expired(); });
  if (!bounds_->empty()) {
    auto previous_bounds = std::make_shared<BoundMap>();
    if (phase_index > phase_index_) {  // All tasks have ended, so idle workers retain nothing.
      previous_bounds->swap(*bounds_);
    } else {
      previous_bounds.swap(bounds_);
      stale_bounds_.push_back(previous_bounds);
    }
    if (dispose_) {
      dispose_(std::move(previous_bounds));
    }
  }
  phase_index_ = phase_index;
  for (const CallPointer& call : std::exchange(calls_, {})) {
    complete_call(*call, CallStatus::cancelled);
  }
  has_calls_ = false;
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

void ObjectGateway::set_table_generations(RunId run_id, const TableGenerations& generations) {
  const std::scoped_lock lock(mutex_);
  const auto previous = std::exchange(table_generations_, std::pair(run_id, generations));
  if (previous != table_generations_) {
    ++entry_generation_;
    page_cache_.erase_tables([&](TableId table) {
      return !previous || previous->first != run_id ||
             previous->second.get_generation(table.group) != generations.get_generation(table.group);
    });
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
  for (const std::weak_ptr<BoundMap>& pointer : stale_bounds_) {
    if (const std::shared_ptr<BoundMap> bounds = pointer.lock()) {
      if (const auto entry = bounds->find(remove_home(update.address)); entry != bounds->end()) {
        entry->second->merge_update(update);
      }
    }
  }
}

void ObjectGateway::set_proposer(const Proposer& proposer) {
  const std::scoped_lock lock(mutex_);
  proposer_ = proposer;
}

void ObjectGateway::discard_provisional_records(const ProposerPredicate& is_rolled_back) {
  const std::scoped_lock lock(mutex_);
  for (auto& [address, bound] : *bounds_) {
    bound->discard_provisional_record(is_rolled_back);
  }
}

Bytes ObjectGateway::take_proposals() {
  const std::scoped_lock lock(mutex_);
  Bytes batch;
  for (const auto& [address, proposal] : std::exchange(proposals_, {})) {
    append_deferred_operation(batch, make_operation(*make_proposal_call(proposal)));
  }
  return batch;
}

}  // namespace lifeline::detail
