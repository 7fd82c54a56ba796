#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "membership/shard_totals.hpp"
#include "objects/deferred_updates.hpp"
#include "replication/shard_machine.hpp"
#include "tasks/progress_parts.hpp"
#include "tasks/solution_log.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

struct Transfer {
  ShardId target = ShardId::none;
  std::vector<ChunkId> chunks;
};

/// With `part`, stages it. Without, applies the staged parts.
struct Staging {
  std::uint64_t preceding_part_count = 0;  ///< Of the same checkpoint. 0 discards the parts of any other.
  std::optional<ProgressPart> part;
};

/// The only command of a task shard. Its parts commit together and apply in the order of declaration.
struct Checkpoint {
  std::uint64_t phase_index = 0;
  bool adds_root_chunk = false;
  std::optional<Staging> staging;
  Progress progress;
  std::vector<Transfer> transfers;
  SolutionCommand solution_command;
  DeferredFlush flush;
};

/// Chunks that another shard has transferred to this one.
struct Arrival {
  ShardId source = ShardId::none;
  std::vector<Chunk> chunks;
};

/// The state of a task shard: pending chunks, and the partial result of the tasks that were completed for it.
/// A channel payload between task shards is an encoded std::vector<Chunk>, or belongs to the SolutionLog.
class TaskMachine final : public ShardMachine {
 public:
  /// The part of the state whose size is constant.
  struct Summary {
    std::uint64_t result_phase_index = 0;   ///< The phase to which the partial result belongs.
    std::uint64_t started_phase_count = 0;  ///< Root chunks added so far. 0 except in the root shard.
    WorkStatistics statistics;
    TransferCounters counters;
  };

  explicit TaskMachine(const Application& application)
      : application_(application), result_(application.make_accumulator()) {}

  void apply_command(BytesView command, ChannelWriter& channels) override;
  void apply_delivery(ShardId source, BytesView payload, ChannelWriter& channels) override;
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const override;
  [[nodiscard]] ShardSize get_size() const override {
    return {.completed_task_count = summary_.statistics.task_count};
  }
  void restore_piece(BytesView piece) override;

  [[nodiscard]] const std::map<ChunkId, Chunk>& get_chunks() const { return chunks_; }
  [[nodiscard]] const Summary& get_summary() const { return summary_; }
  [[nodiscard]] const DeferredUpdates& get_deferred_updates() const { return deferred_updates_; }
  [[nodiscard]] const SolutionLog& get_solutions() const { return solutions_; }

  [[nodiscard]] bool is_result_congested() const { return result_->is_congested(); }

  /// Returns the partial result of phase `phase_index`.
  [[nodiscard]] Bytes encode_result(std::uint64_t phase_index) const;

  /// Like encode_result(), but returns nothing while another thread encodes a large result.
  std::optional<SharedBytes> poll_encoded_result(std::uint64_t phase_index);

  /// Starts or stops the recording of arrivals for take_arrivals(). This is not replicated state.
  void set_arrival_recording(bool is_enabled);
  std::vector<Arrival> take_arrivals();

 private:
  /// The progress of restore_piece().
  struct Restoration {
    bool has_header = false;
    std::uint64_t missing_result_size = 0;
    std::uint64_t missing_part_count = 0;
    std::vector<SharedBytes> result_fragments;
  };

  void apply_staging(Staging staging);
  void restore_result_fragment(BytesView fragment);
  void add_chunk(Chunk chunk);
  Chunk remove_chunk(ChunkId id);
  void receive_chunks(ShardId source, std::vector<Chunk> chunks);
  void send_transfer(const Transfer& transfer, ChannelWriter& channels);

  const Application& application_;
  std::map<ChunkId, Chunk> chunks_;
  std::unique_ptr<ResultAccumulator> result_;
  Summary summary_;
  SolutionLog solutions_;
  DeferredUpdates deferred_updates_;
  std::vector<ProgressPart> staged_parts_;
  Restoration restoration_;
  PendingValue<SharedBytes> encoded_result_;  ///< Empty after a change of `result_`.
  std::optional<std::vector<Arrival>> arrivals_;
};

class Primary;

/// Requires that `primary` is that of a task shard.
TaskMachine& get_task_machine(const Primary& primary);

}  // namespace lifeline::detail
