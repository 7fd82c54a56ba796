#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "membership/messenger.hpp"

namespace lifeline::detail {

/// The surroundings of one state machine on node 1 of four: a view, a clock, and a record of what it sends.
class RecordingMember : public testing::Test, private Environment {
 protected:
  [[nodiscard]] MemberContext& get_context() { return context_; }
  [[nodiscard]] Messenger& get_messenger() { return messenger_; }

  /// Installs the next view, which differs by what `change` does to it.
  void change_view(const std::function<void(View&)>& change) {
    View view = context_.get_view();
    ++view.epoch;
    change(view);
    context_.set_view(std::make_shared<const View>(std::move(view)));
  }

  void advance_time(Duration duration) {
    time_ += duration;
    context_.update_time();
  }

  template <typename Message>
  void receive_message(NodeId sender, const Message& message) {
    const Bytes body = encode(message);
    messenger_.dispatch_message(Message::type,
                                {.id = sender, .epoch = context_.get_view().epoch, .address = Address()},
                                Decoder(body));
  }

  /// Removes the messages of one type for `recipient` from the record, and returns them.
  template <typename Message>
  std::vector<Message> take_messages(NodeId recipient) {
    std::vector<Message> messages;
    std::erase_if(sent_messages_, [&](const Bytes& bytes) {
      Decoder decoder(bytes);
      const auto header = decoder.read<MessageHeader>();
      const bool matches = header.type == Message::type && header.recipient == recipient;
      if (matches) {
        messages.push_back(decoder.read<Message>());
      }
      return matches;
    });
    return messages;
  }

 private:
  static ViewPointer make_view() {
    return std::make_shared<const View>(
        View{.epoch = 1,
             .members = {{.id = NodeId{1}}, {.id = NodeId{2}}, {.id = NodeId{3}}, {.id = NodeId{4}}},
             .voters = {NodeId{2}, NodeId{1}, NodeId{3}}});
  }

  [[nodiscard]] Time get_time() const override { return time_; }
  void send(const Address& /*address*/, Bytes message, Lane /*lane*/) override {
    sent_messages_.push_back(std::move(message));
  }
  void log_event(std::string_view /*event*/, std::string_view /*detail*/) override {}

  Time time_{};
  std::vector<Bytes> sent_messages_;
  JobDefinition job_;
  MemberContext context_{*this, job_, NodeId{1}, make_view(), 1};
  Messenger messenger_{context_};
};

}  // namespace lifeline::detail
