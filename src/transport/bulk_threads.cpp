#include "transport/bulk_threads.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>

#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

/// Less data costs about as much as its handover.
constexpr std::size_t min_operation_size = 16 * 1024;

}  // namespace

BulkThreads::BulkThreads(const TransportOptions& options, const TransportCounters& counters,
                         Duration tick_period)
    : thread_count_(options.bulk_thread_count),
      min_tick_byte_count_(
          static_cast<std::uint64_t>(options.min_bulk_bytes_per_second * to_seconds(tick_period))),
      counters_(counters) {}

BulkThreads::Pool::Pool(std::size_t thread_count) {
  try {
    while (threads.size() < thread_count) {
      threads.emplace_back([this] {
        mark_runtime_thread();
        io_context.run();
      });
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): see `threads`.
  }
}

std::uint64_t BulkThreads::get_tick_byte_count() const {
  return counters_.sent_bytes + counters_.received_bytes - byte_count_before_tick_;
}

bool BulkThreads::is_worthwhile(std::size_t size) const {
  return size >= min_operation_size && thread_count_ > 0 &&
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
  previous_tick_byte_count_ = get_tick_byte_count();
  byte_count_before_tick_ += previous_tick_byte_count_;
}

}  // namespace lifeline::detail
