#include "lifeline/detail/thread_workers.hpp"

#include <map>
#include <mutex>
#include <shared_mutex>
#include <thread>
#include <vector>

#include "program/single_thread.hpp"

namespace lifeline::detail {
namespace {

std::vector<std::shared_ptr<void>>& get_thread_entries() {
  thread_local std::vector<std::shared_ptr<void>> entries;
  return entries;
}

}  // namespace

void destroy_thread_workers() {
  get_thread_entries().clear();
}

struct ThreadWorkers::Registry {
  /// Destroys the worker of the thread that owns it.
  struct ThreadEntry {
    std::shared_ptr<Registry> registry;

    ~ThreadEntry() {
      const std::shared_lock destruction_lock(registry->destruction_mutex);
      std::unique_lock lock(registry->mutex);
      const auto entry = registry->workers.extract(std::this_thread::get_id());
      lock.unlock();  // Slow destructors run in parallel.
    }
  };

  std::shared_mutex
      destruction_mutex;  ///< Held while a worker is destroyed, so that its owner outlives that.
  std::mutex mutex;
  std::map<std::thread::id, std::shared_ptr<void>> workers;

  void destroy_workers() {
    const std::scoped_lock destruction_lock(destruction_mutex);
    const std::scoped_lock lock(mutex);
    workers.clear();
  }
};

ThreadWorkers::ThreadWorkers() : registry_(std::make_shared<Registry>()) {}

ThreadWorkers& ThreadWorkers::operator=(const ThreadWorkers& other) {
  if (this != &other) {
    std::exchange(registry_, std::make_shared<Registry>())->destroy_workers();
  }
  return *this;
}

ThreadWorkers::~ThreadWorkers() {
  registry_->destroy_workers();
}

void* ThreadWorkers::find_worker() const {
  const std::scoped_lock lock(registry_->mutex);
  const auto entry = registry_->workers.find(std::this_thread::get_id());
  if (entry == registry_->workers.end()) {
    return nullptr;
  }
  last_registry = registry_.get();
  last_worker = entry->second.get();
  return last_worker;
}

void* ThreadWorkers::add_worker(std::shared_ptr<void> worker) const {
  get_thread_entries().emplace_back(
      new Registry::ThreadEntry{registry_});  // NOLINT(*-use-emplace, *-owning-memory)
  {
    const std::scoped_lock lock(registry_->mutex);
    registry_->workers[std::this_thread::get_id()] = std::move(worker);
  }
  return find_worker();
}

}  // namespace lifeline::detail
