#include "loopback.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

class Failure : public LoopbackTest {
 protected:
  std::string wait_for_failure(const TestProcess& process) {
    return run_until([&] { return !process.failures.empty(); }) ? process.failures.front() : "no failure";
  }

  std::optional<ProbeResult> run_probe(TestProcess& joiner, const Address& peer, Duration timeout = 20s) {
    std::optional<ProbeResult> result;
    joiner.transport->probe_advertised_address(peer, timeout, [&](ProbeResult value) { result = value; });
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result;
  }
};

using FullWindow = WithBulkThreadCount<Failure>;
INSTANTIATE_TEST_SUITE_P(BulkThreads, FullWindow, testing::Values(0, 2));

TEST_F(Failure, ListenNamesTheAddressThatItCannotUse) {
  const TestProcess& node = add_node();
  EXPECT_THAT([&] { add_node(node.address); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr(node.address)));
  EXPECT_THROW(add_node("no port"), std::invalid_argument);
  EXPECT_THROW(add_node("127.0.0.1:0", ""), std::invalid_argument);
}

TEST_F(Failure, MalformedAddressIsUnreachable) {
  TestProcess& node = add_node();
  node.transport->send("no port", "message", Lane::control);
  node.transport->flush();
  EXPECT_THAT(node.failures, IsEmpty());
  EXPECT_EQ(wait_for_failure(node), "unreachable no port");
}

TEST_F(Failure, RefusedDialsAreReportedAndRateLimited) {
  TestProcess& node = add_node();
  const Address closed_address = reserve_closed_address();
  const auto start_time = std::chrono::steady_clock::now();
  ASSERT_TRUE(run_until([&] {
    node.transport->send(closed_address, "message", Lane::control);
    return node.failures.size() == 4;
  }));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 3 * options_.redial_interval);
  EXPECT_THAT(node.failures, Each("refused " + closed_address));
  EXPECT_TRUE(run_until([&] { return node.get_counters().peer_count == 0; }));
}

TEST_F(Failure, CrashIsReportedAndASuccessorAtTheAddressIsReached) {
  TestProcess& node = add_node();
  TestProcess& crashed = add_node();
  ASSERT_TRUE(deliver_message(node, crashed));
  crashed.transport.reset();
  EXPECT_EQ(wait_for_failure(node), "lost " + crashed.address);
  EXPECT_THAT(node.closed_peers, ElementsAre(crashed.address));
  EXPECT_TRUE(deliver_message(node, add_node(crashed.address)));
}

TEST_F(Failure, ResetIsNotReportedAsAClose) {
  options_.sentinel_count = 0;
  TestProcess& node = add_node();
  TestProcess& crashed = add_node();
  ASSERT_TRUE(deliver_message(node, crashed));
  node.transport->send(crashed.address, "unread message", Lane::control);
  node.transport->flush();
  crashed.transport.reset();
  EXPECT_EQ(wait_for_failure(node), "lost " + crashed.address);
  EXPECT_THAT(node.closed_peers, IsEmpty());
}

TEST_F(Failure, R30OnlyAnExitIsReportedAsAClose) {
  options_.idle_timeout = 200ms;
  TestProcess& node = add_node();
  TestProcess& peer = add_node();
  const auto expect_no_close = [&](std::string_view step) {
    ASSERT_TRUE(run_until([&] {
      return node.get_counters().open_connection_count + peer.get_counters().open_connection_count == 0;
    }));
    EXPECT_THAT(node.closed_peers, IsEmpty()) << step;
    EXPECT_THAT(peer.closed_peers, IsEmpty()) << step;
  };
  node.transport->send(peer.address, "message", Lane::control);
  ASSERT_TRUE(deliver_message(peer, node));
  expect_no_close("simultaneous dials and the idle timeout");

  ASSERT_TRUE(deliver_message(node, peer, "second message"));
  peer.transport->drop_connection(node.address);
  expect_no_close("drop_connection");

  ASSERT_TRUE(deliver_message(node, peer));
  peer.transport->close(10s, {});
  ASSERT_TRUE(run_until([&] { return node.get_counters().open_connection_count == 0; }));
  EXPECT_THAT(node.closed_peers, Contains(peer.address));
}

