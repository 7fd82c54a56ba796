#include "os/thread_pool.hpp"

#include <pthread.h>

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "os/signals.hpp"
#include "os/system.hpp"
#include "wire/thread_reserve.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_used_cpu_count = 32;

/// Lets short jobs proceed while long ones occupy a thread for each CPU.
constexpr std::size_t spare_thread_count = 4;

/// An asio::thread_pool would start all its threads at once, and most processes need one or none.
class ThreadPool final : public Executor {
 public:
  void post_job(std::function<void()> job) override {
    if (++unfinished_job_count_ > thread_count_ && thread_count_ < max_thread_count_) {
      add_thread();
    }
    asio::post(context_, [this, job = std::move(job)]() mutable {
      std::exchange(job, {})();
      --unfinished_job_count_;
    });
  }

  void wake_network_thread() override { send_notification(); }

  [[nodiscard]] bool is_idle() const { return unfinished_job_count_ == 0; }

 private:
  void add_thread() {
    const std::scoped_lock lock(mutex_);
    if (thread_count_ == max_thread_count_) {
      return;
    }
    const auto start_thread = [this] {
      std::thread([this] {
        mark_runtime_thread();
        context_.run();
      }).detach();
      ++thread_count_;
    };
    if (thread_count_ >= spare_thread_count) {
      start_optional_thread(start_thread);
      return;
    }
    try {
      start_thread();
    } catch (const std::system_error&) {
      if (thread_count_ == 0) {
        throw;  // With at least one thread, the jobs only take longer.
      }
    }
  }

  asio::io_context context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  std::size_t max_thread_count_ =
      std::min(get_allowed_cpus().size(), max_used_cpu_count) + spare_thread_count;
  std::mutex mutex_;
  std::atomic<std::size_t> thread_count_ = 0;
  std::atomic<std::size_t> unfinished_job_count_ = 0;
};

}  // namespace

Executor& get_thread_pool() {
  static ThreadPool* pool = [] {
    // A forked child has none of the threads.
    ::pthread_atfork(nullptr, nullptr, [] { pool = new ThreadPool(); });
    return new ThreadPool();
  }();
  return *pool;
}

bool is_thread_pool_idle() {
  return static_cast<const ThreadPool&>(get_thread_pool()).is_idle();
}

}  // namespace lifeline::detail
