#include "workers/result_compactor.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "lifeline/detail/result_encoding.hpp"
#include "program/merge_duration.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_combined_delta_count = 16;
constexpr WorkerClock::duration min_sample_interval = std::chrono::milliseconds(20);
constexpr WorkerClock::duration max_sample_interval = std::chrono::milliseconds(250);

bool is_small(const Bytes& delta) {
  return count_expanded_bytes(delta) < min_large_result_size;
}

}  // namespace

bool ResultCompactor::is_merge_slow(Duration merge_duration, std::uint32_t worker_count) {
  return merge_duration * static_cast<Duration::rep>(min_combined_delta_count * worker_count) >
         max_merge_backlog_duration;
}

void ResultCompactor::prepare_publication(const Application& application, std::uint64_t collection_count,
                                          Publication& publication, bool is_eager) {
  discard_collected_deltas(collection_count);
  pending_delta_ = publication.result_delta;
  pending_combination_.clear();
  if (pending_delta_.empty() || deltas_.empty()) {
    return;
  }
  is_eager = is_eager && is_small(pending_delta_) && std::ranges::all_of(deltas_, is_small);
  if (!is_eager && (deltas_.size() < min_combined_delta_count || total_size_ < 2 * deltas_.front().size())) {
    return;
  }
  const auto start_time = WorkerClock::now();
  const std::unique_ptr<ResultAccumulator> accumulator = application.make_accumulator();
  for (const Bytes& delta : deltas_) {
    accumulator->merge(delta);
  }
  const auto merge_start_time = WorkerClock::now();
  accumulator->merge(pending_delta_);
  if (is_eager) {
    const auto now = WorkerClock::now();
    record_merge_duration(now - merge_start_time);
    next_sample_time_ = now + std::clamp(200 * (now - start_time), min_sample_interval, max_sample_interval);
  }
  pending_combination_ = accumulator->encode_result();
  publication.combined_result = {.bytes = pending_combination_, .collection_count = collection_count_};
}

bool ResultCompactor::confirm_publication(std::uint64_t collection_count) {
  const bool is_combined = collection_count == collection_count_ && !pending_combination_.empty();
  const bool has_added_delta = !is_combined && !pending_delta_.empty();
  if (is_combined) {
    deltas_.clear();
    total_size_ = 0;
    pending_delta_ = std::exchange(pending_combination_, {});
  }
  discard_collected_deltas(collection_count);
  if (!pending_delta_.empty()) {
    total_size_ += pending_delta_.size();
    deltas_.push_back(std::exchange(pending_delta_, {}));
  }
  return has_added_delta;
}

void ResultCompactor::discard_collected_deltas(std::uint64_t collection_count) {
  if (collection_count != collection_count_) {
    collection_count_ = collection_count;
    deltas_.clear();
    total_size_ = 0;
  }
}

}  // namespace lifeline::detail
