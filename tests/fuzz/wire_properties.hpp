// Properties of the decoders that hold for any input. The fuzzers and the seeded property tests share them.
// Each function returns whether the input was accepted, and throws InvariantViolation if a property fails.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "transport/record_reader.hpp"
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

/// `input` chooses the messages, the size of the pieces in which their records arrive, and a byte of those
/// that is changed. The reader yields a prefix of the messages, and all of them if no byte was changed.
inline bool check_record_reader(BytesView input) {
  struct Plan {
    std::uint8_t message_size;
    std::uint8_t piece_size;
    std::uint16_t changed_index;
    std::uint8_t change;
  };
  constexpr std::size_t plan_size = 5;
  if (input.size() < plan_size) {
    return false;
  }
  const auto plan = decode<Plan>(input.substr(0, plan_size));
  constexpr std::uint64_t records_per_key = 4;
  RecordCipher sender({}, records_per_key);
  Bytes records;
  for (std::size_t offset = 0; offset < input.size(); offset += plan.message_size + 1U) {
    Bytes frames;
    append_frame(frames, FrameKind::message, input.substr(offset, plan.message_size + 1U));
    sender.encrypt_record(frames, records);
  }
  char& changed_byte = records[plan.changed_index % records.size()];
  changed_byte = static_cast<char>(changed_byte ^ plan.change);

  RecordReader reader(RecordCipher({}, records_per_key));
  Bytes output;
  try {
    for (std::size_t offset = 0; offset < records.size(); offset += plan.piece_size + 1U) {
      Bytes piece = records.substr(offset, plan.piece_size + 1U);
      for (std::span<char> unread_input = piece; const auto frame = reader.read_frame(unread_input);) {
        output += frame->payload;
      }
    }
  } catch (const TlsError&) {
    check_invariant(plan.change != 0, "authentic records are accepted");
  }
  check_invariant(input.starts_with(output), "only authentic messages are delivered");
  check_invariant((output == input) == (plan.change == 0), "exactly the changed streams are incomplete");
  return output == input;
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
