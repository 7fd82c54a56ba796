#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "workers/worker.hpp"

namespace lifeline::detail {

/// The threads of a pool: one per worker, the spare threads, and the monitor. The monitor starts the spare
/// threads. While a request to busy workers is pending, it also publishes for each worker that cannot answer
/// because it is inside a long task.
class WorkerThreads {
 public:
  WorkerThreads(std::shared_ptr<SharedScheduler> scheduler, std::shared_ptr<const Program> program,
                WorkerPoolOptions options);

  /// Shuts the scheduler down, and detaches the threads that are inside a task.
  ~WorkerThreads();

  WorkerThreads(const WorkerThreads&) = delete;
  WorkerThreads& operator=(const WorkerThreads&) = delete;

 private:
  struct Entry {
    std::shared_ptr<Worker> worker;  ///< It outlives its thread, because it mirrors state of the chunk pool.
    std::thread thread;
  };

  void run_monitor();
  void start_thread(std::uint32_t thread_index);
  bool start_spare_thread(const SpareSlot& slot);
  void release_ended_threads();
  [[nodiscard]] std::int64_t get_resident_bytes() const;
  void end_threads();

  std::shared_ptr<SharedScheduler> scheduler_;
  std::shared_ptr<const Program> program_;
  WorkerPoolOptions options_;
  std::vector<Entry> entries_;  ///< By thread index. While the monitor runs, no other thread touches them.
  std::int64_t max_resident_bytes_ = 0;
  std::thread monitor_thread_;
};

}  // namespace lifeline::detail
