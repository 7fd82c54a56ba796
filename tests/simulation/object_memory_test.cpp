// The updates that a primary has not yet committed, and its transfers with clients, fit its memory limit.
#include <deque>
#include <set>

#include "client_scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

using ObjectMemory = ClientScenario;

// With 4 nodes, no node has twice its share of the replicas, so UpdatePacer delays nothing.
TEST_P(ObjectMemory, R107UncommittedUpdatesFollowTheMemoryLimit) {
  constexpr std::uint64_t limit_bytes = std::uint64_t{200} << 20U;
  constexpr std::size_t value_size = std::size_t{2} << 20U;
  constexpr int updates_per_node = 4;
  get_settings().job.object_shard_count = 1;
  const ProcessSpec spec{.memory_limit_bytes = limit_bytes};
  start_run(1, 600s, spec);
  for (int count = 1; count < 4; ++count) {
    get_cluster().start_process(spec);
  }
  wait_until([&] { return get_view().members.size() == 4; });
  run_call(0, Opcode::create, encode(std::int64_t{0}));
  get_cluster().run_for(1s);
  const ShardId shard = make_routing_table(get_view(), 1).routes.at(0).shard;
  const Process& primary = *get_processes(get_config(shard).replicas).front();
  block_packets(
      [endpoint = primary.get_endpoint()](const Packet& packet) {
        return packet.source == endpoint && packet.get_type() == MessageType::append &&
               packet.message.size() > value_size;
      },
      700ms);
  std::deque<AsyncCaller> callers;
  for (const Member& member : get_view().members) {
    AsyncCaller& caller = callers.emplace_back(*get_processes({member.id}).front());
    for (int index = 0; index < updates_per_node; ++index) {
      std::ignore = GlobalRef<Table<int, std::string>>("values", to_number(member.id))
                        .get_or_insert_async(caller, index, std::string(value_size, 'x'));
    }
  }
  std::uint64_t peak_bytes = 0;
  wait_until([&] {
    const Replica& replica = *primary.get_node().get_replicas().at(shard);
    peak_bytes = std::max(peak_bytes,
                          replica.count_bytes_between(replica.get_commit_index(), replica.get_last_index()));
    return std::ranges::all_of(callers, [](const AsyncCaller& caller) {
      return caller.count_acknowledged_calls() == updates_per_node;
    });
  });
  EXPECT_GT(peak_bytes, limit_bytes / 32);
  EXPECT_LT(peak_bytes, (limit_bytes / 32) + (2 * value_size));
}

class ClientMemory : public ClientScenario {
 protected:
  static constexpr std::uint64_t limit_bytes = std::uint64_t{200} << 20U;
  static constexpr std::size_t value_size = std::size_t{3} << 20U;
  static constexpr ClientId client_count = 16;

  void SetUp() override {
    get_settings().job.object_shard_count = 1;
    get_settings().job.min_split_bytes = limit_bytes;
    const ProcessSpec spec{.memory_limit_bytes = limit_bytes};
    start_run(1, 600s, spec);
    get_cluster().start_process(spec);
    get_cluster().start_process(spec);
    get_cluster().run_for(4s);
    run_call(0, Opcode::create, Bytes(value_size, 'x'));
  }

  /// Each client makes one call, and its messages take 100 ms. Returns the most large ones in transit.
  std::size_t count_concurrent_transfers(Opcode opcode, const Bytes& argument) {
    auto arrival_times = std::make_shared<std::multiset<Time>>();
    auto peak_count = std::make_shared<std::size_t>();
    get_cluster().get_network().add_interceptor([=, this](Packet& packet) {
      const MessageType type = packet.get_type();
      if (type != MessageType::client_request && type != MessageType::object_reply) {
        return;
      }
      packet.extra_delay = 100ms;
      if (packet.message.size() >= value_size) {
        const Time now = get_cluster().get_time();
        arrival_times->erase(arrival_times->begin(), arrival_times->upper_bound(now));
        arrival_times->insert(now + packet.extra_delay);
        *peak_count = std::max(*peak_count, arrival_times->size());
      }
    });
    std::vector<CallPointer> calls;
    for (ClientId id = 1; id <= client_count; ++id) {
      clients_.emplace_back(get_cluster(), 100 + id)
          .submit_call(calls.emplace_back(make_integer_call(0, opcode, argument)));
    }
    for (const CallPointer& call : calls) {
      wait_for_result(call);
    }
    return *peak_count;
  }

 private:
  std::deque<ModelClient> clients_;
};

TEST_P(ClientMemory, R143UploadsFollowTheMemoryLimit) {
  const std::size_t count = count_concurrent_transfers(Opcode::write, Bytes(value_size, 'y'));
  EXPECT_GT(count, 1U);
  EXPECT_LE(count * value_size, (limit_bytes / 16) + value_size);
}

TEST_P(ClientMemory, R143RepliesFollowTheMemoryLimit) {
  const std::size_t count = count_concurrent_transfers(Opcode::read, {});
  EXPECT_GT(count, 1U);
  EXPECT_LE(count * value_size, (limit_bytes / 8) + value_size);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientMemory, get_scenario_seeds());
INSTANTIATE_TEST_SUITE_P(Seeds, ObjectMemory, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
