// The bound on a node's bulk traffic, and the probes of its streams.
#include "membership/flow_control.hpp"

#include "keys/messages.hpp"
#include "membership/message_relay.hpp"
#include "object_store/messages.hpp"
#include "recording_member.hpp"
#include "replication/messages.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t message_size = std::size_t{64} << 10U;
constexpr std::array peers{NodeId{2}, NodeId{3}, NodeId{4}};

class BulkTraffic : public RecordingMember {
 protected:
  FlowControl& get_flow_control() { return get_messenger().get_flow_control(); }

  void send_keys(NodeId peer, std::size_t message_count, std::size_t size = message_size) {
    const KeyData data{.batches = {{.blocks = {{RecordFormat::words, SharedBytes(Bytes(size, '\0'))}}}}};
    for (std::size_t index = 0; index < message_count; ++index) {
      get_messenger().send(peer, data);
    }
  }

  void add_members(std::uint32_t member_count) {
    change_view([&](View& view) {
      for (std::uint32_t number = 5; number <= member_count; ++number) {
        view.members.push_back({.id = NodeId{number}});
      }
    });
  }

  /// Advances the time as an idle thread does, which polls punctually.
  void wait_for(Duration duration) {
    for (; duration > 0ms; duration -= 1ms) {
      poll_after(std::min<Duration>(duration, 1ms));
    }
  }

  void poll_after(Duration duration) {
    advance_time(duration);
    get_flow_control().poll();
  }

  /// Returns the number of key messages that `peer` has got since the previous call.
  std::size_t receive_keys(NodeId peer) {
    const std::size_t count = take_messages<KeyData>(peer).size();
    received_counts_[peer] += count;
    return count;
  }

  void acknowledge_keys(NodeId peer, MessageHeader header = {}, Duration return_time = 0ms) {
    header.flow_read_time_us =
        static_cast<std::uint32_t>((1h + get_context().get_time() - return_time) / 1us);
    header.sender = peer;
    header.flow_acknowledgement = received_counts_[peer];
    get_flow_control().on_header({}, header);
  }

  /// Keeps a backlog for all peers on a fast link. After a first round trip of 1 ms, `pass_time` takes the
  /// time of each further one, and its acknowledgements have `header`. Returns as run_round_trips().
  std::size_t run_delayed_round_trips(const std::function<void()>& pass_time, const MessageHeader& header,
                                      Duration return_time = 0ms) {
    std::size_t count = 0;
    for (const NodeId peer : peers) {
      send_keys(peer, 1, 8);
      receive_keys(peer);
      wait_for(1ms);
      acknowledge_keys(peer);
    }
    send_keys(peers[0], 60);
    for (int round = 0; round < 30; ++round) {
      get_flow_control().poll();
      count = receive_keys(peers[0]);
      send_keys(peers[0], count);
      pass_time();
      acknowledge_keys(peers[0], header, return_time);
    }
    return count;
  }

  /// Keeps a backlog for all peers behind a link that needs `time_per_message`, for 30 round trips. Returns
  /// the messages in transit in the last one.
  std::size_t run_round_trips(Duration latency, Duration time_per_message, std::size_t backlog = 20) {
    std::size_t count = 0;
    for (const NodeId peer : peers) {
      send_keys(peer, backlog);
    }
    for (int round = 0; round < 30; ++round) {
      count = 0;
      for (const NodeId peer : peers) {
        const std::size_t peer_count = receive_keys(peer);
        send_keys(peer, peer_count);
        count += peer_count;
      }
      wait_for(latency + (time_per_message * static_cast<int>(count)));
      std::ranges::for_each(peers, [this](NodeId peer) { acknowledge_keys(peer); });
      get_flow_control().poll();
    }
    return count;
  }

 private:
  std::map<NodeId, std::uint64_t> received_counts_;
};

