#include "program/task_scope.hpp"

#include <condition_variable>
#include <mutex>

namespace lifeline::detail {
namespace {

struct ScopeCounts {
  std::mutex mutex;
  std::condition_variable has_changed;
  int scope_count = 0;
  int exclusion_count = 0;
};

ScopeCounts& get_counts() {
  static auto& counts = *new ScopeCounts();  // An abandoned worker may outlive `main`.
  return counts;
}

constinit thread_local bool is_in_scope = false;

void begin_scope() {
  ScopeCounts& counts = get_counts();
  std::unique_lock lock(counts.mutex);
  counts.has_changed.wait(lock, [&] { return counts.exclusion_count == 0; });
  ++counts.scope_count;
  is_in_scope = true;
}

void end_scope() {
  ScopeCounts& counts = get_counts();
  const std::scoped_lock lock(counts.mutex);
  --counts.scope_count;
  is_in_scope = false;
  if (counts.exclusion_count > 0) {
    counts.has_changed.notify_all();
  }
}

bool has_no_other_scope() {
  return get_counts().scope_count == (is_in_scope ? 1 : 0);
}

}  // namespace

TaskScope::TaskScope() {
  begin_scope();
}

TaskScope::~TaskScope() {
  if (is_in_scope) {
    end_scope();
  }
}

void call_outside_task_scope(const std::function<void()>& function) {
  if (!is_in_scope) {
    return function();
  }
  end_scope();
  function();
  begin_scope();
}

TaskExclusion::TaskExclusion() {
  const std::scoped_lock lock(get_counts().mutex);
  ++get_counts().exclusion_count;
}

TaskExclusion::~TaskExclusion() {
  const std::scoped_lock lock(get_counts().mutex);
  --get_counts().exclusion_count;
  get_counts().has_changed.notify_all();
}

bool TaskExclusion::wait_for_other_scopes(Duration timeout) {
  std::unique_lock lock(get_counts().mutex);
  return get_counts().has_changed.wait_for(lock, timeout, has_no_other_scope);
}

void TaskExclusion::wait_for_other_scopes() {
  std::unique_lock lock(get_counts().mutex);
  get_counts().has_changed.wait(lock, has_no_other_scope);
}

}  // namespace lifeline::detail
