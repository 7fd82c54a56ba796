// The updates that a primary has not yet committed fit its memory limit.
#include <deque>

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

INSTANTIATE_TEST_SUITE_P(Seeds, ObjectMemory, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
