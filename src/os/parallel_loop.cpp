#include "lifeline/detail/parallel_loop.hpp"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>
#include <set>
#include <utility>

#include "os/memory.hpp"
#include "os/system.hpp"
#include "os/thread_limit.hpp"
#include "os/thread_pool.hpp"
#include "wire/user_code.hpp"
#include "wire/user_code_lock.hpp"

namespace lifeline::detail {
namespace {

/// The loops are bound by page faults and by their serial parts, so further threads would gain little.
constexpr std::size_t max_thread_count = 16;

/// Bounds the memory of the iterations that wait for their commit.
constexpr std::size_t max_uncommitted_count = 4 * max_thread_count;

thread_local bool is_in_parallel_loop = false;
std::atomic<bool> has_single_thread = false;

class ParallelLoop {
 public:
  ParallelLoop(std::size_t count, const LoopBody& body, const LoopBody& commit)
      : count_(count), body_(body), commit_(commit) {}

  void run_iterations() {
    std::unique_lock lock(mutex_);
    ++running_thread_count_;
    while (next_index_ < count_ && !error_) {
      if (commit_ && next_index_ >= committed_count_ + max_uncommitted_count) {
        progress_.wait(lock);
        continue;
      }
      const std::size_t index = next_index_++;
      call_unlocked(body_, index, lock);
      if (commit_) {
        finished_indices_.insert(index);
        commit_finished_indices(lock);
      }
    }
    if (--running_thread_count_ == 0) {
      progress_.notify_all();
    }
  }

  /// Follows run_iterations(). A helper that starts later finds no iteration, and uses neither function.
  void finish_loop() {
    std::unique_lock lock(mutex_);
    progress_.wait(lock, [this] { return running_thread_count_ == 0; });
    if (error_) {
      std::rethrow_exception(error_);
    }
  }

 private:
  /// The thread that finishes the next index also commits the later ones that are waiting. Waking another
  /// thread for each commit would put the wake-up latency into the serial part of the loop.
  void commit_finished_indices(std::unique_lock<std::mutex>& lock) {
    while (finished_indices_.erase(committed_count_) > 0) {
      call_unlocked(commit_, committed_count_, lock);
      if (++committed_count_ % (max_uncommitted_count / 2) == 0 || error_) {
        progress_.notify_all();
      }
    }
  }

  /// Does nothing once a call has failed.
  void call_unlocked(const LoopBody& function, std::size_t index, std::unique_lock<std::mutex>& lock) {
    if (error_) {
      return;
    }
    std::exception_ptr error;
    lock.unlock();
    try {
      function(index);
    } catch (...) {
      error = std::current_exception();
    }
    lock.lock();
    error_ = error_ ? error_ : error;
  }

  std::size_t count_;
  const LoopBody& body_;
  const LoopBody& commit_;
  std::mutex mutex_;
  std::condition_variable progress_;
  std::size_t running_thread_count_ = 0;
  std::size_t next_index_ = 0;
  std::size_t committed_count_ = 0;
  std::set<std::size_t> finished_indices_;  ///< Whose commit has not begun.
  std::exception_ptr error_;
};

}  // namespace

void set_single_threaded(bool value) {
  has_single_thread = value;
}

bool is_single_threaded() {
  return has_single_thread;
}

void run_parallel_loop(std::size_t count, const LoopBody& body, const LoopBody& commit) {
  const std::size_t thread_count =
      is_in_parallel_loop || is_single_threaded() || holds_user_code_lock() || count <= 1
          ? 1
          : std::min({count, get_allowed_cpus().size(), max_thread_count});
  const auto loop = std::make_shared<ParallelLoop>(count, body, commit);
  for (std::size_t index = 1; index < thread_count; ++index) {
    get_thread_pool().post_job([loop, origin = get_thread_role().origin] {
      const UserCodeScope scope;
      get_thread_role().origin = origin;
      is_in_parallel_loop = true;
      loop->run_iterations();
      is_in_parallel_loop = false;
    });
  }
  const bool was_in_parallel_loop =
      std::exchange(is_in_parallel_loop, is_in_parallel_loop || thread_count > 1);
  loop->run_iterations();
  is_in_parallel_loop = was_in_parallel_loop;
  loop->finish_loop();
}

void reserve_more_bytes(Bytes& bytes, std::size_t size) {
  constexpr std::size_t block_size = std::size_t{4} << 20U;
  constexpr std::size_t min_block_count = 4;
  bytes.reserve(bytes.size() + size + (size / 16));
  if (size < min_block_count * block_size) {
    return;
  }
  char* const unused_capacity = bytes.data() + bytes.size();
  run_parallel_loop(size / block_size, [&](std::size_t index) {
    populate_pages(unused_capacity + (index * block_size), block_size);
  });
}

}  // namespace lifeline::detail