TEST_F(BulkTraffic, AllPeersShareOneWindowThatControlMessagesBypass) {
  send_keys(peers[0], 10);
  get_messenger().send(peers[1], Append{});
  get_messenger().send(peers[1], AppendReply{});
  EXPECT_EQ(receive_keys(peers[0]), 2U);
  EXPECT_TRUE(take_messages<Append>(peers[1]).empty());
  EXPECT_EQ(take_messages<AppendReply>(peers[1]).size(), 1U);
}

TEST_F(BulkTraffic, LargeObjectRequestsWaitForTheWindowAndAreNotOvertaken) {
  send_keys(peers[0], 10);
  get_messenger().send(peers[1], ObjectRequest{.operations = SharedBytes(Bytes(message_size, '\0'))});
  get_messenger().send(peers[1], ObjectRequest{.kind = ObjectRequest::Kind::probe});
  get_messenger().send(peers[2], ObjectRequest{});
  EXPECT_TRUE(take_messages<ObjectRequest>(peers[1]).empty());
  EXPECT_EQ(take_messages<ObjectRequest>(peers[2]).size(), 1U);
  for (int round = 0; round < 3; ++round) {
    receive_keys(peers[0]);
    acknowledge_keys(peers[0]);
    poll_after(1ms);
  }
  const std::vector<ObjectRequest> requests = take_messages<ObjectRequest>(peers[1]);
  ASSERT_EQ(requests.size(), 2U);
  EXPECT_EQ(requests.back().kind, ObjectRequest::Kind::probe);
}

TEST_F(BulkTraffic, SmallMessagesCountAsPacketsAndThenShareOne) {
  for (int count = 0; count < 100; ++count) {
    send_keys(peers[0], 1, 8);
    advance_time(10us);
  }
  const std::size_t first_count = receive_keys(peers[0]);
  EXPECT_LE(first_count, 16U);
  acknowledge_keys(peers[0]);
  get_flow_control().poll();
  EXPECT_EQ(receive_keys(peers[0]), 100 - first_count);
}

TEST_F(BulkTraffic, WindowKeepsTheQueueOfASlowLinkShort) {
  EXPECT_LE(run_round_trips(1ms, 5ms), 12U);
}

TEST_F(BulkTraffic, WindowDoesNotLimitAFastLinkWithALongLatency) {
  EXPECT_GE(run_round_trips(50ms, 10us), 60U);
}

TEST_F(BulkTraffic, LogEntriesDoNotWaitForTheKeysOfOtherPeers) {
  send_keys(peers[0], 50);
  get_messenger().send(peers[1], Append{});
  for (int round = 0; round < 3; ++round) {
    receive_keys(peers[0]);
    acknowledge_keys(peers[0]);
    poll_after(1ms);
  }
  EXPECT_EQ(take_messages<Append>(peers[1]).size(), 1U);
  EXPECT_FALSE(get_flow_control().has_capacity(peers[0]));
}

TEST_F(BulkTraffic, SilentPeerDelaysOnlyItsOwnMessages) {
  send_keys(peers[0], 10);
  send_keys(peers[1], 1);
  receive_keys(peers[0]);
  poll_after(70ms);
  EXPECT_EQ(receive_keys(peers[0]), 0U);
  EXPECT_EQ(receive_keys(peers[1]), 1U);
}

TEST_F(BulkTraffic, DelayOfTheOwnThreadDoesNotShrinkTheWindow) {
  EXPECT_GE(run_delayed_round_trips([this] { advance_time(200ms); }, {}), 60U);
}

TEST_F(BulkTraffic, DelayOfThePeersThreadDoesNotShrinkTheWindow) {
  EXPECT_GE(run_delayed_round_trips([this] { wait_for(55ms); },
                                    {.flow_hold_us = 10'000, .flow_read_delay_us = 40'000}),
            60U);
}

TEST_F(BulkTraffic, DelayOfTheAcknowledgementsDoesNotShrinkTheWindow) {
  EXPECT_GE(run_delayed_round_trips([this] { wait_for(55ms); }, {}, 54ms), 60U);
}

