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

  /// Whether a read or write of about `size` bytes should be posted.
  [[nodiscard]] bool is_worthwhile(std::size_t size) const;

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

  [[nodiscard]] std::uint64_t get_tick_byte_count() const;

  const std::size_t thread_count_;
  const std::uint64_t min_tick_byte_count_;
  const TransportCounters& counters_;
  std::uint64_t byte_count_before_tick_ = 0;
  std::uint64_t previous_tick_byte_count_ = 0;
  std::optional<Pool> pool_;  ///< Started by the first operation.
};

}  // namespace lifeline::detail
