#include "workers/result_buffer.hpp"

#include "os/thread_pool.hpp"
#include "program/pending_future.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_inline_entry_count = 8192;

}  // namespace

void ResultBuffer::announce_entries(std::size_t entry_count) {
  const std::scoped_lock lock(mutex_);
  announced_count_ += entry_count;
}

void ResultBuffer::insert_entries(WorkerBag& bag, std::size_t entry_count) {
  std::exception_ptr error;
  try {
    std::call_once(table_creation_, [&] { table_ = bag.make_result_table(); });
    bag.insert_detached_part(*table_);
  } catch (...) {
    error = std::current_exception();
  }
  const std::scoped_lock lock(mutex_);
  error_ = error_ ? error_ : error;
  inserted_count_ += entry_count;
  progress_.notify_one();
}

PendingValue<std::vector<Bytes>> ResultBuffer::start_encoding() {
  auto [job, future] =
      package_job<std::vector<Bytes>>([self = shared_from_this()] { return self->take_deltas(); });
  std::unique_lock lock(mutex_);
  const bool can_run_inline = !is_network_thread() && inserted_count_ == announced_count_ &&
                              announced_count_ <= max_inline_entry_count;
  lock.unlock();
  (can_run_inline ? get_inline_executor() : get_thread_pool()).post_job(std::move(job));
  return make_pending_value(std::move(future));
}

std::vector<Bytes> ResultBuffer::take_deltas() {
  std::unique_lock lock(mutex_);
  progress_.wait(lock, [this] { return inserted_count_ == announced_count_; });
  if (error_) {
    std::rethrow_exception(error_);
  }
  return std::exchange(table_, nullptr)->take_deltas();
}

}  // namespace lifeline::detail
