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

Bytes encode_record_file(const std::vector<Bytes>& records, std::uint32_t version) {
  RecordEncoder encoder;
  Bytes file = encoder.encode_header(version);
  for (const Bytes& record : records) {
    file += encoder.encode_record_prefix(record);
    file += record;
  }
  return file + encoder.encode_trailer();
}

RecordDecoder::RecordDecoder(ByteSource read_bytes) : read_bytes_(std::move(read_bytes)) {
  if (read_bytes_(magic.size()) != magic) {
    throw DecodeError("the magic number is missing");
  }
  version_ = decode<std::uint32_t>(read_bytes_(sizeof(version_)));
  checksum_ = compute_header_checksum(version_);
  check_checksum(decode<std::uint64_t>(read_bytes_(sizeof(checksum_))), checksum_);
  if (version_ < 1 || version_ > snapshot_format_version) {
    throw UnsupportedVersionError(
        fmt::format("the snapshot has format version {}, and this release reads versions 1 to {}", version_,
                    snapshot_format_version));
  }
}

std::optional<BytesView> RecordDecoder::read_record() {
  const auto [length, stored_checksum] =
      decode<std::pair<std::uint64_t, std::uint64_t>>(read_bytes_(2 * sizeof(std::uint64_t)));
  std::optional<BytesView> payload;
  if (length != trailer_length) {
    payload = read_bytes_(length);
    checksum_ = extend_checksum(checksum_, *payload);
  }
  check_checksum(stored_checksum, checksum_);
  return payload;
}

RecordFile decode_record_file(BytesView file) {
  Decoder bytes(file);
  RecordDecoder decoder([&bytes](std::uint64_t size) { return bytes.read_raw(size); });
  RecordFile decoded{.version = decoder.get_version()};
  while (const std::optional<BytesView> record = decoder.read_record()) {
    decoded.records.push_back(*record);
  }
  bytes.check_end();
  return decoded;
}

}  // namespace lifeline::detail