TEST_F(BulkTraffic, DelayInTheNetworkShrinksTheWindow) {
  EXPECT_LE(run_delayed_round_trips([this] { wait_for(55ms); }, {}), 2U);
}

TEST_F(BulkTraffic, HotSpotGetsOneBurstForEachAcknowledgement) {
  add_members(500);
  for (const Duration round_trip : {1ms, 400ms}) {
    send_keys(peers[0], 1, 8);
    receive_keys(peers[0]);
    wait_for(round_trip);
    acknowledge_keys(peers[0]);
  }
  send_keys(peers[0], 20);
  for (int round = 0; round < 10; ++round) {
    get_flow_control().poll();
    ASSERT_EQ(receive_keys(peers[0]), 1U);
    wait_for(1s);
    ASSERT_EQ(receive_keys(peers[0]), 0U);
    acknowledge_keys(peers[0]);
  }
  get_flow_control().poll();
  EXPECT_EQ(receive_keys(peers[0]), 1U);
  wait_for(1ms);
  acknowledge_keys(peers[0]);
  get_flow_control().poll();
  EXPECT_GT(receive_keys(peers[0]), 1U);
}

TEST_F(BulkTraffic, SmallBurstsOfALargeJobShareOneBudget) {
  constexpr std::uint32_t member_count = 200;
  add_members(member_count);
  for (int round = 0; round < 60; ++round) {
    send_keys(peers[0], 1, 8);
    wait_for(4ms);
    receive_keys(peers[0]);
    acknowledge_keys(peers[0]);
  }
  wait_for(1s);
  const auto count_reached_peers = [this] {
    std::size_t count = 0;
    for (std::uint32_t number = 5; number <= member_count; ++number) {
      count += receive_keys(NodeId{number}) > 0 ? 1 : 0;
    }
    return count;
  };
  for (std::uint32_t number = 5; number <= member_count; ++number) {
    send_keys(NodeId{number}, 1, 8);
  }
  EXPECT_EQ(count_reached_peers(), 32U);
  // A full packet needs no turn, a log entry gets one of the next three, and a control message takes along
  // what waits for its peer.
  send_keys(peers[0], 1);
  EXPECT_EQ(receive_keys(peers[0]), 1U);
  acknowledge_keys(peers[0]);
  send_keys(peers[1], 1, 8);
  get_messenger().send(peers[1], AppendReply{});
  EXPECT_EQ(receive_keys(peers[1]), 1U);
  get_messenger().send(peers[2], Append{});
  wait_for(3ms);
  EXPECT_EQ(take_messages<Append>(peers[2]).size(), 1U);
  wait_for(48ms);
  EXPECT_NEAR(count_reached_peers(), 60, 10);
}

TEST_F(BulkTraffic, LazyAcknowledgementWaitsForTheTrafficOfTheOtherDirection) {
  add_members(500);
  for (const NodeId peer : {peers[0], peers[1]}) {
    get_flow_control().on_header({},
                                 {.sender = peer, .flow_sequence = 1, .allows_lazy_acknowledgement = true});
  }
  wait_for(25ms);
  get_messenger().send(peers[0], RelayBundle{});
  wait_for(25ms);
  EXPECT_TRUE(take_messages<FlowAcknowledgement>(peers[0]).empty());
  EXPECT_EQ(take_messages<FlowAcknowledgement>(peers[1]).size(), 1U);
}

TEST_F(BulkTraffic, LargeMessageOfAnyLayerWaitsForTheWindow) {
  send_keys(peers[0], 10);
  get_messenger().send(peers[1], SyncReply{.entries = {{.bytes = SharedBytes(Bytes(16 << 10U, '\0'))}}});
  get_messenger().send(peers[2], SyncReply{});
  EXPECT_TRUE(take_messages<SyncReply>(peers[1]).empty());
  EXPECT_EQ(take_messages<SyncReply>(peers[2]).size(), 1U);
}

