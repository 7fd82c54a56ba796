#include "workers/result_compactor.hpp"

#include <utility>

namespace lifeline::detail {
namespace {

constexpr std::size_t min_combined_delta_count = 16;

}  // namespace

void ResultCompactor::prepare_publication(const Application& application, std::uint64_t collection_count,
                                          Publication& publication) {
  discard_collected_deltas(collection_count);
  pending_delta_ = publication.result_delta;
  pending_combination_.clear();
  if (pending_delta_.empty() || deltas_.size() < min_combined_delta_count ||
      total_size_ < 2 * deltas_.front().size()) {
    return;
  }
  const std::unique_ptr<ResultAccumulator> accumulator = application.make_accumulator();
  for (const Bytes& delta : deltas_) {
    accumulator->merge(delta);
  }
  accumulator->merge(pending_delta_);
  pending_combination_ = accumulator->encode_result();
  publication.combined_result = {.bytes = pending_combination_, .collection_count = collection_count_};
}

void ResultCompactor::confirm_publication(std::uint64_t collection_count) {
  if (collection_count == collection_count_ && !pending_combination_.empty()) {
    deltas_.clear();
    total_size_ = 0;
    pending_delta_ = std::exchange(pending_combination_, {});
  }
  discard_collected_deltas(collection_count);
  if (!pending_delta_.empty()) {
    total_size_ += pending_delta_.size();
    deltas_.push_back(std::exchange(pending_delta_, {}));
  }
}

void ResultCompactor::discard_collected_deltas(std::uint64_t collection_count) {
  if (collection_count != collection_count_) {
    collection_count_ = collection_count;
    deltas_.clear();
    total_size_ = 0;
  }
}

}  // namespace lifeline::detail
