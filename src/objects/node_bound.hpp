#pragma once

#include <memory>
#include <vector>

#include "object_store/provisional_update.hpp"

namespace lifeline::detail {

/// One worker's cached bound of one record.
struct alignas(64) WorkerBound {
  BoundCell cell = 0;
  TypeId type = 0;
  /// The worker's own provisional record, or empty. Its later tasks commit only with or after the task that
  /// found it, so they may prune by it (R27).
  Bytes own_record;
  std::shared_ptr<const void> source;  ///< Keeps the NodeBound that updates `cell` alive after a rollback.
};

/// The best record that a node knows, and the bounds that its workers derive from it. Not thread-safe, except
/// that a worker may load its cell at any time.
class NodeBound {
 public:
  explicit NodeBound(BoundUpdate state) : state_(std::move(state)) {}

  [[nodiscard]] const BoundUpdate& get_state() const { return state_; }

  std::shared_ptr<WorkerBound> add_worker();
  void add_own_record(WorkerBound& worker, BytesView record) const;

  /// Returns whether `update` has changed the state. One of another type never does.
  bool merge_update(const BoundUpdate& update);

  void discard_provisional_record(const ProposerPredicate& is_rolled_back);

 private:
  void update_cells();
  void update_cell(WorkerBound& worker, std::uint64_t shared_bits) const;

  BoundUpdate state_;
  std::vector<std::weak_ptr<WorkerBound>> workers_;
};

}  // namespace lifeline::detail
