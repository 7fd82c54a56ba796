#include "lifeline/detail/object_access.hpp"

namespace lifeline::detail {

std::size_t allocate_buffer_index() noexcept {
  static std::size_t buffer_count = 0;
  return buffer_count++;
}

void ObjectAccess::add_buffer(std::size_t index, std::unique_ptr<DeferredBuffer> (*make_buffer)()) {
  buffers_.resize(std::max(buffers_.size(), index + 1));
  buffers_[index] = make_buffer();
}

Bytes ObjectAccess::take_deferred_updates() {
  Bytes batch;
  if (may_have_deferred_updates()) {
    for (const std::unique_ptr<DeferredBuffer>& buffer : buffers_) {
      if (buffer) {
        buffer->take_updates(batch);
      }
    }
    has_deferred_updates_.store(false, std::memory_order_relaxed);
  }
  return batch;
}

void ObjectAccess::clear_caches() {
  cache_ = {};
  buffers_.clear();
  has_deferred_updates_.store(false, std::memory_order_relaxed);
}

}  // namespace lifeline::detail
