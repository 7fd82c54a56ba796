// The named scenarios of rule R87: tasks have only the names of objects with chosen homes. When the job
// finishes, the object checker requires each task's update in them exactly once.
#include "object_store/routing_table.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class ChosenHome : public Scenario, public CallExecutor {
 public:
  CallExecutor& get_executor() { return *this; }
  void start_call(const CallPointer& call, bool /*is_set_up*/) override {
    get_objects().get_client().submit_call(call);
  }
  void wait_for_call(const Call& call) override {
    get_cluster().run_until([&] { return call.is_done != 0; }, 10s);
  }

 protected:
  /// Gives the objects of the model search a home before any task runs.
  void start_run_with_homes() {
    get_settings().workload.uses_objects = true;
    get_settings().workload.phase_task_counts = {20'000, 20'000};
    get_settings().job.object_shard_count = 1;
    get_settings().job.min_split_bytes = 0;
    get_settings().job.checkpoint_interval = 20ms;
    get_settings().job.snapshot_interval = 300ms;
    start_nodes(1, {.worker_count = 0});
    const Home home{to_number(get_view().members.front().id)};
    for (std::uint32_t index = 0; index < ModelReferences::total_count; ++index) {
      ModelReferences::get_total(index).create(*this, {}, home);
    }
    ModelReferences().incumbent.create(*this, {}, home);
    for (int count = 0; count < 6; ++count) {
      get_cluster().start_process();
    }
  }

  /// Returns the next payload that an object shard sends.
  ChannelData wait_for_forwarded_updates() {
    const Packet packet = wait_for_packet([this](const Packet& other) { return is_forwarded(other); });
    return read_message<ChannelData>(packet).value();
  }

  bool is_forwarded(const Packet& packet) {
    const std::optional<ChannelData> data = read_message<ChannelData>(packet);
    const ShardConfig* source =
        data && !data->payloads.empty() ? get_view().find_shard(data->source) : nullptr;
    return source != nullptr && source->kind == ShardKind::objects;
  }

  void run_for_random_time() { get_cluster().run_for(get_cluster().get_random().draw_duration(0us, 1ms)); }
};

TEST_P(ChosenHome, R87UpdatesSurviveCrashesOfTheirSenderAndTheirHome) {
  start_run_with_homes();
  for (const auto end : {&ChannelData::source, &ChannelData::target}) {
    get_cluster().run_for(300ms);
    const ChannelData data = wait_for_forwarded_updates();
    run_for_random_time();
    get_faults().crash_processes(get_processes({get_config(data.*end).get_primary()}), CloseMode::reset);
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_GT(count_branch("shard_sealed"), 0U);
}

TEST_P(ChosenHome, R87RoundWaitsForUpdatesOnTheirWayToAHome) {
  start_run_with_homes();
  wait_for_forwarded_updates();
  block_packets([this](const Packet& packet) { return is_forwarded(packet); }, 5s, true);
  get_cluster().run_for(4900ms);
  EXPECT_EQ(get_view().phase.index, 0U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(ChosenHome, R87SnapshotHoldsUpdatesOnTheirWayToAHome) {
  start_run_with_homes();
  get_cluster().run_for(300ms);
  block_packets([this](const Packet& packet) { return is_forwarded(packet); }, 2s);
  wait_for_forwarded_updates();
  run_for_random_time();
  get_faults().suspend_run(get_coordinator());
  ASSERT_EQ(finish_run(), RunStatus::suspended);
  start_nodes(3);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChosenHome, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
