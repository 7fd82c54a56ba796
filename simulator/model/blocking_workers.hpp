#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "model/call_search.hpp"
#include "model/simulated_workers.hpp"
#include "workers/scheduler.hpp"

namespace lifeline::detail::simulator {

/// A node's threads on a CallSearch, under the production Scheduler. So a spare thread runs in place of one
/// that waits for its calls, and a waiting thread holds the rest of its bag.
class BlockingWorkers final : public SimulatedWorkers {
 public:
  /// `get_message_time` returns the CPU time that the node has spent on messages so far.
  BlockingWorkers(WorkContext& context, const CallSettings& settings, std::shared_ptr<ObjectGateway> gateway,
                  std::uint32_t worker_count, std::function<Duration()> get_message_time);

  void reset(std::uint64_t chunk_origin) override;
  void begin_phase(const Phase& phase) override { scheduler_.begin_phase(phase); }
  void add_chunks(std::vector<Chunk> chunks) override;
  void request_publication() override { scheduler_.request_publication(); }
  void request_chunks(std::uint32_t thief_worker_count) override;
  [[nodiscard]] std::uint64_t get_pending_size() const override { return requests_->get_pending_size(); }
  void set_low_watermark(std::uint64_t size) override { requests_->set_low_watermark(size); }
  std::vector<Chunk> withdraw_chunks(const ChunkQuota& quota) override;
  std::vector<Chunk> withdraw_earlier_chunks(std::uint64_t /*priority*/) override { return {}; }
  [[nodiscard]] std::uint64_t get_latest_priority() const override { return 0; }
  Progress collect_progress() override { return scheduler_.collect_progress(); }
  void stop() override { scheduler_.stop(); }
  void restart() override;
  [[nodiscard]] WorkerLoad get_load() const override;

  [[nodiscard]] Time get_next_event_time() const override;
  bool advance_tasks() override;
  void pause() override { pause_time_ = get_time(); }
  void resume() override;
  [[nodiscard]] Duration get_remaining_work() const override { return {}; }

 private:
  enum class State : std::uint8_t {
    idle,
    starting,  ///< Has a chunk, and wakes at `event_time`.
    blocked,   ///< Waits for its calls.
    queued,    ///< Waits for a permit.
    running,   ///< Its task ends at `event_time`.
  };

  struct Thread {
    std::uint32_t index = 0;
    std::unique_ptr<CallSearch> search;
    std::shared_ptr<const Phase> phase;
    State state = State::idle;
    Time event_time = never;       ///< For an idle thread, the time from which it starves.
    std::vector<TaskRange> stack;  ///< The running task is the last entry.
    TaskSum unpublished_result;
  };

  [[nodiscard]] Time get_time() const { return context_->events->get_time(); }
  [[nodiscard]] Scheduler::Time get_clock_time() const { return Scheduler::Time(get_time()); }
  void add_thread();
  void dispatch_grants();
  void start_chunk(Thread& thread, const Assignment& assignment);
  void advance_thread(Thread& thread);
  void run_bag(Thread& thread);
  void serve_requests(Thread& thread);
  void continue_task(Thread& thread);
  void publish_bag(Thread& thread, NextStep next_step, std::vector<Chunk> released_chunks = {});

  WorkContext* context_;
  const CallSettings* settings_;
  std::shared_ptr<ObjectGateway> gateway_;
  std::function<Duration()> get_message_time_;
  Duration charged_message_time_{};
  Scheduler scheduler_;
  WorkerRequests* requests_ = &scheduler_.get_requests();
  std::deque<Thread> threads_;
  Time pause_time_ = never;
};

}  // namespace lifeline::detail::simulator
