#include "workers/worker_pool.hpp"

#include <pthread.h>

#include <utility>

#include "workers/worker.hpp"

namespace lifeline::detail {
namespace {

constexpr auto shutdown_timeout = std::chrono::milliseconds(20);

}  // namespace

WorkerPool::WorkerPool(std::shared_ptr<const Program> program, WorkerPoolOptions options)
    : coordinator_(std::make_shared<WorkerCoordinator>(options)) {
  try {
    for (std::uint32_t index = 0; index < options.worker_count; ++index) {
      std::unique_ptr<WorkerService> service = options.make_service ? options.make_service(index) : nullptr;
      threads_.emplace_back([index, coordinator = coordinator_, program,
                             service = std::move(service)]() mutable {
        pthread_setname_np(pthread_self(), "lifeline-worker");
        Worker(index, std::move(coordinator), std::move(program), std::move(service)).run_until_shutdown();
      });
    }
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

Progress WorkerPool::collect_progress() {
  return coordinator_->collect_progress();
}

void WorkerPool::stop() {
  coordinator_->stop();
}

WorkerLoad WorkerPool::get_load() const {
  return coordinator_->get_load();
}

}  // namespace lifeline::detail
