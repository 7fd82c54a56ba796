#include <random>

#include "lifeline/detail/codec.hpp"
#include "loopback.hpp"
#include "transport/frame.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Delivery = LoopbackTest;
using LargeDelivery = WithBulkThreadCount<Delivery>;
INSTANTIATE_TEST_SUITE_P(BulkThreads, LargeDelivery, testing::Values(0, 2));

TEST_F(Delivery, OneConnectionServesBothDirections) {
  TestProcess& first = add_node();
  TestProcess& second = add_node();
  ASSERT_TRUE(deliver_message(first, second));
  ASSERT_TRUE(deliver_message(second, first));
  EXPECT_THAT(second.sources, ElementsAre(first.address));
  EXPECT_THAT(first.sources, ElementsAre(second.address));
  EXPECT_EQ(second.get_counters().dial_count, 0);
  EXPECT_EQ(second.get_counters().received_bytes, first.get_counters().sent_bytes);
}

TEST_P(LargeDelivery, PreservesMessagesOfEverySize) {
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  constexpr std::size_t largest_unfragmented = max_record_size - frame_header_size;
  for (const std::size_t size : {0UL, 1UL, largest_unfragmented, largest_unfragmented + 1, 10'000'019UL}) {
    EXPECT_TRUE(deliver_message(sender, receiver, make_pattern(size))) << size;
  }
}

TEST_F(Delivery, RejectsAMessageAboveTheLimit) {
  TestProcess& node = add_node();
  EXPECT_THROW(node.transport->send(node.address, "x", Lane::data,
                                    Splices(max_message_size / min_zero_copy_size,
                                            {1, SharedBytes(Bytes(min_zero_copy_size, 'x'))})),
               std::length_error);
}

TEST_F(Delivery, NodeReachesItself) {
  TestProcess& node = add_node();
  EXPECT_TRUE(deliver_message(node, node, "first"));
  EXPECT_TRUE(deliver_message(node, node, "second"));
  EXPECT_EQ(node.get_counters().dial_count, 1);
}

TEST_F(Delivery, AliasAndAdvertisedAddressDoNotDisplaceEachOther) {
  TestProcess& dialer = add_node();
  TestProcess& node = add_node();
  const Address alias = format_address({"localhost", parse_address(node.address).value().port});
  for (std::size_t round = 1; round <= 5; ++round) {
    dialer.transport->send(alias, "by alias", Lane::control);
    dialer.transport->send(node.address, "by address", Lane::control);
    ASSERT_TRUE(run_until([&] { return node.messages.size() == 2 * round; }));
  }
  EXPECT_EQ(dialer.get_counters().dial_count, 2);
}

TEST_F(Delivery, ClientsGetDistinctAddressesAndTheirOwnReplies) {
  TestProcess& node = add_node();
  node.is_echoing = true;
  TestProcess& first = add_client();
  TestProcess& second = add_client();
  ASSERT_TRUE(deliver_message(first, node, "first"));
  ASSERT_TRUE(deliver_message(second, node, "second"));
  ASSERT_TRUE(run_until([&] { return !first.messages.empty() && !second.messages.empty(); }));
  EXPECT_THAT(first.messages, ElementsAre("first"));
  EXPECT_THAT(second.messages, ElementsAre("second"));

  first.transport->close(10s, {});
  ASSERT_TRUE(run_until([&] { return !node.failures.empty(); }));
  EXPECT_THAT(node.failures, ElementsAre("lost " + node.sources[0]));
  EXPECT_FALSE(node.transport->send(node.sources[0], "late", Lane::control));
  node.transport->close(10s, {});
  ASSERT_TRUE(run_until([&] { return !second.failures.empty(); }));
  EXPECT_THAT(second.failures, ElementsAre("lost " + node.address));
}

TEST_P(LargeDelivery, ControlOvertakesALargeDataMessage) {
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  ASSERT_TRUE(deliver_message(sender, receiver));
  const Bytes large_message = make_pattern(64'000'000);
  sender.transport->send(receiver.address, large_message, Lane::data);
  ASSERT_TRUE(run_until([&] { return receiver.get_counters().received_bytes > 1'000'000; }));
  ASSERT_TRUE(deliver_message(sender, receiver, "urgent"));
  EXPECT_LT(receiver.get_counters().received_bytes, large_message.size() / 2);
  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == 3; }));
  EXPECT_TRUE(receiver.messages.back() == large_message);
}

