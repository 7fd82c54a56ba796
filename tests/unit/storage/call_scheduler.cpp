#include "call_scheduler.hpp"

#include <fcntl.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <random>
#include <string_view>
#include <thread>

namespace lifeline::detail {
namespace {

class Scheduler {
 public:
  Scheduler(const std::vector<ScheduledProcess>& processes, const ScheduleOptions& options)
      : processes_(&processes), options_(&options), random_(options.seed), is_done_(processes.size()) {
    for (const ScheduledProcess& process : processes) {
      calls_until_crash_.push_back(process.may_crash && random_() % 3 == 0 ? draw_call_count() : INT64_MAX);
    }
    calls_until_switch_ = draw_call_count();
  }

  void run_process(std::size_t index) {
    std::unique_lock lock(mutex_);
    has_switched_.wait(lock, [&] { return running_index_ == index; });
    lock.unlock();
    (*processes_)[index].run();
    lock.lock();
    is_done_[index] = true;
    switch_process();
  }

  /// Returns false if the calling process has crashed.
  bool enter_call() {
    std::unique_lock lock(mutex_);
    const std::size_t index = running_index_;
    if (options_->on_call) {
      options_->on_call();
    }
    if (--calls_until_switch_ < 0) {
      switch_process();
      has_switched_.wait(lock, [&] { return running_index_ == index; });
    }
    return --calls_until_crash_[index] >= 0;
  }

  [[nodiscard]] bool hides_write_intents() const { return options_->hides_write_intents; }
  [[nodiscard]] bool refuses_links() const { return options_->refuses_links; }

 private:
  /// Mostly a few calls, and often enough for a whole operation.
  std::int64_t draw_call_count() { return static_cast<std::int64_t>(random_() % (2U << (random_() % 8))); }

  void switch_process() {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < is_done_.size() && index <= started_count_; ++index) {
      if (!is_done_[index]) {
        indices.push_back(index);
      }
    }
    if (!indices.empty()) {
      // Preferring the latest process pauses the earlier ones for long.
      running_index_ = random_() % 2 == 0 ? indices.back() : indices[random_() % indices.size()];
      started_count_ = std::max(started_count_, running_index_ + 1);
      calls_until_switch_ = draw_call_count();
      has_switched_.notify_all();
    }
  }

  const std::vector<ScheduledProcess>* processes_;
  const ScheduleOptions* options_;
  std::mt19937_64 random_;
  std::mutex mutex_;
  std::condition_variable has_switched_;
  std::size_t running_index_ = 0;
  std::size_t started_count_ = 1;
  std::int64_t calls_until_switch_ = 0;
  std::vector<std::int64_t> calls_until_crash_;
  std::vector<bool> is_done_;
};

thread_local Scheduler* thread_scheduler = nullptr;

template <typename Call>
auto schedule_call(const Call& call) -> decltype(call()) {
  if (thread_scheduler != nullptr && !thread_scheduler->enter_call()) {
    errno = EIO;
    return -1;
  }
  return call();
}

}  // namespace

void run_interleaved(const std::vector<ScheduledProcess>& processes, const ScheduleOptions& options) {
  Scheduler scheduler(processes, options);
  std::vector<std::jthread> threads;
  threads.reserve(processes.size());
  for (std::size_t index = 0; index < processes.size(); ++index) {
    threads.emplace_back([&scheduler, index] {
      thread_scheduler = &scheduler;
      scheduler.run_process(index);
    });
  }
}

// NOLINTBEGIN(*-reserved-identifier, cert-dcl*, readability-identifier-naming, misc-use-internal-linkage):
// the linker's names.
extern "C" {
int __real_open(const char* path, int flags, mode_t mode);
int __real_link(const char* source, const char* target);
int __real_rename(const char* source, const char* target);
int __real_unlink(const char* path);
int __real_ftruncate(int descriptor, off_t size);
ssize_t __real_pwritev(int descriptor, const iovec* parts, int count, off_t offset);

int __wrap_open(const char* path, int flags, mode_t mode) {
  const bool is_hidden = thread_scheduler != nullptr && thread_scheduler->hides_write_intents() &&
                         std::string_view(path).find(".writer-") != std::string_view::npos;
  return schedule_call([&] { return __real_open(is_hidden ? "/dev/null" : path, flags & ~O_DSYNC, mode); });
}

int __wrap_link(const char* source, const char* target) {
  if (thread_scheduler != nullptr && thread_scheduler->refuses_links()) {
    errno = EPERM;
    return -1;
  }
  return schedule_call([&] { return __real_link(source, target); });
}

int __wrap_rename(const char* source, const char* target) {
  return schedule_call([&] { return __real_rename(source, target); });
}

int __wrap_unlink(const char* path) {
  return schedule_call([&] { return __real_unlink(path); });
}

int __wrap_ftruncate(int descriptor, off_t size) {
  return schedule_call([&] { return __real_ftruncate(descriptor, size); });
}

ssize_t __wrap_pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  return schedule_call([&] { return __real_pwritev(descriptor, parts, count, offset); });
}

// No test loses power, so a sync would only take time. The same holds for O_DSYNC.
int __wrap_fsync(int /*descriptor*/) {
  return schedule_call([] { return 0; });
}

int __wrap_fdatasync(int /*descriptor*/) {
  return schedule_call([] { return 0; });
}
}
// NOLINTEND(*-reserved-identifier, cert-dcl*, readability-identifier-naming, misc-use-internal-linkage)

}  // namespace lifeline::detail
