// R70: no message passes between processes of different jobs.
#include "loopback.hpp"

namespace lifeline::detail {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr JobId first_job{.lineage = 1, .instance = 1};
constexpr JobId copied_job{.lineage = 1, .instance = 2};
constexpr JobId second_job{.lineage = 2, .instance = 1};

class JobIdTest : public LoopbackTest {
 protected:
  TestProcess& add_node_of(JobId job_id) {
    options_.job_id = job_id;
    TestProcess& node = add_node();
    node.is_echoing = job_id.is_known();
    return node;
  }

  TestProcess& add_client_of(JobId job_id) {
    options_.job_id = job_id;
    return add_client();
  }

  /// Returns false if `receiver` does not answer.
  bool exchange_messages(TestProcess& sender, const TestProcess& receiver) {
    const std::size_t message_count = sender.messages.size();
    sender.transport->send(receiver.address, "first contact", Lane::control);
    return run_until([&] { return sender.messages.size() > message_count; });
  }
};

TEST_F(JobIdTest, AnotherJobIsNamedAndGetsNoMessage) {
  for (const JobId other_job : {copied_job, second_job}) {
    TestProcess& receiver = add_node_of(other_job);
    for (TestProcess* sender : {&add_node_of(first_job), &add_client_of(first_job)}) {
      sender->transport->send(receiver.address, "cancel", Lane::control);
      ASSERT_TRUE(run_until([&] { return !sender->failures.empty(); }));
      EXPECT_THAT(sender->failures, ElementsAre("other_job " + receiver.address));
      EXPECT_THAT(sender->closed_peers, IsEmpty());
    }
    EXPECT_THAT(receiver.messages, IsEmpty());
    EXPECT_THAT(receiver.failures, IsEmpty());
    EXPECT_TRUE(exchange_messages(add_client_of(other_job), receiver));
  }
}

TEST_F(JobIdTest, AdoptedIdAppliesToOpenConnections) {
  TestProcess& first = add_node_of(first_job);
  TestProcess& second = add_node_of(second_job);
  TestProcess& client = add_client_of({});
  ASSERT_TRUE(exchange_messages(client, first));
  ASSERT_TRUE(exchange_messages(client, second));
  client.transport->adopt_job_id(first.address);
  client.transport->adopt_job_id(second.address);
  EXPECT_EQ(client.transport->get_job_id(), first_job);
  client.transport->send(second.address, "cancel", Lane::control);
  ASSERT_TRUE(run_until([&] { return !client.failures.empty(); }));
  EXPECT_TRUE(exchange_messages(client, first));
  EXPECT_THAT(second.messages, ElementsAre("first contact"));
}

TEST_F(JobIdTest, JoinerDropsThePeersOfAnEarlierJobAtItsAddress) {
  TestProcess& joiner = add_node_of({});
  TestProcess& earlier_client = add_client_of(first_job);
  TestProcess& member = add_node_of(second_job);
  ASSERT_TRUE(deliver_message(earlier_client, joiner));
  ASSERT_TRUE(exchange_messages(joiner, member));
  joiner.transport->adopt_job_id(member.address);
  earlier_client.transport->send(joiner.address, "update", Lane::control);
  ASSERT_TRUE(run_until([&] { return !earlier_client.failures.empty(); }));
  EXPECT_TRUE(exchange_messages(joiner, member));
  EXPECT_THAT(joiner.messages, testing::Not(Contains("update")));
}

TEST_F(JobIdTest, AliasPortIsTakenOnceItIsFree) {
  TestProcess& predecessor = add_node_of(first_job);
  TestProcess& successor = add_node_of(first_job);
  successor.transport->add_alias_port(parse_address(predecessor.address).value().port);
  TestProcess& client = add_client_of(first_job);
  run_for(std::chrono::milliseconds(300));
  ASSERT_TRUE(exchange_messages(client, predecessor));
  EXPECT_THAT(successor.messages, IsEmpty());
  predecessor.transport.reset();
  EXPECT_TRUE(run_until([&] {
    client.transport->send(predecessor.address, "join", Lane::control);
    run_for(std::chrono::milliseconds(10));
    return !successor.messages.empty();
  }));
}

}  // namespace
}  // namespace lifeline::detail
