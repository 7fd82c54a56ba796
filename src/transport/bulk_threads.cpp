#include "transport/bulk_threads.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>

#include "wire/thread_reserve.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

/// Less data costs about as much as its handover.
constexpr std::size_t min_operation_size = 16 * 1024;

/// This much of each message does not count toward the rate, since handing it over costs as much as
/// encrypting that.
constexpr std::size_t uncounted_message_size = 256;

}  // namespace

BulkThreads::BulkThreads(const TransportOptions& options, const TransportCounters& counters,
                         Duration tick_period)
    : thread_count_(options.bulk_thread_count),
      min_tick_byte_count_(
          static_cast<std::int64_t>(options.min_bulk_bytes_per_second * to_seconds(tick_period))),
      counters_(counters),
      takes_single_stream_(options.posts_single_stream) {}

BulkThreads::Pool::Pool(std::size_t thread_count) {
  const auto start_thread = [this] {
    threads.emplace_back([this] {
      mark_runtime_thread();
      io_context.run();
    });
  };
  while (threads.size() < thread_count && start_optional_thread(start_thread)) {
  }
}

std::int64_t BulkThreads::get_tick_byte_count() const {
  const std::uint64_t message_count = counters_.sent_message_count + counters_.received_message_count;
  return static_cast<std::int64_t>(counters_.sent_bytes + counters_.received_bytes) -
         static_cast<std::int64_t>(message_count * uncounted_message_size) - byte_count_before_tick_;
}

bool BulkThreads::choose_bulk_thread(const void* stream, std::size_t size) {
  if (size < min_operation_size || thread_count_ == 0) {
    return false;
  }
  if (last_stream_ != stream && last_stream_ != nullptr) {
    shared_tick_count_ = 2;
  }
  last_stream_ = stream;
  return (shared_tick_count_ > 0 || takes_single_stream_) &&
         std::max(previous_tick_byte_count_, get_tick_byte_count()) >= min_tick_byte_count_;
}

bool BulkThreads::post_operation(int descriptor, std::function<void(int descriptor)> operation) {
  if (!pool_) {
    pool_.emplace(thread_count_);
  }
  const int duplicate = pool_->threads.empty() ? -1 : fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  if (duplicate >= 0) {
    asio::post(pool_->io_context, [duplicate, operation = std::move(operation)] {
      operation(duplicate);
      close(duplicate);
    });
  }
  return duplicate >= 0;
}

void BulkThreads::on_tick() {
  shared_tick_count_ = std::max(shared_tick_count_ - 1, 0);
  previous_tick_byte_count_ = get_tick_byte_count();
  byte_count_before_tick_ += previous_tick_byte_count_;
}

}  // namespace lifeline::detail
