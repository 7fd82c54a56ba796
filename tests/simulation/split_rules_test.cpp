// The named scenarios of rules R47 to R49: object shards on the executor, and their splits.
#include <gmock/gmock.h>

#include "membership/messages.hpp"
#include "object_store/messages.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class SplitRules : public Scenario {
 protected:
  /// The pool has one root, which splits until there are four shards for each node.
  void start_split_run(std::uint32_t node_count, Duration work_time = 12s) {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 1;
    get_settings().job.min_split_bytes = 0;
    get_settings().maximum_job_delay = 1ms;
    start_run(node_count, work_time);
    get_objects().start_traffic(2ms, get_coordinator().get_id());
    wait_for_pool_size(std::bit_ceil(4 * node_count));
  }

  RoutingTable get_routes() { return make_routing_table(get_view(), 1); }

  void wait_for_pool_size(std::size_t shard_count) {
    wait_until([&] { return get_routes().pool.entries.size() == shard_count; });
  }

  /// The fifth node makes each of 16 shards split. Returns the first primary that asks for the view.
  Process& seal_shards() {
    block_packets(
        [](const Packet& packet) {
          const std::optional<Report> report = read_message<Report>(packet);
          return report && !report->sealed_shards.empty();
        },
        300ms);
    get_cluster().start_process();
    get_cluster().run_for(200ms);
    for (Process* process : get_cluster().get_live_processes()) {
      for (const auto& [id, replica] : process->get_node().get_replicas()) {
        if (replica->get_split_state().is_sealed && get_config(id).get_primary() == process->get_id()) {
          return *process;
        }
      }
    }
    throw std::runtime_error("no shard is sealed");
  }

  CallPointer start_client_call(CallPointer call) {
    get_objects().get_client().submit_call(call);
    return call;
  }

  CallPointer run_client_call(const CallPointer& call) {
    start_client_call(call);
    wait_until([&] { return call->is_done != 0; });
    return call;
  }

  static CallPointer make_entry_call(int key, Opcode opcode) {
    return make_call(make_entry_key(make_address("table"), encode(key)),
                     get_type_id<Register<std::int64_t>>(), opcode, "value");
  }
};

TEST_P(SplitRules, PoolFollowsTheNodeCountUnderTraffic) {
  start_split_run(2, 40s);
  for (int count = 0; count < 14; ++count) {
    get_cluster().start_process();
    get_cluster().run_for(20ms);
  }
  wait_for_pool_size(64);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

TEST_P(SplitRules, R48NewPrimaryCompletesTheSplitOfASealedShard) {
  start_split_run(4);
  get_faults().crash_processes({&seal_shards()}, CloseMode::reset);
  wait_until([&] {
    return std::ranges::none_of(get_cluster().get_live_processes(), [](const Process* process) {
      return std::ranges::any_of(process->get_node().get_replicas(),
                                 [](const auto& entry) { return entry.second->get_split_state().is_sealed; });
    });
  });
  EXPECT_GT(get_routes().pool.entries.size(), 16);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SplitRules, R49UpdatesInTransitReachBothHalvesOnce) {
  get_settings().job.checkpoint_interval = 20ms;
  start_split_run(4);
  block_packets(
      [](const Packet& packet) {
        const std::optional<ChannelData> data = read_message<ChannelData>(packet);
        return data && !data->payloads.empty() && is_deferred_batch(data->payloads[0].bytes.get_view());
      },
      1s);
  get_cluster().run_for(500ms);
  const std::uint64_t fork_count = count_branch("outbox_forked");
  get_cluster().start_process();
  wait_for_pool_size(32);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_GT(count_branch("outbox_forked"), fork_count);
}

TEST_P(SplitRules, CallsOfAClientKeepTheirOrder) {
  start_split_run(4);
  constexpr std::uint32_t object_count = 64;
  const auto make_integer_call = [&](std::uint32_t index, Opcode opcode, std::int64_t argument) {
    return get_objects().make_integer_call(1000 + (index % object_count), opcode, encode(argument));
  };
  for (std::uint32_t index = 0; index < object_count; ++index) {
    run_client_call(make_integer_call(index, Opcode::create, 0));
  }
  get_cluster().start_process();
  std::vector<CallPointer> calls;
  for (std::uint32_t index = 0; index < 100 * object_count; ++index) {
    calls.push_back(start_client_call(make_integer_call(index, Opcode::fetch_add, 1)));
    get_cluster().run_for(10us);
  }
  wait_for_pool_size(32);
  for (std::uint32_t index = 0; index < calls.size(); ++index) {
    wait_until([&] { return calls[index]->is_done != 0; });
    ASSERT_EQ(calls[index]->result, encode(std::int64_t{index / object_count}));
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SplitRules, DestructionOfATableDuringASplitReachesTheChildren) {
  start_split_run(4);
  constexpr int key_count = 100;
  for (int key = 0; key < key_count; ++key) {
    run_client_call(make_entry_call(key, Opcode::get_or_insert));
  }
  seal_shards();
  EXPECT_EQ(run_client_call(make_entry_call(0, Opcode::destroy_group))->status, CallStatus::ok);
  for (int key = 0; key < key_count; ++key) {
    EXPECT_EQ(run_client_call(make_entry_call(key, Opcode::read))->status, CallStatus::not_found);
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

class ExecutorRules : public Scenario {
 protected:
  void start_object_run(Duration work_time) {
    get_settings().workload.uses_objects = true;
    get_settings().job.object_shard_count = 1;
    start_run(4, work_time);
    get_objects().get_client().submit_call(get_objects().make_integer_call(0, Opcode::create, encode(0L)));
    get_cluster().run_for(500ms);
  }

  ProcessList get_replicas() {
    return get_processes(get_config(make_routing_table(get_view(), 1).routes.at(0).shard).replicas);
  }
};

TEST_P(ExecutorRules, R47PhaseDoesNotEndBeforeANewPrimaryHasAppliedItsLog) {
  start_object_run(3s);
  const ProcessList replicas = get_replicas();
  for (Process* backup : replicas | std::views::drop(1)) {
    backup->get_executor().set_suspended(true);
  }
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::wave_reply; }, 5s);
  get_cluster().run_for(4s);
  ASSERT_FALSE(get_view().has_ended());
  get_faults().crash_processes({replicas.front()}, CloseMode::reset);
  get_cluster().run_for(4s);
  EXPECT_FALSE(get_view().has_ended());
  for (Process* backup : replicas | std::views::drop(1)) {
    backup->get_executor().set_suspended(false);
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ExecutorRules, BackupWhoseExecutorIsBehindStopsTheWriters) {
  start_object_run(8s);
  Process& backup = *get_replicas().back();
  backup.get_executor().set_suspended(true);
  std::vector<CallPointer> calls;
  for (int index = 0; index < 16; ++index) {
    calls.push_back(get_objects().make_integer_call(0, Opcode::write, Bytes(std::size_t{1} << 20U, 'v')));
    get_objects().get_client().submit_call(calls.back());
  }
  get_cluster().run_for(3s);
  EXPECT_GT(count_branch("append_reply_withheld"), 0);
  EXPECT_LE(std::ranges::count_if(calls, [](const CallPointer& call) { return call->is_done != 0; }), 4);
  backup.get_executor().set_suspended(false);
  wait_until([&] { return calls.back()->is_done != 0; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_fencings(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SplitRules, get_scenario_seeds());
INSTANTIATE_TEST_SUITE_P(Seeds, ExecutorRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
