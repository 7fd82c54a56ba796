#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "model/round_search.hpp"
#include "model/simulated_workers.hpp"
#include "model/task_tree.hpp"
#include "workers/chunk_pool.hpp"

namespace lifeline::detail::simulator {

/// A node's workers on a TaskTree or a RoundSearch, task by task. Like production workers, each has a private
/// stack, and between two tasks it gives every second entry to the production ChunkPool if that lacks chunks.
/// The busy workers share the cores, and the CPU time of the node's messages delays a task unless one is
/// idle.
class TreeWorkers final : public SimulatedWorkers {
 public:
  using Search = std::variant<const TaskTree*, RoundSearch>;

  /// `get_message_time` returns the CPU time that the node has spent on messages so far.
  TreeWorkers(WorkContext& context, Search search, std::uint32_t worker_count,
              std::function<Duration()> get_message_time);

  void reset(std::uint64_t chunk_origin) override;
  void begin_phase(const Phase& phase) override;
  void add_chunks(std::vector<Chunk> chunks) override;
  void request_publication() override;
  void request_chunks(std::uint32_t thief_worker_count) override;
  [[nodiscard]] std::uint64_t get_pending_size() const override;
  void set_low_watermark(std::uint64_t size) override;
  std::vector<Chunk> withdraw_chunks(const ChunkQuota& quota) override;
  std::vector<Chunk> withdraw_earlier_chunks(std::uint64_t /*priority*/) override { return {}; }
  [[nodiscard]] std::uint64_t get_latest_priority() const override { return 0; }
  Progress collect_progress() override { return chunk_pool_.collect_progress(); }
  void stop() override;
  void restart() override;
  [[nodiscard]] WorkerLoad get_load() const override;

  [[nodiscard]] Time get_next_event_time() const override { return next_event_time_; }
  bool advance_tasks() override;
  void catch_up() override;
  void pause() override;
  void resume() override;
  [[nodiscard]] Duration get_remaining_work() const override;

 private:
  using Stack = std::vector<std::uint32_t>;

  struct Worker {
    Stack stack;                 ///< The running task is the last one. Empty while the worker is idle.
    Time task_end_time = never;  ///< `never` while the worker is idle.
    Time idle_start_time{};
    TaskSum unpublished_result;
    bool must_publish = false;
    bool has_proposal = false;  ///< Of its latest task.
  };

  [[nodiscard]] Time get_time() const { return std::min(context_->events->get_time(), pause_time_); }
  [[nodiscard]] std::uint32_t count_missing_chunks() const;
  [[nodiscard]] Duration get_starvation_timeout() const;
  [[nodiscard]] Duration get_task_duration() const;
  void execute_task(Worker& worker);
  void finish_task(Worker& worker);
  void continue_bag(Worker& worker, Time time);
  void publish_bag(Worker& worker, std::vector<Chunk> released_chunks);
  void assign_chunks(Time time);
  void schedule_next_event();

  WorkContext* context_;
  Search search_;
  std::function<Duration()> get_message_time_;
  Duration charged_message_time_{};
  ChunkPool chunk_pool_;
  std::vector<Worker> workers_;
  std::uint64_t held_task_count_ = 0;  ///< In the stacks.
  std::uint32_t unpublished_worker_count_ = 0;
  std::uint32_t thief_worker_count_ = 0;
  std::uint64_t low_watermark_ = 0;
  bool is_stopped_ = false;
  Time next_event_time_ = never;
  Time pause_time_ = never;
  WorkerLoad notified_load_;
};

}  // namespace lifeline::detail::simulator
