// Properties of the decoders that hold for any input. The fuzzers and the seeded property tests share them.
// Each function returns whether the input was accepted, and throws InvariantViolation if a property fails.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "transport/frame.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {

/// The decoder yields no more bytes than it was given.
inline bool check_frame_decoder(BytesView record) {
  FrameDecoder decoder(max_record_size);
  std::size_t remaining_size = record.size();
  try {
    while (const std::optional<Frame> frame = decoder.read_frame(record)) {
      const Bytes payload(frame->payload);  // The copy lets ASan check the whole range.
      check_invariant(payload.size() + frame_header_size <= remaining_size, "output fits in the input");
      remaining_size -= payload.size() + frame_header_size;
      if (frame->kind == FrameKind::hello) {
        decode_hello(payload);
      }
    }
  } catch (const DecodeError&) {
    return false;
  }
  check_invariant(record.empty(), "the whole record is consumed");
  return true;
}

/// Has a field for each branch of the codec.
struct CodecSample {
  bool flag = false;
  Duration duration{};
  std::map<std::string, std::vector<std::uint16_t>> histogram;
  std::vector<std::variant<std::uint32_t, std::string>> choices;
  std::optional<MessageStart> start;
  std::array<std::set<std::int8_t>, 2> sets;
  SharedBytes shared_bytes;
};

/// A decoded value has a canonical encoding that is no longer than the input.
inline bool check_codec(BytesView input) {
  Bytes canonical;
  try {
    canonical = encode(decode<CodecSample>(input));
  } catch (const DecodeError&) {
    return false;
  }
  check_invariant(canonical.size() <= input.size(), "the canonical encoding is the shortest");
  check_invariant(encode(decode<CodecSample>(canonical)) == canonical, "the canonical encoding round-trips");
  return true;
}

}  // namespace lifeline::detail