TEST_F(Failure, SentinelReportsACloseAlthoughACrashLeavesDataUnread) {
  options_.sentinel_count = 0;
  TestProcess& node = add_node();
  options_.sentinel_count = 1;
  TestProcess& crashed = add_node();
  ASSERT_TRUE(deliver_message(node, crashed));
  ASSERT_TRUE(run_until([&] { return node.get_counters().established_connection_count == 2; }));
  run_for(50ms);
  node.transport->send(crashed.address, "unread message", Lane::control);
  node.transport->flush();
  crashed.transport.reset();
  ASSERT_TRUE(run_until([&] { return node.get_counters().open_connection_count == 0; }));
  EXPECT_THAT(node.closed_peers, ElementsAre(crashed.address));
}

TEST_F(Failure, DeferredSentinelIsDialedOnlyAfterItsStart) {
  options_.defers_sentinels = true;
  TestProcess& contact = add_node();
  TestProcess& joiner = add_node();
  ASSERT_TRUE(deliver_message(joiner, contact));
  run_for(1s);
  EXPECT_EQ(joiner.get_counters().dial_count, 1);
  joiner.transport->start_sentinels();
  ASSERT_TRUE(run_until([&] { return contact.get_counters().established_connection_count == 2; }));
  EXPECT_EQ(contact.get_counters().dial_count, 0);
}

TEST_F(Failure, SentinelEndsWithItsIdleConnectionAndReportsNoLoss) {
  options_.sentinel_count = 1;
  options_.idle_timeout = 1s;
  TestProcess& node = add_node();
  TestProcess& peer = add_node();
  ASSERT_TRUE(deliver_message(node, peer));
  ASSERT_TRUE(run_until([&] { return node.get_counters().established_connection_count == 3; }));
  ASSERT_TRUE(run_until([&] { return node.get_counters().open_connection_count == 0; }));
  EXPECT_THAT(node.failures, IsEmpty());
}

TEST_F(Failure, CrashDuringTheHandshakeIsReportedAsRefusal) {
  TestProcess& node = add_node();
  TestProcess& crashed = add_node();
  crashed.is_paused = true;
  node.transport->send(crashed.address, "message", Lane::control);
  ASSERT_TRUE(run_until([&] { return node.get_counters().sent_bytes > 0; }));
  crashed.transport.reset();
  EXPECT_EQ(wait_for_failure(node), "refused " + crashed.address);
}

TEST_F(Failure, DropConnectionDiscardsTheQueueAndRedials) {
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  ASSERT_TRUE(deliver_message(sender, receiver, "before"));
  sender.transport->send(receiver.address, "dropped", Lane::control);
  sender.transport->drop_connection(receiver.address);
  ASSERT_TRUE(deliver_message(sender, receiver, "after"));
  EXPECT_THAT(receiver.messages, ElementsAre("before", "after"));
  EXPECT_THAT(sender.failures, IsEmpty());
}

TEST_F(Failure, HandshakeWithAPausedPeerTimesOut) {
  options_.handshake_timeout = 50ms;
  TestProcess& node = add_node();
  TestProcess& paused = add_node();
  paused.is_paused = true;
  node.transport->send(paused.address, "message", Lane::control);
  EXPECT_EQ(wait_for_failure(node), "unreachable " + paused.address);
}

TEST_P(FullWindow, PausedReceiverWithAFullWindowIsNotAStall) {
  options_.stall_timeout = 500ms;
  TestProcess& sender = add_node();
  TestProcess& receiver = add_node();
  ASSERT_TRUE(deliver_message(sender, receiver));
  receiver.is_paused = true;
  sender.transport->send(receiver.address, make_pattern(20'000'000), Lane::data);
  run_for(3 * options_.stall_timeout);
  EXPECT_GT(sender.transport->count_queued_bytes(), 0);
  receiver.is_paused = false;
  EXPECT_TRUE(run_until([&] { return receiver.messages.size() == 2; }));
  EXPECT_THAT(sender.failures, IsEmpty());
}

