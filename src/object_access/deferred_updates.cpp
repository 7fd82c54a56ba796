#include "object_access/deferred_updates.hpp"

#include <ranges>
#include <utility>

#include "object_store/packed_updates.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

std::size_t DeferredUpdates::get_batch_bytes(const SharedBytes& batch) {
  constexpr std::size_t overhead_bytes = 96;
  return batch.size() + overhead_bytes;
}

void DeferredUpdates::count_batch(const SharedBytes& batch) {
  byte_count_ += get_batch_bytes(batch);
  confirming_batch_count_ += may_hold_confirmation(batch.get_view()) ? 1 : 0;
}

void DeferredUpdates::add_batch(SharedBytes batch) {
  if (!batch.empty()) {
    count_batch(batches_.emplace_back(std::move(batch)));
  }
}

void DeferredUpdates::apply_flush(DeferredFlush flush, ChannelWriter& channels) {
  check_invariant(flush.consumed_batch_count <= batches_.size(),
                  "a flush consumes only batches that its shard holds");
  for (std::uint64_t index = 0; index < flush.consumed_batch_count; ++index) {
    byte_count_ -= get_batch_bytes(batches_.front());
    confirming_batch_count_ -= may_hold_confirmation(batches_.front().get_view()) ? 1 : 0;
    batches_.pop_front();
  }
  for (SharedBytes& batch : std::views::reverse(flush.retained_batches)) {
    count_batch(batches_.emplace_front(std::move(batch)));
  }
  for (auto& [target, payload] : flush.payloads) {
    channels.send_payload(target, std::move(payload));
  }
}

}  // namespace lifeline::detail
