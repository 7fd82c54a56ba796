#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "object_access/deferred_updates.hpp"
#include "replication/shard_machine.hpp"
#include "tasks/task_payload.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

struct Transfer {
  ShardId target = ShardId::none;
  std::vector<ChunkId> chunks;
};

/// The last fragment also removes the result from its source.
struct ResultTransfer {
  ShardId target = ShardId::none;
  ResultFragment fragment;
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
  bool has_spawned_keys = false;  ///< The tasks of `progress` have key records, which are acknowledged.
  std::optional<Staging> staging;
  Progress progress;
  std::vector<Transfer> transfers;
  std::optional<ResultTransfer> result_transfer;
  SolutionCommand solution_command;
  DeferredFlush flush;
  std::optional<ValueCommand> value_command;  ///< Only for the root shard.
};

/// Chunks that another shard has transferred to this one.
struct Arrival {
  ShardId source = ShardId::none;
  std::vector<Chunk> chunks;
};

/// The state of a task shard: pending chunks, and the partial result of the tasks that were completed for it.
class TaskMachine final : public ShardMachine {
 public:
  explicit TaskMachine(const Application& application,
                       std::shared_ptr<ValueStore> value_store = std::make_shared<ValueStore>())
      : result_(application), values_(std::move(value_store)) {}

  void apply_command(const SplicedBytes& command, ChannelWriter& channels) override;
  void apply_delivery(ShardId source, BytesView payload, ChannelWriter& channels) override;
  void apply_closure(ShardId peer) override { result_.discard_fragments(peer); }
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const override;
  [[nodiscard]] ShardSize get_size() const override {
    return {.completed_task_count = summary_.totals.statistics.task_count};
  }
  [[nodiscard]] std::uint64_t get_content_bytes() const override {
    return chunk_bytes_ + result_.get_min_size() + deferred_updates_.get_byte_count();
  }
  void restore_piece(BytesView piece) override;

  [[nodiscard]] const std::map<ChunkId, Chunk>& get_chunks() const { return chunks_; }
  [[nodiscard]] const TaskSummary& get_summary() const { return summary_; }
  [[nodiscard]] bool has_finished_round(std::uint64_t phase_index) const {
    return finished_round_.phase_count == phase_index + 1;
  }
  [[nodiscard]] const DeferredUpdates& get_deferred_updates() const { return deferred_updates_; }
  [[nodiscard]] const SolutionLog& get_solutions() const { return solutions_; }
  [[nodiscard]] const PartialResult& get_result() const { return result_; }
  [[nodiscard]] const CommittedValues& get_values() const { return values_; }

  /// Returns the partial result of phase `phase_index`, or nothing while another thread encodes it.
  std::optional<SharedBytes> poll_encoded_result(std::uint64_t phase_index) {
    return result_.poll_encoding(phase_index);
  }

  /// R242: the bound of the chunks that were sent since clear_sent_bound(). Nothing before the first call of
  /// that, or if a result was sent. This is not replicated state.
  [[nodiscard]] std::optional<BoundRank> get_sent_bound() const { return sent_bound_; }
  void clear_sent_bound() { sent_bound_ = BoundRank::infeasible; }
  void record_sent_payload(const TaskPayload& payload);

  /// Starts or stops the recording of arrivals for take_arrivals(). This is not replicated state.
  void set_arrival_recording(bool is_enabled);
  std::vector<Arrival> take_arrivals();

 private:
  void apply_staging(Staging staging);
  void add_chunk(Chunk chunk);
  Chunk remove_chunk(ChunkId id);
  void receive_chunks(ShardId source, std::vector<Chunk> chunks);
  void record_sent_chunks(const std::vector<Chunk>& chunks);
  void send_transfer(const Transfer& transfer, ChannelWriter& channels);
  void send_result_fragment(const ResultTransfer& transfer, ChannelWriter& channels);

  std::map<ChunkId, Chunk> chunks_;
  std::uint64_t chunk_bytes_ = 0;
  PartialResult result_;
  TaskSummary summary_;
  FinishedRound finished_round_;
  SolutionLog solutions_;
  DeferredUpdates deferred_updates_;
  CommittedValues values_;
  std::vector<ProgressPart> staged_parts_;
  std::optional<std::vector<Arrival>> arrivals_;
  std::optional<BoundRank> sent_bound_;
};

/// Sends `chunks` to the task shard `target`, and counts them in `counters`.
void send_chunks(ShardId target, std::vector<Chunk> chunks, TransferCounters& counters,
                 ChannelWriter& channels);

/// Like send_chunks(), for one chunk without a priority.
void send_spliced_chunk(ShardId target, ChunkId id, SplicedBytes bytes, TransferCounters& counters,
                        ChannelWriter& channels);

class Primary;

/// Requires that `primary` is that of a task shard.
TaskMachine& get_task_machine(const Primary& primary);

}  // namespace lifeline::detail