TEST_F(BulkTraffic, LargeValueIsRepeatedOnlyAfterItsAcknowledgement) {
  const ObjectRequest request{.operations = SharedBytes(Bytes(std::size_t{4} << 20U, '\0'))};
  get_messenger().send(peers[0], request);
  get_messenger().send(peers[0], request);
  get_flow_control().on_header({}, {.sender = peers[0], .flow_acknowledgement = 1});
  get_flow_control().poll();
  EXPECT_EQ(take_messages<ObjectRequest>(peers[0]).size(), 1U);
  get_messenger().send(peers[0], request);
  EXPECT_EQ(take_messages<ObjectRequest>(peers[0]).size(), 1U);
}

TEST_F(BulkTraffic, QueueOfASilentPeerIsBounded) {
  const Append append{.entries = {{.bytes = SharedBytes(Bytes(std::size_t{16} << 20U, '\0'))}}};
  std::uint64_t last_sequence = 0;
  for (int count = 0; count < 40; ++count) {
    last_sequence = get_messenger().reply({.id = peers[0], .address = Address()}, append);
  }
  EXPECT_LE(last_sequence, 18U);
}

TEST_F(BulkTraffic, LatePeerGetsOneProbeWithBackoffForAllItsStreams) {
  add_members(64);
  SendWindow stream;
  stream.record_send(get_context(), 1);
  send_keys(peers[0], 1);
  for (int count = 0; count < 400; ++count) {
    poll_after(10ms);
    ASSERT_FALSE(stream.is_probe_due(get_context(), get_flow_control(), peers[0]));
  }
  const std::size_t probe_count = take_messages<FlowProbe>(peers[0]).size();
  EXPECT_GE(probe_count, 4U);
  EXPECT_LE(probe_count, 7U);
  EXPECT_EQ(get_flow_control().get_probed_nodes(), std::vector{peers[0]});
  receive_keys(peers[0]);
  acknowledge_keys(peers[0]);
  EXPECT_TRUE(stream.is_probe_due(get_context(), get_flow_control(), peers[0]));
}

TEST_F(BulkTraffic, StreamThatWaitsForTheCommitsOfASlowPeerProbesRarely) {
  SendWindow stream;
  stream.record_send(get_context(), 1);
  const auto count_probes = [&](Duration round_trip) {
    int probe_count = 0;
    for (const Time end_time = get_context().get_time() + 10s; get_context().get_time() < end_time;) {
      if (stream.is_commit_probe_due(get_context(), get_flow_control(), peers[0])) {
        ++probe_count;
        stream.record_send(get_context(), 0);
        send_keys(peers[0], 1, 8);
        receive_keys(peers[0]);
        wait_for(round_trip);
        acknowledge_keys(peers[0]);
      }
      wait_for(1ms);
    }
    return probe_count;
  };
  EXPECT_GE(count_probes(1ms), 19);
  EXPECT_LE(count_probes(150ms), 7);
}

TEST_F(BulkTraffic, AcknowledgementNeedsAMessageOnlyIfNoReplyCarriesIt) {
  for (const NodeId peer : {peers[0], peers[1]}) {
    get_flow_control().on_header({}, {.sender = peer, .flow_sequence = 1});
  }
  get_messenger().send(peers[0], AppendReply{});
  poll_after(10ms);
  EXPECT_TRUE(take_messages<FlowAcknowledgement>(peers[0]).empty());
  EXPECT_EQ(take_messages<FlowAcknowledgement>(peers[1]).size(), 1U);
}

TEST_F(BulkTraffic, DepartureOfAPeerFreesItsShareOfTheWindow) {
  send_keys(peers[2], 10);
  send_keys(peers[0], 1);
  change_view([](View& view) {
    view.members.pop_back();
    view.last_node_id = peers[2];
  });
  get_flow_control().on_view();
  get_flow_control().poll();
  EXPECT_EQ(receive_keys(peers[0]), 1U);
}

}  // namespace
}  // namespace lifeline::detail
