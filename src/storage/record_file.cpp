#include "storage/record_file.hpp"

#include <fmt/format.h>

#include "lifeline/detail/codec.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr BytesView magic = "LIFELINE";
constexpr std::uint64_t trailer_length = UINT64_MAX;

std::uint64_t compute_header_checksum(std::uint32_t version) {
  return hash_bytes(Bytes(magic) + encode(version));
}

std::uint64_t extend_checksum(std::uint64_t checksum, BytesView payload) {
  return hash_pair(hash_bytes(payload), checksum);
}

void check_checksum(std::uint64_t stored, std::uint64_t computed) {
  if (stored != computed) {
    throw DecodeError("a checksum does not match");
  }
}

}  // namespace

Bytes RecordEncoder::encode_header(std::uint32_t version) {
  checksum_ = compute_header_checksum(version);
  return Bytes(magic) + encode(version, checksum_);
}

Bytes RecordEncoder::encode_record_prefix(BytesView payload) {
  checksum_ = extend_checksum(checksum_, payload);
  return encode(std::uint64_t{payload.size()}, checksum_);
}

Bytes RecordEncoder::encode_trailer() const {
  return encode(trailer_length, checksum_);
}

Bytes encode_record_file(const std::vector<Bytes>& records) {
  RecordEncoder encoder;
  Bytes file = encoder.encode_header();
  for (const Bytes& record : records) {
    file += encoder.encode_record_prefix(record);
    file += record;
  }
  return file + encoder.encode_trailer();
}

std::vector<BytesView> decode_record_file(BytesView file) {
  Decoder decoder(file);
  if (decoder.read_raw(magic.size()) != magic) {
    throw DecodeError("the magic number is missing");
  }
  const auto version = decoder.read<std::uint32_t>();
  std::uint64_t checksum = compute_header_checksum(version);
  check_checksum(decoder.read<std::uint64_t>(), checksum);
  if (version != snapshot_format_version) {
    throw UnsupportedVersionError(
        fmt::format("the snapshot has format version {}, and this release reads version {}", version,
                    snapshot_format_version));
  }
  std::vector<BytesView> records;
  while (true) {
    const auto length = decoder.read<std::uint64_t>();
    if (length == trailer_length) {
      check_checksum(decode<std::uint64_t>(decoder.get_remainder()), checksum);
      return records;
    }
    const auto stored_checksum = decoder.read<std::uint64_t>();
    records.push_back(decoder.read_raw(length));
    checksum = extend_checksum(checksum, records.back());
    check_checksum(stored_checksum, checksum);
  }
}

}  // namespace lifeline::detail
