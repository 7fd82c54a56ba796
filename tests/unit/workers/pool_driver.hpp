#pragma once

#include <gtest/gtest.h>

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "lifeline/lifeline.hpp"
#include "workers/worker_pool.hpp"

namespace lifeline::detail {

template <typename Problem>
std::shared_ptr<Program> load_program(const Problem& problem) {
  std::shared_ptr<Program> program = make_program<Problem>();
  program->load_problem(encode(problem));
  return program;
}

/// Plays the network thread and the task shard of a single node.
class PoolDriver {
 public:
  PoolDriver(std::shared_ptr<Program> program, std::uint32_t worker_count, WorkerPoolOptions options = {})
      : program_(std::move(program)) {
    options.worker_count = worker_count;
    options.callbacks = {
        .wake_network_thread = [this] { record_event(""); },
        .on_first_task = [this] { record_event("first_task"); },
        .on_all_workers_busy = [this] { record_event("all_workers_busy"); },
        .on_task_exception =
            [this](const TaskFailure& failure, bool follows_stop) {
              record_event((follows_stop ? "exception after a stop: " : "exception: ") + failure.cause);
            }};
    pool_ = std::make_unique<WorkerPool>(program_, options);
    pool_->reset(next_origin_++);
  }

  WorkerPool& get_pool() { return *pool_; }
  void destroy_pool() { pool_.reset(); }
  [[nodiscard]] const std::map<ChunkId, Chunk>& get_chunks() const { return chunks_; }
  [[nodiscard]] const WorkStatistics& get_statistics() const { return statistics_; }

  std::vector<std::string> get_events() {
    const std::scoped_lock lock(mutex_);
    return events_;
  }

  void begin_phase(Phase phase = {}) {
    phase_ = std::move(phase);
    result_ = program_->make_accumulator();
    const Chunk root{.id = {.origin = 0, .sequence = phase_.index}};
    chunks_.emplace(root.id, root);
    pool_->begin_phase(phase_);
    pool_->add_chunks({root});
  }

  Progress commit_progress() {
    Progress progress = pool_->collect_progress();
    if (const PendingValue<std::vector<Bytes>> poll_deltas = pool_->take_pending_deltas()) {
      std::optional<std::vector<Bytes>> deltas;
      while (!(deltas = poll_deltas())) {
        std::this_thread::yield();
      }
      std::ranges::move(*deltas, std::back_inserter(progress.result_deltas));
    }
    for (const ChunkId& id : progress.removed_chunks) {
      EXPECT_EQ(chunks_.erase(id), 1) << "a removed chunk was not committed";
    }
    for (const Chunk& chunk : progress.added_chunks) {
      EXPECT_TRUE(chunks_.emplace(chunk.id, chunk).second) << "a chunk id was repeated";
    }
    for (const Bytes& delta : progress.result_deltas) {
      result_->merge(delta);
    }

    statistics_.merge(progress.statistics);
    return progress;
  }

  /// Drops all that is not committed, as a crash does, and continues from the committed chunks.
  void resume_from_commit() {
    pool_->reset(next_origin_++);
    pool_->begin_phase(phase_);
    std::vector<Chunk> chunks;
    chunks.reserve(chunks_.size());
    for (const auto& [id, chunk] : chunks_) {
      chunks.push_back(chunk);
    }
    pool_->add_chunks(std::move(chunks));
  }

  /// Evaluates `condition` once, and again after each callback only, so a missing wake-up is a timeout.
  [[nodiscard]] bool wait_until(const std::function<bool(const WorkerLoad&)>& condition) {
    while (!condition(pool_->get_load())) {
      std::unique_lock lock(mutex_);
      if (!wakeup_.wait_for(lock, std::chrono::seconds(60),
                            [this] { return std::exchange(is_woken_, false); })) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] bool wait_for_event(const std::string& event) {
    return wait_until(
        [&](const WorkerLoad& /*load*/) { return std::ranges::count(get_events(), event) > 0; });
  }

  PhaseOutcome finish_phase() {
    EXPECT_TRUE(wait_until(&WorkerLoad::is_idle));
    commit_progress();
    EXPECT_TRUE(chunks_.empty());
    return program_->finish_phase(phase_, result_->encode_result());
  }

  /// Runs the current phase and all later ones, and returns the JSON result.
  std::string finish_job() {
    PhaseOutcome outcome = finish_phase();
    for (; !outcome.is_final; outcome = finish_phase()) {
      begin_phase({.index = phase_.index + 1, .input = outcome.output});
    }
    return std::string(outcome.output.get_view());
  }

 private:
  void record_event(std::string event) {
    const std::scoped_lock lock(mutex_);
    if (!event.empty()) {
      events_.push_back(std::move(event));
    }
    is_woken_ = true;
    wakeup_.notify_one();
  }

  std::shared_ptr<Program> program_;
  Phase phase_;
  std::uint64_t next_origin_ = 1;
  std::map<ChunkId, Chunk> chunks_;
  std::unique_ptr<ResultAccumulator> result_;

  WorkStatistics statistics_;
  std::mutex mutex_;
  std::condition_variable wakeup_;
  bool is_woken_ = false;
  std::vector<std::string> events_;
  std::unique_ptr<WorkerPool> pool_;  ///< Last, so that its callbacks end first.
};

}  // namespace lifeline::detail
