#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace lifeline::detail {

using Bytes = std::string;
using BytesView = std::string_view;

/// A SharedBytes of this size or more is sent and decoded without a copy, because a copy on the network
/// thread would delay heartbeats in proportion to its size (journal/large-messages.md).
inline constexpr std::size_t min_zero_copy_size = std::size_t{1} << 20U;

/// Finds the owner of a range inside a large SharedBytes, so that a view into one can be retained.
class LargeBufferRegistry {
 public:
  /// The instance is never destroyed, since detached threads release buffers.
  static LargeBufferRegistry& get_instance() {
    static auto* const registry = new LargeBufferRegistry();
    return *registry;
  }

  std::shared_ptr<const Bytes> register_buffer(Bytes bytes) {
    std::shared_ptr<const Bytes> buffer(new Bytes(std::move(bytes)), [this](const Bytes* released) {
      const std::unique_ptr<const Bytes> owner(released);
      const std::scoped_lock lock(mutex_);
      buffers_.erase(released->data());
    });
    const std::scoped_lock lock(mutex_);
    buffers_.emplace(buffer->data(), Entry{std::to_address(buffer->end()), buffer});
    return buffer;
  }

  /// Returns null unless a registered buffer contains `range`.
  std::shared_ptr<const Bytes> find_owner(BytesView range) {
    const std::scoped_lock lock(mutex_);
    const auto entry = buffers_.lower_bound(range.data());
    const bool is_inside =
        entry != buffers_.end() && !std::less()(entry->second.end, std::to_address(range.end()));
    return is_inside ? entry->second.buffer.lock() : nullptr;
  }

 private:
  struct Entry {
    const char* end;
    std::weak_ptr<const Bytes> buffer;
  };

  std::mutex mutex_;
  std::map<const char*, Entry, std::greater<>> buffers_;  ///< By start address.
};

/// An immutable byte string that is cheap to copy and safe to share between threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(Bytes bytes) : size_(bytes.size()) {
    if (size_ > 0) {
      auto buffer = size_ < min_zero_copy_size
                        ? std::make_shared<const Bytes>(std::move(bytes))
                        : LargeBufferRegistry::get_instance().register_buffer(std::move(bytes));
      const char* const data = buffer->data();
      data_ = {std::move(buffer), data};
    }
  }

  /// Copies `range`, unless it is large and lies inside another SharedBytes.
  static SharedBytes retain_range(BytesView range) {
    const auto owner =
        range.size() < min_zero_copy_size ? nullptr : LargeBufferRegistry::get_instance().find_owner(range);
    if (!owner) {
      return SharedBytes(Bytes(range));
    }
    SharedBytes slice;
    slice.data_ = {owner, range.data()};
    slice.size_ = range.size();
    return slice;
  }

  /// Returns a part that shares this buffer, and keeps all of it alive. Requires `offset + size <= size()`.
  [[nodiscard]] SharedBytes make_slice(std::size_t offset, std::size_t size) const {
    SharedBytes slice;
    if (size > 0) {
      slice.data_ = {data_, data_.get() + offset};
      slice.size_ = size;
    }
    return slice;
  }

  [[nodiscard]] BytesView get_view() const { return {data_.get(), size()}; }
  [[nodiscard]] std::size_t size() const { return data_ ? size_ : 0; }
  [[nodiscard]] bool empty() const { return !data_; }

  friend bool operator==(const SharedBytes& left, const SharedBytes& right) {
    return left.size() == right.size() && (left.data_ == right.data_ || left.get_view() == right.get_view());
  }

 private:
  std::shared_ptr<const char> data_;
  std::size_t size_ = 0;  ///< Valid unless `data_` is null.
};

/// Releases each part once it is copied.
inline Bytes concatenate_bytes(std::vector<SharedBytes> parts) {
  std::size_t size = 0;
  for (const SharedBytes& part : parts) {
    size += part.size();
  }
  Bytes bytes;
  bytes.reserve(size);
  for (SharedBytes& part : parts) {
    bytes.append(std::exchange(part, {}).get_view());
  }
  return bytes;
}

/// A large value that is missing from an encoding, and belongs at its `offset`.
struct Splice {
  std::uint64_t offset = 0;
  SharedBytes bytes;
};

/// In order of offset.
using Splices = std::vector<Splice>;

inline std::size_t count_spliced_bytes(const Splices& splices) {
  std::size_t size = 0;
  for (const Splice& splice : splices) {
    size += splice.bytes.size();
  }
  return size;
}

/// An encoding that shares its large values instead of containing them. It is encoded like the bytes that it
/// stands for, and decoded without splices.
struct SplicedBytes {
  SplicedBytes() = default;
  // NOLINTBEGIN(google-explicit-constructor): plain bytes are the common case.
  SplicedBytes(Bytes plain_bytes) : bytes(std::move(plain_bytes)) {}
  SplicedBytes(SharedBytes other_bytes, Splices large_values = {})
      : bytes(std::move(other_bytes)), splices(std::move(large_values)) {}
  // NOLINTEND(google-explicit-constructor)

  [[nodiscard]] std::size_t size() const { return bytes.size() + count_spliced_bytes(splices); }
  [[nodiscard]] bool empty() const { return bytes.empty(); }

  // NOLINTBEGIN(*-non-private-member-variables-in-classes)
  SharedBytes bytes;
  Splices splices;
  // NOLINTEND(*-non-private-member-variables-in-classes)
};

}  // namespace lifeline::detail
