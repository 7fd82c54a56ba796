// What steals cost, and the requests of busy nodes.
#include "balancer/messages.hpp"
#include "membership/messages.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"
#include "tasks/speculation.hpp"

namespace lifeline::detail::simulator {
namespace {

using Balancer = Scenario;

TEST_P(Balancer, BusyVictimSendsNoAppendForAnAcknowledgement) {
  get_settings().job.checkpoint_interval = 10s;
  start_run(2, 200s);
  const Process& joiner = get_cluster().start_process();
  const Packet reply = wait_for_packet([&joiner](const Packet& packet) {
    return packet.source == joiner.get_endpoint() && packet.get_type() == MessageType::channel_reply;
  });
  const auto is_victims_append = [victim = reply.destination](const Packet& packet) {
    return packet.source == victim && packet.get_type() == MessageType::append;
  };
  EXPECT_THROW(wait_for_packet(is_victims_append, 100ms), std::runtime_error);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Balancer, LazyEntriesDelayNoPromotion) {
  get_settings().job.checkpoint_interval = 10s;
  start_run(6, 200s);
  get_cluster().start_process();
  const Packet reply =
      wait_for_packet([](const Packet& packet) { return packet.get_type() == ChannelReply::type; });
  const ShardId shard = decode<std::pair<MessageHeader, ChannelReply>>(reply.message).second.source;
  get_cluster().run_for(1ms);
  get_faults().crash_processes({get_processes(get_config(shard).replicas).back()}, CloseMode::reset);
  wait_until([&] { return !get_config(shard).learners.empty(); });
  wait_until([&] { return get_config(shard).learners.empty(); }, 20ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Balancer, SlowTransferCausesNoFurtherRequest) {
  start_run(4);
  const Packet request = wait_for_packet(
      [](const Packet& packet) {
        const std::optional<StealRequest> message = read_message<StealRequest>(packet);
        return message && !message->is_lifeline;
      },
      30s);
  block_packets([request](const Packet& packet) { return packet.destination == request.source; }, 12ms, true);
  const auto is_further_request = [request](const Packet& packet) {
    return packet.source == request.source && packet.get_type() == MessageType::steal_request;
  };
  EXPECT_THROW(wait_for_packet(is_further_request, 11ms), std::runtime_error);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Balancer, IdleWorkerStealsAtOnceOnlyIfACoreIsIdle) {
  const auto measure_request_delay = [this](double cores_per_worker) {
    get_settings().workload.task_duration = 1s;
    start_run(2, 60s);
    get_cluster().get_work_context().cores_per_worker = cores_per_worker;
    const Process& thief = get_cluster().start_process({.worker_count = 2});
    const auto is_request = [endpoint = thief.get_endpoint()](const Packet& packet) {
      return packet.source == endpoint && packet.get_type() == StealRequest::type;
    };
    get_cluster().get_network().add_interceptor(
        [is_request](Packet& packet) { packet.is_dropped = is_request(packet); });
    wait_for_packet(is_request);
    // No delivery follows, so this copy of one task never commits.
    inject_message(get_coordinator(), thief,
                   SpeculativeTransfer{
                       .source = {root_shard, get_config(root_shard).term},
                       .chunks = {{.id = {.origin = 1},
                                   .bytes = SharedBytes(get_settings().workload.encode_chunk({0, 1}))}}});
    wait_until([&] { return thief.get_workers().get_load().busy_worker_count == 1; });
    const Time start_time = get_cluster().get_time();
    wait_for_packet(is_request);
    return get_cluster().get_time() - start_time;
  };
  EXPECT_LT(measure_request_delay(1), 20ms);
  const Duration delay = measure_request_delay(0.5);
  EXPECT_GT(delay, 120ms);
  EXPECT_LT(delay, 130ms);
}

TEST_P(Balancer, NodeInLongTasksRelaysDemand) {
  get_settings().workload.task_duration = 1s;
  start_run(8, 4s);
  const Packet relay = wait_for_packet([](const Packet& packet) {
    const std::optional<StealRequest> request = read_message<StealRequest>(packet);
    return request && request->hop_count > 0;
  });
  EXPECT_GT(
      get_cluster().get_process(read_header(relay).sender).get_node().get_status().load.busy_worker_count, 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Balancer, OrderedSearchMovesEarlierChunksToBusyNodes) {
  get_settings().workload.is_ordered = true;
  start_run(4);
  wait_for_branch("earlier_chunks_transferred");
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(Balancer, UnorderedSearchRequestsNoEarlierChunks) {
  start_run(4);
  const auto is_request = [](const Packet& packet) { return packet.get_type() == EarlierChunkRequest::type; };
  EXPECT_THROW(wait_for_packet(is_request, 5s), std::runtime_error);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Balancer, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
