#pragma once

#include <map>
#include <memory>
#include <optional>

#include "lifeline/detail/application.hpp"
#include "wire/value_handle.hpp"

namespace lifeline::detail {

/// Small enough that a link of 32 kB/s delivers one piece per second, which shows that its source is alive.
inline constexpr std::size_t value_piece_size = std::size_t{32} << 10U;

/// The prefix of a large value that this process has. It only grows.
class ValueBuffer {
 public:
  explicit ValueBuffer(ValueId id) : id_(id) {}

  [[nodiscard]] const ValueId& get_id() const { return id_; }
  [[nodiscard]] BytesView get_prefix() const { return is_complete() ? value_.get_view() : prefix_; }
  [[nodiscard]] std::uint64_t count_pieces() const;
  [[nodiscard]] bool is_complete() const { return !value_.empty(); }

  /// Adds the part of `bytes` that lies beyond the prefix. `bytes` consists of whole pieces, and starts at
  /// `offset`, which is not beyond the prefix. Throws InvariantViolation if the completed value has another
  /// hash than its id.
  void write_pieces(std::uint64_t offset, BytesView bytes);

 private:
  friend class Value;
  friend class ValueStore;

  ValueId id_;
  Bytes prefix_;  ///< Moves to `value_` when it is complete.
  std::uint64_t prefix_hash_ = 0;
  SharedBytes value_;
};

/// A value of any size, whose bytes may still be missing. While it exists, this process keeps them, and its
/// node sends them to others on request.
class Value {
 public:
  Value() = default;

  [[nodiscard]] ValueHandle get_handle() const;

  /// Returns nothing while a part is missing.
  [[nodiscard]] std::optional<SharedBytes> find_bytes() const;
  [[nodiscard]] bool is_complete() const { return !buffer_ || buffer_->is_complete(); }

  /// Null for an inline value.
  [[nodiscard]] const std::shared_ptr<ValueBuffer>& get_buffer() const { return buffer_; }

 private:
  friend class ValueStore;

  explicit Value(SharedBytes inline_bytes) : inline_bytes_(std::move(inline_bytes)) {}
  explicit Value(std::shared_ptr<ValueBuffer> buffer) : buffer_(std::move(buffer)) {}

  SharedBytes inline_bytes_;
  std::shared_ptr<ValueBuffer> buffer_;
};

/// Finds the large values of one process by id, so that it holds each of them once. It owns none.
class ValueStore {
 public:
  /// Returns the value of `handle`, with the bytes that this process has so far.
  Value open_value(const ValueHandle& handle);

  /// Returns null unless a Value with `id` exists.
  [[nodiscard]] std::shared_ptr<ValueBuffer> find_buffer(const ValueId& id) const;

  /// Each call of the returned function hashes a bounded part of `bytes`. The store must outlive it.
  PendingValue<Value> start_adding(SharedBytes bytes);

  /// Like start_adding(), for a caller that may block for the time of the hashing.
  Value add_value(SharedBytes bytes);

 private:
  std::map<ValueId, std::weak_ptr<ValueBuffer>> buffers_;
};

}  // namespace lifeline::detail