TEST_F(Delivery, MessagesOfOneTurnShareARecord) {
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  ASSERT_TRUE(deliver_message(sender, receiver));
  const std::uint64_t previous_bytes = sender.get_counters().sent_bytes;
  for (int index = 0; index < 100; ++index) {
    sender.transport->send(receiver.address, "x", Lane::control);
  }
  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == 101; }));
  constexpr std::size_t record_overhead = 18;
  EXPECT_EQ(sender.get_counters().sent_bytes - previous_bytes,
            100 * (frame_header_size + 1) + record_overhead);
}

TEST_F(Delivery, FullLaneDropsNewMessagesAndLeavesTheOtherOpen) {
  options_.max_queued_bytes = 1000;
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  EXPECT_TRUE(sender.transport->send(receiver.address, make_pattern(5000), Lane::data));
  EXPECT_FALSE(sender.transport->send(receiver.address, "dropped", Lane::data));
  EXPECT_TRUE(sender.transport->send(receiver.address, "control", Lane::control));
  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == 2; }));
  EXPECT_THAT(receiver.messages, ElementsAre("control", make_pattern(5000)));
  EXPECT_EQ(sender.get_counters().dropped_message_count, 1);
}

TEST_F(Delivery, IdleConnectionReleasesAllStateAndReopens) {
  options_.idle_timeout = 20ms;
  TestProcess& first = add_node();
  TestProcess& second = add_node();
  ASSERT_TRUE(deliver_message(first, second));
  ASSERT_TRUE(
      run_until([&] { return first.get_counters().peer_count + second.get_counters().peer_count == 0; }));
  EXPECT_EQ(first.get_counters().open_connection_count, 0);
  EXPECT_TRUE(deliver_message(second, first));
  EXPECT_THAT(first.failures, IsEmpty());
  EXPECT_THAT(second.failures, IsEmpty());
}

TEST_F(Delivery, IdleClientStaysConnected) {
  options_.idle_timeout = 10ms;
  TestProcess& node = add_node();
  TestProcess& client = add_client();
  ASSERT_TRUE(deliver_message(client, node));
  run_for(100ms);
  client.address = node.sources[0];
  EXPECT_TRUE(deliver_message(node, client));
}

TEST_P(LargeDelivery, CloseDeliversTheQueueAndLeavesNoWork) {
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  sender.transport->send(receiver.address, make_pattern(5'000'000), Lane::data);
  sender.transport->send(reserve_closed_address(), "undeliverable", Lane::data);
  bool is_closed = false;
  sender.transport->close(60s, [&] { is_closed = true; });
  EXPECT_FALSE(sender.transport->send(receiver.address, "late", Lane::control));
  ASSERT_TRUE(run_until([&] { return is_closed && sender.io_context.stopped(); }));
  ASSERT_EQ(receiver.messages.size(), 1);
  EXPECT_TRUE(receiver.messages[0] == make_pattern(5'000'000));
  ASSERT_TRUE(run_until([&] { return receiver.get_counters().open_connection_count == 0; }));
  EXPECT_THAT(receiver.failures, IsEmpty());
  EXPECT_THAT(sender.failures, IsEmpty());
}

TEST_F(Delivery, CloseEndsAtItsTimeoutWhenThePeerIsPaused) {
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  ASSERT_TRUE(deliver_message(sender, receiver));
  receiver.is_paused = true;
  bool is_closed = false;
  sender.transport->close(20ms, [&] { is_closed = true; });
  EXPECT_TRUE(run_until([&] { return is_closed && sender.io_context.stopped(); }));
}