TEST_P(FullWindow, PeerThatNeverReadsIsReleased) {
  TestProcess& receiver = add_node();
  options_.idle_timeout = 50ms;
  options_.handshake_timeout = 1s;
  TestProcess& sender = add_node();
  ASSERT_TRUE(deliver_message(sender, receiver));
  receiver.is_paused = true;
  sender.transport->send(receiver.address, make_pattern(20'000'000), Lane::data);
  EXPECT_EQ(wait_for_failure(sender), "unreachable " + receiver.address);
  EXPECT_EQ(sender.transport->count_queued_bytes(), 0);
}

TEST_F(Failure, PartitionDropsTheConnectionAndBothDirectionsRecover) {
  if (!can_partition()) {
    GTEST_SKIP() << "SO_ATTACH_FILTER needs root on this kernel";
  }
  options_.stall_timeout = 300ms;
  TestProcess& dialer = add_node();
  TestProcess& acceptor = add_node();
  ASSERT_TRUE(deliver_message(dialer, acceptor));
  set_partitioned(acceptor.address, true);
  dialer.transport->send(acceptor.address, "stalled", Lane::control);
  EXPECT_EQ(wait_for_failure(dialer), "unreachable " + acceptor.address);
  EXPECT_EQ(dialer.get_counters().stalled_connection_count, 1);

  // The acceptor still holds the old connection, and the dial that is pending at the heal has lost its SYN.
  dialer.transport->send(acceptor.address, "undeliverable", Lane::control);
  ASSERT_TRUE(run_until([&] { return dialer.failures.size() >= 2; }));
  EXPECT_GE(dialer.get_counters().dial_count, 3);
  set_partitioned(acceptor.address, false);
  ASSERT_TRUE(run_until([&] {
    dialer.transport->send(acceptor.address, "healed", Lane::control);
    return acceptor.messages.size() > 1;
  }));
  EXPECT_EQ(acceptor.messages[1], "healed");
  EXPECT_TRUE(deliver_message(acceptor, dialer));
  EXPECT_THAT(acceptor.failures, IsEmpty());
}

TEST_F(Failure, ProbeConfirmsAReachableAddressAndLeavesNoConnection) {
  TestProcess& member = add_node();
  TestProcess& joiner = add_node();
  EXPECT_EQ(run_probe(joiner, member.address), ProbeResult::reachable);
  EXPECT_TRUE(run_until([&] {
    return member.get_counters().open_connection_count + joiner.get_counters().open_connection_count == 0;
  }));
  EXPECT_THAT(member.failures, IsEmpty());
}

TEST_F(Failure, ProbeDetectsAnAddressAtWhichNothingListens) {
  const TestProcess& member = add_node();
  EXPECT_EQ(run_probe(add_node("127.0.0.1:0", "127.0.0.2"), member.address), ProbeResult::unreachable);
}

TEST_F(Failure, ProbeDetectsAnAddressThatDiscardsPackets) {
  if (!can_partition()) {
    GTEST_SKIP() << "SO_ATTACH_FILTER needs root on this kernel";
  }
  const TestProcess& member = add_node();
  TestProcess& joiner = add_node();
  set_partitioned(joiner.address, true);
  EXPECT_EQ(run_probe(joiner, member.address, 3s), ProbeResult::unreachable);
}

TEST_F(Failure, ProbeDetectsTheAddressOfAnotherNodeWithoutDisturbingIt) {
  TestProcess& member = add_node();
  TestProcess& owner = add_node();
  ASSERT_TRUE(deliver_message(owner, member));
  TestProcess& joiner = add_node(format_address({"127.0.0.2", parse_address(owner.address).value().port}));
  ASSERT_EQ(joiner.address, owner.address);
  EXPECT_EQ(run_probe(joiner, member.address), ProbeResult::unreachable);
  EXPECT_TRUE(deliver_message(member, owner));
  EXPECT_EQ(owner.get_counters().dial_count, 1);
}

TEST_F(Failure, ProbeOfAnAbsentOrPausedPeerHasNoAnswer) {
  TestProcess& joiner = add_node();
  const Address closed_address = reserve_closed_address();
  EXPECT_EQ(run_probe(joiner, closed_address), ProbeResult::no_answer);
  EXPECT_THAT(joiner.failures, ElementsAre("refused " + closed_address));
  TestProcess& paused = add_node();
  paused.is_paused = true;
  EXPECT_EQ(run_probe(joiner, paused.address, 50ms), ProbeResult::no_answer);
}

}  // namespace
}  // namespace lifeline::detail
