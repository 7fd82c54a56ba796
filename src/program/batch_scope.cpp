#include "program/batch_scope.hpp"

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "wire/runtime_section.hpp"

namespace lifeline::detail {
namespace {

constexpr std::chrono::seconds batch_timeout{2};

struct BatchCounts {
  std::mutex call_mutex;
  std::mutex mutex;  ///< Guards the counts.
  std::condition_variable has_changed;
  int batch_count = 0;
  int pause_count = 0;
};

BatchCounts& get_counts() {
  static auto& counts = *new BatchCounts();  // An abandoned worker may outlive `main`.
  return counts;
}

LIFELINE_RUNTIME_SECTION constinit std::atomic<bool> is_counting = false;
constinit thread_local bool is_in_batch = false;
constinit thread_local bool is_counted = false;

class BatchPause {
 public:
  BatchPause() {
    suspend_batch();
    BatchCounts& counts = get_counts();
    std::unique_lock lock(counts.mutex);
    ++counts.pause_count;
    counts.has_changed.wait_for(lock, batch_timeout, [&] { return counts.batch_count == 0; });
  }

  ~BatchPause() {
    BatchCounts& counts = get_counts();
    {
      const std::scoped_lock lock(counts.mutex);
      --counts.pause_count;
    }
    counts.has_changed.notify_all();
    resume_batch();
  }

  BatchPause(const BatchPause&) = delete;
  BatchPause& operator=(const BatchPause&) = delete;
};

class BatchScope {
 public:
  BatchScope() {
    is_in_batch = true;
    resume_batch();
  }

  ~BatchScope() {
    suspend_batch();
    is_in_batch = false;
  }

  BatchScope(const BatchScope&) = delete;
  BatchScope& operator=(const BatchScope&) = delete;
};

}  // namespace

std::uint64_t process_batch(WorkerBag& bag, const YieldCondition& condition) {
  const BatchScope scope;
  return bag.process_tasks(condition);
}

void start_counting_batches() {
  is_counting = true;
  resume_batch();
}

bool is_counting_batches() {
  return is_counting;
}

void suspend_batch() {
  if (std::exchange(is_counted, false)) {
    BatchCounts& counts = get_counts();
    const std::scoped_lock lock(counts.mutex);
    if (--counts.batch_count == 0 && counts.pause_count > 0) {
      counts.has_changed.notify_all();
    }
  }
}

void resume_batch() {
  if (is_counting && is_in_batch && !is_counted) {
    BatchCounts& counts = get_counts();
    std::unique_lock lock(counts.mutex);
    counts.has_changed.wait(lock, [&] { return counts.pause_count == 0; });
    ++counts.batch_count;
    is_counted = true;
  }
}

void call_between_batches(const std::function<void()>& function) {
  const BatchPause pause;
  const std::scoped_lock lock(get_counts().call_mutex);
  function();
}

}  // namespace lifeline::detail
