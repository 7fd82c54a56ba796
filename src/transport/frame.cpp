#include "transport/frame.hpp"

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {

void append_frame(Bytes& record, FrameKind kind, BytesView payload) {
  record.push_back(static_cast<char>(kind));
  Encoder(record).write(static_cast<std::uint16_t>(payload.size()));
  record.append(payload);
}

Hello decode_hello(BytesView payload) {
  auto hello = decode<Hello>(payload);
  if (hello.purpose > Purpose::sentinel) {
    throw DecodeError("hello has an unknown purpose");
  }
  if (!hello.advertised_address.empty() && !parse_address(hello.advertised_address)) {
    throw DecodeError("hello has a malformed advertised address");
  }
  return hello;
}

std::optional<Frame> FrameDecoder::read_frame(BytesView& record) {
  completed_message_ = {};
  while (!record.empty()) {
    Decoder decoder(record);
    const auto kind = decoder.read<FrameKind>();
    const BytesView payload = decoder.read_raw(decoder.read<std::uint16_t>());
    record = decoder.get_remainder();
    switch (kind) {
      case FrameKind::message:
      case FrameKind::hello:
      case FrameKind::close:
      case FrameKind::exit:
      case FrameKind::job_id:
        return Frame{kind, payload};
      case FrameKind::message_start:
        start_message(decode<MessageStart>(payload));
        break;
      case FrameKind::control_fragment:
      case FrameKind::data_fragment:
        if (append_fragment(kind == FrameKind::control_fragment ? Lane::control : Lane::data, payload)) {
          return Frame{FrameKind::message, completed_message_.get_view()};
        }
        break;
      case FrameKind::no_op:
        break;
      default:
        throw DecodeError("frame has an unknown kind");
    }
  }
  return std::nullopt;
}

void FrameDecoder::start_message(const MessageStart& start) {
  if (to_number(start.lane) >= lane_count) {
    throw DecodeError("message has an unknown lane");
  }
  if (start.size == 0 || start.size > message_size_limit_) {
    throw DecodeError("fragmented message has a size of zero or above the limit");
  }
  PartialMessage& message = partial_messages_[to_number(start.lane)];
  if (message.missing_size > 0) {
    throw DecodeError("message starts before the previous one in its lane is complete");
  }
  // The pages become resident only as fragments arrive.
  message.bytes.reserve(start.size);
  message.missing_size = start.size;
}

bool FrameDecoder::append_fragment(Lane lane, BytesView fragment) {
  PartialMessage& message = partial_messages_[to_number(lane)];
  if (fragment.empty() || fragment.size() > message.missing_size) {
    throw DecodeError("fragment is empty or exceeds the announced message size");
  }
  message.bytes.append(fragment);
  message.missing_size -= fragment.size();
  if (message.missing_size > 0) {
    return false;
  }
  completed_message_ = SharedBytes(std::exchange(message.bytes, {}));
  return true;
}

}  // namespace lifeline::detail
