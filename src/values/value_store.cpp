#include "values/value_store.hpp"

#include <algorithm>
#include <utility>

#include "wire/hash.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// About 5 ms of the network thread.
constexpr std::size_t hashed_size_per_poll = std::size_t{32} << 20U;

/// Returns the hash of a prefix with hash `hash` that is extended by `pieces`.
std::uint64_t extend_hash(std::uint64_t hash, BytesView pieces) {
  for (std::size_t offset = 0; offset < pieces.size(); offset += value_piece_size) {
    hash = hash_pair(hash_bytes(pieces.substr(offset, value_piece_size)), hash);
  }
  return hash;
}

}  // namespace

std::uint64_t ValueBuffer::count_pieces() const {
  return (get_prefix().size() + value_piece_size - 1) / value_piece_size;
}

void ValueBuffer::write_pieces(std::uint64_t offset, BytesView bytes) {
  const std::size_t prefix_size = get_prefix().size();
  const std::uint64_t end = offset + bytes.size();
  check_invariant(
      offset <= prefix_size && (end == id_.size || (end < id_.size && end % value_piece_size == 0)),
      "a value grows by whole pieces, without a gap and up to its size");
  if (end <= prefix_size) {
    return;
  }
  bytes.remove_prefix(prefix_size - offset);
  prefix_.reserve(id_.size);
  prefix_.append(bytes);
  prefix_hash_ = extend_hash(prefix_hash_, bytes);
  if (end == id_.size) {
    check_invariant(prefix_hash_ == id_.hash, "a received value has the hash of its id");
    value_ = SharedBytes(std::exchange(prefix_, {}));
  }
}

ValueHandle Value::get_handle() const {
  return buffer_ ? ValueHandle{.id = buffer_->get_id()} : ValueHandle{.inline_bytes = inline_bytes_};
}

std::optional<SharedBytes> Value::find_bytes() const {
  if (!is_complete()) {
    return std::nullopt;
  }
  return buffer_ ? buffer_->value_ : inline_bytes_;
}

Value ValueStore::open_value(const ValueHandle& handle) {
  if (!handle.id) {
    return Value(handle.inline_bytes);
  }
  check_invariant(handle.id->size > max_inline_value_size && handle.id->size <= max_value_size,
                  "the size of a value id is above max_inline_value_size, and at most max_value_size");
  std::shared_ptr<ValueBuffer> buffer = find_buffer(*handle.id);
  if (!buffer) {
    std::erase_if(buffers_, [](const auto& entry) { return entry.second.expired(); });
    buffer = std::make_shared<ValueBuffer>(*handle.id);
    buffers_[*handle.id] = buffer;
  }
  return Value(std::move(buffer));
}

std::shared_ptr<ValueBuffer> ValueStore::find_buffer(const ValueId& id) const {
  const auto entry = buffers_.find(id);
  return entry == buffers_.end() ? nullptr : entry->second.lock();
}

PendingValue<Value> ValueStore::start_adding(SharedBytes bytes) {
  if (bytes.size() <= max_inline_value_size) {
    return make_ready_value(Value(std::move(bytes)));
  }
  return [this, bytes = std::move(bytes), hashed = ValueId(), value = Value()]() mutable {
    const BytesView part = bytes.get_view().substr(hashed.size, hashed_size_per_poll);
    hashed = {.hash = extend_hash(hashed.hash, part), .size = hashed.size + part.size()};
    if (hashed.size < bytes.size()) {
      return std::optional<Value>();
    }
    value = open_value({.id = hashed});
    if (!value.is_complete()) {
      value.buffer_->prefix_ = Bytes();
      value.buffer_->value_ = bytes;
    }
    return std::optional(value);
  };
}

Value ValueStore::add_value(SharedBytes bytes) {
  const PendingValue<Value> poll_value = start_adding(std::move(bytes));
  std::optional<Value> value;
  while (!value) {
    value = poll_value();
  }
  return *value;
}

}  // namespace lifeline::detail
