#include "workers/worker_pool.hpp"

#include <utility>

#include "workers/worker_threads.hpp"

namespace lifeline::detail {

WorkerPool::WorkerPool(std::shared_ptr<const Program> program, const WorkerPoolOptions& options)
    : coordinator_(std::make_shared<WorkerCoordinator>(options)),
      threads_(std::make_unique<WorkerThreads>(coordinator_, std::move(program), options)) {}

WorkerPool::~WorkerPool() = default;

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
