#pragma once

#include <algorithm>
#include <iterator>
#include <utility>

#include "lifeline/detail/key_record.hpp"

namespace lifeline::detail {

/// Collects records of one format in blocks of about `record_block_size`, which have no spare capacity.
class BlockWriter {
 public:
  explicit BlockWriter(RecordFormat format) : format_(format) {}

  /// Returns room for `size` bytes. commit_record() states how many of them hold a record.
  [[gnu::always_inline]] char* reserve_record(std::size_t size) {
    if (size > buffer_.size() - offset_) [[unlikely]] {
      open_block(size);
    }
    return buffer_.data() + offset_;
  }

  [[gnu::always_inline]] void commit_record(const char* end) {
    offset_ = static_cast<std::size_t>(end - buffer_.data());
  }

  [[gnu::always_inline]] void add_encoding(BytesView encoding) {
    commit_record(write_bytes(reserve_record(encoding.size()), encoding.data(), encoding.size()));
  }

  /// Requires the general format.
  [[gnu::always_inline]] void add_record(const KeyRecord& record) {
    commit_record(write_record(reserve_record(get_max_encoded_size(record)), record));
  }

  [[nodiscard]] std::size_t get_byte_count() const { return closed_byte_count_ + offset_; }

  /// Appends all blocks to `output`, and leaves this writer empty.
  void move_blocks(RecordBlocks& output) {
    close_block();
    closed_byte_count_ = 0;
    std::ranges::move(std::exchange(blocks_, {}), std::back_inserter(output));
  }

  /// Appends the first `byte_count` bytes to `output`, and keeps the others. They must end with a record.
  void move_first_blocks(RecordBlocks& output, std::size_t byte_count) {
    close_block();
    closed_byte_count_ -= byte_count;
    for (RecordBlock& block : std::exchange(blocks_, {})) {
      const BytesView bytes = block.bytes.get_view();
      const std::size_t moved_size = std::min(byte_count, bytes.size());
      byte_count -= moved_size;
      if (moved_size == 0 || moved_size == bytes.size()) {
        (moved_size == 0 ? blocks_ : output).push_back(std::move(block));
      } else {
        output.push_back({format_, SharedBytes(Bytes(bytes.substr(0, moved_size)))});
        blocks_.push_back({format_, SharedBytes(Bytes(bytes.substr(moved_size)))});
      }
    }
  }

 private:
  /// The buffer grows to its full size in steps, since many writers get only a few records.
  [[gnu::noinline]] void open_block(std::size_t size) {
    if (offset_ + size > record_block_size) {
      close_block();
    }
    const std::size_t grown_size =
        std::min(std::max(8 * (offset_ + size), buffer_.size()), record_block_size);
    buffer_.resize(std::max(offset_ + size, grown_size));
  }

  void close_block() {
    if (offset_ > 0) {
      blocks_.push_back({format_, SharedBytes(buffer_.substr(0, offset_))});
      closed_byte_count_ += std::exchange(offset_, 0);
    }
  }

  RecordFormat format_;
  Bytes buffer_;
  std::size_t offset_ = 0;
  RecordBlocks blocks_;
  std::size_t closed_byte_count_ = 0;
};

}  // namespace lifeline::detail
