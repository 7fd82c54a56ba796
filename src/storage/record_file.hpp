// The container format of snapshot files, which docs/snapshots.md specifies: a magic number, a version, and
// records whose checksums form a chain, so that a missing, repeated or foreign record is detected too.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <vector>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

inline constexpr std::uint32_t snapshot_format_version = 1;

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

Bytes encode_record_file(const std::vector<Bytes>& records);

/// Returns the payloads. Throws DecodeError if `file` is truncated or corrupt, or UnsupportedVersionError.
std::vector<BytesView> decode_record_file(BytesView file);

}  // namespace lifeline::detail
