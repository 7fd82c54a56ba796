#pragma once

#include <deque>

#include "replication/shard_machine.hpp"
#include "tasks/task_payload.hpp"

namespace lifeline::detail {

/// Yields the fragments of a task shard's result, then its other pieces, and then the parts of its values.
class TaskCapture final : public CopyableCapture<TaskCapture> {
 public:
  TaskCapture(const PartialResult& result, std::deque<TaskPiece> pieces, CommittedValues::Reader values)
      : phase_index_(result.get_phase_index()),
        result_(result.start_encoding()),
        pieces_(std::move(pieces)),
        values_(std::move(values)) {}

  [[nodiscard]] bool is_ready() const override { return !result_ || result_().has_value(); }
  std::optional<SplicedBytes> read_piece() override;

 private:
  std::uint64_t phase_index_;
  PendingValue<SharedBytes> result_;  ///< Empty once its last fragment is read.
  std::uint64_t fragment_count_ = 0;
  std::deque<TaskPiece> pieces_;
  CommittedValues::Reader values_;
};

}  // namespace lifeline::detail
