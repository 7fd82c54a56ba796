#include "workers/worker_pool.hpp"

#include <pthread.h>

#include <utility>

#include "workers/long_task_monitor.hpp"
#include "workers/worker.hpp"

namespace lifeline::detail {
namespace {

constexpr auto shutdown_timeout = std::chrono::milliseconds(20);

}  // namespace

WorkerPool::WorkerPool(std::shared_ptr<const Program> program, const WorkerPoolOptions& options)
    : coordinator_(std::make_shared<WorkerCoordinator>(options)) {
  try {
    std::vector<std::shared_ptr<Worker>> workers;
    for (std::uint32_t index = 0; index < options.worker_count; ++index) {
      workers.push_back(std::make_shared<Worker>(
          index, coordinator_, program, options.make_service ? options.make_service(index) : nullptr));
      threads_.emplace_back([worker = workers.back(), prepare_thread = options.prepare_thread] {
        if (prepare_thread) {
          prepare_thread();
        }
        worker->run_until_shutdown();
      });
      pthread_setname_np(threads_.back().native_handle(), "lifeline-worker");
    }
    monitor_thread_ = std::thread(monitor_long_tasks, std::ref(*coordinator_), std::move(workers));
  } catch (...) {
    end_threads();
    throw;
  }
}

WorkerPool::~WorkerPool() {
  end_threads();
}

void WorkerPool::end_threads() {
  const std::vector<bool> idle_flags = coordinator_->shut_down(shutdown_timeout);
  if (monitor_thread_.joinable()) {
    monitor_thread_.join();
  }
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    if (idle_flags[index]) {
      threads_[index].join();
    } else {
      threads_[index].detach();
    }
  }
}

void WorkerPool::reset(std::uint64_t chunk_origin) {
  coordinator_->reset(chunk_origin);
}

void WorkerPool::begin_phase(const Phase& phase) {
  coordinator_->begin_phase(phase);
}

void WorkerPool::add_chunks(std::vector<Chunk> chunks) {
  coordinator_->add_chunks(std::move(chunks));
}

void WorkerPool::request_publication() {
  coordinator_->request_publication();
}

void WorkerPool::request_chunks(std::uint32_t thief_worker_count) {
  coordinator_->request_chunks(thief_worker_count);
}

std::vector<ChunkId> WorkerPool::withdraw_chunks(std::uint32_t thief_worker_count,
                                                 std::uint32_t waiting_worker_count) {
  return coordinator_->withdraw_chunks(thief_worker_count, waiting_worker_count);
}

std::vector<ChunkId> WorkerPool::withdraw_earlier_chunks(std::uint64_t priority) {
  return coordinator_->withdraw_earlier_chunks(priority);
}

std::uint64_t WorkerPool::get_latest_priority() const {
  return coordinator_->get_latest_priority();
}

Progress WorkerPool::collect_progress() {
  return coordinator_->collect_progress();
}

PendingValue<std::vector<Bytes>> WorkerPool::take_pending_deltas() {
  return coordinator_->take_pending_deltas();
}

void WorkerPool::stop() {
  coordinator_->stop();
}

void WorkerPool::set_paused(bool is_paused) {
  coordinator_->set_paused(is_paused);
}

WorkerLoad WorkerPool::get_load() const {
  return coordinator_->get_load();
}

}  // namespace lifeline::detail
