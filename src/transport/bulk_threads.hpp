#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "transport/transport.hpp"

namespace lifeline::detail {

/// The threads that encrypt, decrypt and copy for the network thread while a Transport moves much data. A
/// handover costs two wake-ups, so below that rate the network thread does this work itself. The process's
/// Executor is not used, since a ping would wait there behind user code.
class BulkThreads {
 public:
  BulkThreads(const TransportOptions& options, const TransportCounters& counters, Duration tick_period);

  /// Records that a read or write of about `size` bytes is due, and returns whether it should be posted.
  /// `stream` identifies its connection and direction.
  bool choose_bulk_thread(const void* stream, std::size_t size);

  /// Calls `operation` on one of the threads, with a duplicate of `descriptor`, so that the caller may close
  /// its own. Returns false if the process is out of descriptors or threads.
  bool post_operation(int descriptor, std::function<void(int descriptor)> operation);

  void on_tick();

 private:
  /// Its destructor completes the posted operations.
  struct Pool {
    explicit Pool(std::size_t thread_count);

    asio::io_context io_context;
    std::vector<std::jthread> threads;  ///< Fewer than requested if the process has reached its limit.
    asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  };

  [[nodiscard]] std::int64_t get_tick_byte_count() const;

  const std::size_t thread_count_;
  const std::int64_t min_tick_byte_count_;
  const TransportCounters& counters_;
  std::int64_t byte_count_before_tick_ = 0;
  std::int64_t previous_tick_byte_count_ = 0;
  const bool takes_single_stream_;
  const void* last_stream_ = nullptr;  ///< Of the latest large operation.
  int shared_tick_count_ = 0;  ///< Positive if the stream has changed in this tick or the previous one.
  std::optional<Pool> pool_;   ///< Started by the first operation.
};

}  // namespace lifeline::detail
