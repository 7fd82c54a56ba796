#pragma once

#include <fcntl.h>

#include "lifeline/detail/codec.hpp"
#include "os/files.hpp"

namespace lifeline::detail {

/// Reads a range of a file in order. Throws DecodeError at the end of the range or of the file.
class SectionReader {
 public:
  SectionReader(const std::filesystem::path& path, std::uint64_t offset, std::uint64_t size)
      : file_(path, O_RDONLY), file_size_(file_.read_size()), offset_(offset), remaining_size_(size) {}

  [[nodiscard]] bool is_at_end() const { return remaining_size_ == 0; }
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

  /// The result is valid until the next call.
  BytesView read_bytes(std::uint64_t size) {
    if (size > remaining_size_) {
      throw DecodeError("a record exceeds its section");
    }
    buffer_.resize(std::min(size, file_size_));  // `size` may come from damaged bytes.
    file_.read_range(offset_, buffer_);
    if (buffer_.size() < size) {
      throw DecodeError("the file is truncated");
    }
    offset_ += size;
    remaining_size_ -= size;
    return buffer_;
  }

 private:
  FileDescriptor file_;
  std::uint64_t file_size_;
  std::uint64_t offset_;
  std::uint64_t remaining_size_;
  Bytes buffer_;
};

}  // namespace lifeline::detail
