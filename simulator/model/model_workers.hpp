#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/random.hpp"
#include "model/model_objects.hpp"
#include "model/workload.hpp"
#include "workers/chunk_pool.hpp"
#include "workers/result_compactor.hpp"

namespace lifeline::detail::simulator {

/// What the workers of all processes share.
struct WorkContext {
  const Workload* workload = nullptr;
  const EventQueue* events = nullptr;
  Random* random = nullptr;
  /// If set, may change each result of collect_progress(). For mutation tests.
  std::function<void(Progress&)> intercept_progress;

  std::uint64_t executed_task_count = 0;  ///< Includes tasks whose result was lost.
  Time last_task_time{};                  ///< When the latest task ended.
};

/// A node's workers as a discrete-event model on the production ChunkPool. Tasks cause no events: a
/// worker's position in its bag follows from the time. A worker answers a request one whole task duration
/// later, or at the end of a long task, and splits its bag at a uniformly random point, so chunk sizes are
/// irregular.
class ModelWorkers final : public Workers {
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
  std::vector<ChunkId> withdraw_chunks(std::uint32_t thief_worker_count,
                                       std::uint32_t waiting_worker_count) override;
  std::vector<ChunkId> withdraw_earlier_chunks(std::uint64_t priority) override;
  [[nodiscard]] std::uint64_t get_latest_priority() const override {
    return chunk_pool_.get_latest_priority();
  }
  Progress collect_progress() override;
  void stop() override;
  [[nodiscard]] WorkerLoad get_load() const override;

  [[nodiscard]] Time get_next_event_time() const { return next_event_time_; }

  /// Runs the events that are due. Returns true if the Workers interface requires a poll of the node.
  bool advance_tasks();

  void pause();
  void resume();

  /// Counts the tasks that were completed and never published. Precedes the end of the process.
  void discard_bags();

  /// Returns the time that one worker would need for the bags that the workers hold.
  [[nodiscard]] Duration get_remaining_work() const;

 private:
  struct Worker {
    std::optional<TaskRange> bag;  ///< As last published.
    Time start_time{};             ///< Of the bag's first task.
    Time finish_time = never;      ///< Of the bag's last task.
    Time response_time = never;    ///< When the worker reads its request flag; `never` if that is clear.
    bool must_publish = false;
  };

  [[nodiscard]] Time get_time() const { return std::min(context_->events->get_time(), pause_time_); }
  [[nodiscard]] TaskRange get_remaining_range(const Worker& worker) const;
  [[nodiscard]] std::size_t get_missing_chunk_count() const;
  void check_call_order() const;
  std::vector<ChunkId> record_withdrawal(std::vector<ChunkId> ids);
  void set_request_flag(Worker& worker);
  void start_bag(Worker& worker, TaskRange bag, Time start_time);
  void assign_chunks();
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
  bool has_uncollected_withdrawal_ = false;
  Time next_event_time_ = never;
  Time pause_time_ = never;
  WorkerLoad notified_load_;
};

}  // namespace lifeline::detail::simulator
