// The container format of snapshot files, which docs/snapshots.md specifies: a magic number, a version, and
// records whose checksums form a chain, so that a missing, repeated or foreign record is detected too.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <stdexcept>
#include <vector>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

inline constexpr std::uint32_t snapshot_format_version = 5;

/// An intact file has a format version that this release does not know.
class UnsupportedVersionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Produces the bytes of one file, in order: encode_header(), each record, and encode_trailer().
class RecordEncoder {
 public:
  Bytes encode_header(std::uint32_t version = snapshot_format_version);

  /// Returns the bytes that precede `payload` in the file.
  Bytes encode_record_prefix(BytesView payload);
  [[nodiscard]] Bytes encode_trailer() const;

 private:
  std::uint64_t checksum_ = 0;
};

/// Verifies one file as it is read. Throws DecodeError if it is corrupt, or UnsupportedVersionError.
class RecordDecoder {
 public:
  /// Returns the next `size` bytes of the file, which are valid until its next call, or throws DecodeError.
  using ByteSource = std::function<BytesView(std::uint64_t size)>;

  /// Reads the header.
  explicit RecordDecoder(ByteSource read_bytes);

  [[nodiscard]] std::uint32_t get_version() const { return version_; }

  /// Returns the next payload, or nothing once it has read the trailer.
  std::optional<BytesView> read_record();

 private:
  ByteSource read_bytes_;
  std::uint32_t version_ = 0;
  std::uint64_t checksum_ = 0;
};

Bytes encode_record_file(const std::vector<Bytes>& records, std::uint32_t version = snapshot_format_version);

struct RecordFile {
  std::uint32_t version = 0;
  std::vector<BytesView> records;
};

/// Throws like RecordDecoder.
RecordFile decode_record_file(BytesView file);

}  // namespace lifeline::detail
