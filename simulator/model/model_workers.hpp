#pragma once

#include <optional>
#include <vector>

#include "model/model_objects.hpp"
#include "model/simulated_workers.hpp"
#include "workers/chunk_pool.hpp"
#include "workers/result_compactor.hpp"

namespace lifeline::detail::simulator {

/// A node's workers as a discrete-event model on the production ChunkPool. Tasks cause no events: a
/// worker's position in its bag follows from the time. A worker answers a request one whole task duration
/// later, or at the end of a long task, and splits its bag at a uniformly random point, so chunk sizes are
/// irregular.
class ModelWorkers final : public SimulatedWorkers {
 public:
  ModelWorkers(WorkContext& context, const Application& application, std::uint32_t worker_count,
               ModelObjects* objects = nullptr)
      : context_(&context),
        application_(&application),
        objects_(objects),
        chunk_pool_(worker_count),
        workers_(worker_count),
        compactors_(worker_count) {}

  void reset(std::uint64_t chunk_origin) override;
  void begin_phase(const Phase& phase) override;
  void add_chunks(std::vector<Chunk> chunks) override;
  void request_publication() override;
  void request_chunks(std::uint32_t thief_worker_count) override;
  [[nodiscard]] std::uint64_t get_pending_size() const override;
  std::vector<Chunk> withdraw_chunks(const ChunkQuota& quota) override;
  std::vector<Chunk> withdraw_earlier_chunks(std::uint64_t priority) override;
  [[nodiscard]] std::uint64_t get_latest_priority() const override {
    return chunk_pool_.get_latest_priority();
  }
  Progress collect_progress() override;
  RecordBlocks take_key_records() override;
  void stop() override;
  void restart() override;
  [[nodiscard]] WorkerLoad get_load() const override;
  PendingValue<PhaseOutcome> start_result_extraction(const Phase& phase,
                                                     const std::vector<SharedBytes>& chunks) override;
  [[nodiscard]] bool needs_rollback() const override { return needs_rollback_; }

  /// As after an interrupt that the node survives (R97).
  void request_rollback() { needs_rollback_ = true; }

  [[nodiscard]] Time get_next_event_time() const override { return next_event_time_; }
  bool advance_tasks() override;
  void pause() override;
  void resume() override;
  void discard_bags() override;
  [[nodiscard]] Duration get_remaining_work() const override;

 private:
  struct Worker {
    std::optional<TaskRange> bag;  ///< As last published.
    Time start_time{};             ///< Of the bag's first task.
    Time finish_time = never;      ///< Of the bag's last task.
    Time response_time = never;    ///< When the worker reads its request flag; `never` if that is clear.
    bool must_publish = false;
    TaskSum held_result{};  ///< Of the tasks whose result is in the held chunk.
  };

  [[nodiscard]] Time get_time() const { return std::min(context_->events->get_time(), pause_time_); }
  [[nodiscard]] TaskRange get_remaining_range(const Worker& worker) const;
  [[nodiscard]] std::size_t get_missing_chunk_count() const;
  void check_call_order() const;
  std::vector<Chunk> record_withdrawal(std::vector<Chunk> chunks);
  void set_request_flag(Worker& worker);
  void start_bag(Worker& worker, TaskRange bag, Time start_time);
  void assign_chunks();
  void start_chunk(std::uint32_t worker_index);
  [[nodiscard]] Chunk make_chunk(TaskRange range) const;
  void publish_bag(Worker& worker);
  void schedule_wakeup();

  WorkContext* context_;
  const Application* application_;
  ModelObjects* objects_;  ///< Null unless the workload uses objects.
  ChunkPool chunk_pool_;
  std::vector<Worker> workers_;
  std::vector<ResultCompactor> compactors_;  ///< By worker index.
  std::uint64_t phase_index_ = 0;
  bool has_been_reset_ = false;
  std::uint32_t unpublished_worker_count_ = 0;
  std::uint32_t thief_worker_count_ = 0;
  bool is_stopped_ = false;
  bool needs_work_ = true;
  bool needs_rollback_ = false;
  bool has_uncollected_withdrawal_ = false;
  Time next_event_time_ = never;
  Time pause_time_ = never;
  WorkerLoad notified_load_;
};

}  // namespace lifeline::detail::simulator
