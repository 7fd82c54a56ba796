#include "transport/frame.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "../../fuzz/wire_properties.hpp"
#include "transport/send_queue.hpp"

namespace lifeline::detail {
namespace {

/// Mostly sizes near a multiple of the record size, where the framing changes.
std::size_t pick_message_size() {
  const auto record_count = *rc::gen::inRange<std::size_t>(0, 4);
  const auto offset = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, 100));
  return record_count == 0 ? offset : record_count * max_record_size - offset;
}

RC_GTEST_PROP(Frame, InterleavedLanesArriveCompleteAndInOrder,
              (const std::vector<bool>& is_control_choices)) {
  SendQueue queue;
  FrameDecoder decoder;
  std::array<std::deque<Bytes>, lane_count> expected_messages;
  const auto transfer_record = [&] {
    Bytes record;
    queue.fill_record(nullptr, record);
    RC_ASSERT(record.size() <= max_record_size);
    for (BytesView input = record; const auto frame = decoder.read_frame(input);) {
      auto& expected = expected_messages.at(frame->payload.at(0));
      RC_ASSERT(!expected.empty() && expected.front() == frame->payload);
      expected.pop_front();
    }
  };
  char fill_byte = 0;
  for (const bool is_control : is_control_choices) {
    const Lane lane = is_control ? Lane::control : Lane::data;
    const Bytes message = encode(lane).append(pick_message_size(), ++fill_byte);
    expected_messages[to_number(lane)].push_back(message);
    queue.push(message, lane);
    transfer_record();
    if (*rc::gen::arbitrary<std::uint8_t>() % 16 == 1) {
      queue.set_writer(nullptr);
      decoder = FrameDecoder();
    }
  }
  while (!queue.empty()) {
    transfer_record();
  }
  RC_ASSERT(expected_messages[0].empty() && expected_messages[1].empty());
  RC_ASSERT(queue.get_byte_count(Lane::control) + queue.get_byte_count(Lane::data) == 0U);
}

TEST(Frame, LargeValuesAreQueuedOnceAndDecodedWithoutACopy) {
  using Message = std::tuple<SharedBytes, int, SharedBytes, SharedBytes, int>;
  const Message message(SharedBytes(Bytes(min_zero_copy_size, 'a')), 1, SharedBytes(Bytes("small")),
                        SharedBytes(Bytes(min_zero_copy_size + 5, 'b')), 2);
  const SplicedBytes spliced = encode_spliced(message);
  EXPECT_LT(spliced.bytes.size(), 100);
  EXPECT_TRUE(decode<Message>(spliced) == message);

  SendQueue queue;
  queue.push(Bytes(spliced.bytes.get_view()), Lane::data, spliced.splices);
  queue.push(Bytes(spliced.bytes.get_view()), Lane::data, spliced.splices);
  FrameDecoder decoder;
  std::vector<Message> received_messages;
  while (!queue.empty()) {
    Bytes record;
    queue.fill_record(nullptr, record);
    for (BytesView input = record; const auto frame = decoder.read_frame(input);) {
      const SharedBytes& value = std::get<3>(received_messages.emplace_back(decode<Message>(frame->payload)));
      EXPECT_TRUE(value.get_view().end() + sizeof(int) == frame->payload.end());
    }
  }
  EXPECT_TRUE(received_messages == std::vector{message});
}

RC_GTEST_PROP(Frame, RecordReaderDeliversOnlyAuthenticMessages, (Bytes input, bool is_authentic)) {
  input.insert(0, *rc::gen::container<Bytes>(4, rc::gen::arbitrary<char>()) + (is_authentic ? '\0' : '\x10'));
  RC_ASSERT(check_record_reader(input) == is_authentic);
}

/// Overwrites a few bytes of `bytes` with small values, and sometimes truncates it.
Bytes corrupt_bytes(Bytes bytes) {
  const auto pick_below = [](std::size_t limit) {
    return *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, limit));
  };
  for (std::size_t count = pick_below(4); count > 0; --count) {
    bytes[pick_below(bytes.size())] = static_cast<char>(pick_below(12) - 2);
  }
  return bytes.substr(0, pick_below(2 * bytes.size()));
}

RC_GTEST_PROP(Frame, CorruptRecordsAreRejectedOrBounded, ()) {
  Bytes record;
  append_frame(record, FrameKind::hello, encode(Hello{.advertised_address = "host:1"}));
  append_frame(record, FrameKind::message_start, encode(MessageStart{Lane::data, 6}));
  append_frame(record, FrameKind::data_fragment, "abc");
  append_frame(record, FrameKind::message, "whole");
  append_frame(record, FrameKind::data_fragment, "def");
  RC_ASSERT(check_frame_decoder(record));
  for (int trial = 0; trial < 100; ++trial) {
    check_frame_decoder(corrupt_bytes(record));
  }
}

RC_GTEST_PROP(Codec, CorruptValuesAreRejectedOrRoundTrip,
              (const std::map<std::string, std::vector<std::uint16_t>>& histogram)) {
  const Bytes bytes =
      encode(CodecSample{.histogram = histogram, .choices = {1U, "text"}, .start = MessageStart{}});
  RC_ASSERT(check_codec(bytes));
  for (int trial = 0; trial < 100; ++trial) {
    check_codec(corrupt_bytes(bytes));
  }
}

TEST(Frame, InconsistentFragmentsAreRejected) {
  const auto make_record = [](const std::vector<std::pair<FrameKind, Bytes>>& frames) {
    Bytes record;
    for (const auto& [kind, payload] : frames) {
      append_frame(record, kind, payload);
    }
    return record;
  };
  const std::pair start(FrameKind::message_start, encode(MessageStart{Lane::data, 2}));
  EXPECT_TRUE(check_frame_decoder(make_record({start, {FrameKind::data_fragment, "ab"}})));
  EXPECT_FALSE(check_frame_decoder(make_record({start, {FrameKind::data_fragment, "abc"}})));
  EXPECT_FALSE(check_frame_decoder(make_record({start, {FrameKind::control_fragment, "a"}})));
  EXPECT_FALSE(check_frame_decoder(make_record({start, start})));
  EXPECT_FALSE(check_frame_decoder(make_record({{FrameKind::message_start, encode(std::uint8_t{2}, 1U)}})));
  EXPECT_FALSE(check_frame_decoder(make_record({{FrameKind::message, "abc"}}).substr(0, 5)));
}

}  // namespace
}  // namespace lifeline::detail