TEST_F(Delivery, BulkThreadsMoveLargeMessagesOnlyAboveTheMinimumRate) {
  for (const double min_rate : {1e6, 1e12}) {
    options_.min_bulk_bytes_per_second = min_rate;
    TestProcess& sender = add_node();
    TestProcess& receiver = add_node();
    ASSERT_TRUE(deliver_message(sender, receiver, make_pattern(5'000'000)));
    EXPECT_EQ(sender.get_counters().bulk_operation_count > 0, min_rate == 1e6);
    EXPECT_EQ(receiver.get_counters().bulk_operation_count > 0, min_rate == 1e6);
  }
}

TEST_F(Delivery, BulkThreadsAreUsedOnlyForSeveralStreams) {
  options_.posts_single_stream = false;
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  ASSERT_TRUE(deliver_message(sender, receiver, make_pattern(5'000'000)));
  EXPECT_EQ(sender.get_counters().bulk_operation_count, 0);
  ASSERT_TRUE(deliver_message(sender, add_node(), make_pattern(5'000'000)));
  EXPECT_GT(sender.get_counters().bulk_operation_count, 0);
}

/// Two nodes send numbered messages in both lanes while a seeded schedule decides which of them runs.
class RandomSchedule : public LoopbackTest, public testing::WithParamInterface<unsigned> {
 protected:
  RandomSchedule() { options_.bulk_thread_count = GetParam() % 3; }

  using Label = std::pair<Lane, std::uint32_t>;

  void send_burst() {
    for (int step = 0; step < 40; ++step) {
      const std::size_t index = random_() % 2;
      const auto lane = static_cast<Lane>(random_() % lane_count);
      const std::size_t padding_size = random_() % 20 == 0 ? random_() % 1'000'000 : random_() % 100;
      const Label label(lane, sent_counts_[index][to_number(lane)]++);
      nodes_[index]->transport->send(nodes_[1 - index]->address, encode(label) + Bytes(padding_size, 'x'),
                                     lane);
      for (auto poll_count = random_() % 3; poll_count > 0; --poll_count) {
        nodes_[random_() % 2]->io_context.poll_one();
      }
    }
  }

  void expect_ordered_delivery() {
    for (const std::size_t index : {0, 1}) {
      const TestProcess& receiver = *nodes_[1 - index];
      const auto& sent_counts = sent_counts_[index];
      ASSERT_TRUE(run_until([&] { return receiver.messages.size() >= sent_counts[0] + sent_counts[1]; }));
      std::array<std::uint32_t, lane_count> received_counts{};
      for (const Bytes& message : receiver.messages) {
        const auto [lane, sequence_number] = Decoder(message).read<Label>();
        ASSERT_EQ(sequence_number, received_counts.at(to_number(lane))++);
      }
      EXPECT_THAT(receiver.failures, IsEmpty());
    }
  }

  std::mt19937 random_{GetParam()};
  std::array<TestProcess*, 2> nodes_{};
  std::array<std::array<std::uint32_t, lane_count>, 2> sent_counts_{};
};

TEST_P(RandomSchedule, SimultaneousDialsSettleOnOneConnection) {
  options_.sentinel_count = 0;  // A round that lasts 250 ms would count the sentinels too.
  for (int round = 0; round < 10; ++round) {
    nodes_ = {&add_node(), &add_node()};
    sent_counts_ = {};
    send_burst();
    expect_ordered_delivery();
    ASSERT_TRUE(run_until([&] {
      return nodes_[0]->get_counters().open_connection_count == 1 &&
             nodes_[1]->get_counters().open_connection_count == 1;
    }));
  }
}

TEST_P(RandomSchedule, IdleCloseRacesWithNewMessages) {
  options_.idle_timeout = 2ms;
  options_.redial_interval = 0ms;
  nodes_ = {&add_node(), &add_node()};
  const auto get_idle_close_count = [&] {
    return nodes_[0]->get_counters().idle_close_count + nodes_[1]->get_counters().idle_close_count;
  };
  for (int round = 0; round < 20; ++round) {
    const std::uint64_t previous_count = get_idle_close_count();
    send_burst();
    ASSERT_TRUE(run_until([&] { return get_idle_close_count() > previous_count; }));
  }
  expect_ordered_delivery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSchedule, testing::Range(0U, 5U));

}  // namespace
}  // namespace lifeline::detail
