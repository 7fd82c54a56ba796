#include "objects/node_bound.hpp"

namespace lifeline::detail {

std::shared_ptr<WorkerBound> NodeBound::add_worker() {
  std::erase_if(workers_, [](const std::weak_ptr<WorkerBound>& worker) { return worker.expired(); });
  auto worker = std::make_shared<WorkerBound>();
  worker->type = state_.type;
  update_cell(*worker, state_.get_bound_bits());
  workers_.push_back(worker);
  return worker;
}

void NodeBound::add_own_record(WorkerBound& worker, BytesView record) const {
  worker.own_record = combine_records(state_.type, worker.own_record, record);
  update_cell(worker, state_.get_bound_bits());
}

bool NodeBound::merge_update(const BoundUpdate& update) {
  const bool has_changed = state_.type == update.type && state_.merge(update);
  if (has_changed) {
    update_cells();
  }
  return has_changed;
}

void NodeBound::discard_provisional_record(const ProposerPredicate& is_rolled_back) {
  if (state_.discard_provisional_record(is_rolled_back)) {
    update_cells();
  }
}

void NodeBound::update_cells() {
  const std::uint64_t shared_bits = state_.get_bound_bits();
  for (const std::weak_ptr<WorkerBound>& pointer : workers_) {
    if (const std::shared_ptr<WorkerBound> worker = pointer.lock()) {
      update_cell(*worker, shared_bits);
    }
  }
}

void NodeBound::update_cell(WorkerBound& worker, std::uint64_t shared_bits) const {
  std::uint64_t bits = shared_bits;
  if (!worker.own_record.empty()) {
    const std::uint64_t own_bits = get_value_key(state_.type, worker.own_record);
    if (get_value_key(state_.type, combine_records(state_.type, worker.own_record,
                                                   state_.get_committed_record())) == own_bits) {
      bits = own_bits;
    } else {
      worker.own_record.clear();
    }
  }
  // Relaxed: the witness is read under the gateway's lock, if at all.
  worker.cell.store(bits, std::memory_order_relaxed);
}

}  // namespace lifeline::detail
