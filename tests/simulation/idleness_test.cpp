// IdlenessChecker and BriefStalls.
#include <gmock/gmock.h>

#include "core/check.hpp"
#include "scenario.hpp"

namespace lifeline::detail::simulator {
namespace {

class Idleness : public Scenario {
 protected:
  /// The first of two phases ends about 2 s after the start.
  void SetUp() override {
    get_settings().workload.phase_task_counts = {20'000, 20'000};
    start_nodes(5);
    get_cluster().add_observer(checker_.emplace(get_cluster(), get_faults().get_budget()));
  }

  static bool is_wave_reply(const Packet& packet) { return packet.get_type() == MessageType::wave_reply; }

 private:
  std::optional<IdlenessChecker> checker_;
};

TEST_P(Idleness, WaitWithoutAFaultIsCaught) {
  get_cluster().get_network().add_interceptor([this](Packet& packet) {
    packet.is_dropped = is_wave_reply(packet) && get_cluster().get_time() < Time(4s);
  });
  EXPECT_THAT([this] { finish_run(); },
              testing::ThrowsMessage<CheckFailure>(testing::StartsWith("idle cluster")));
}

TEST_P(Idleness, SameWaitDuringAFaultPasses) {
  block_packets(is_wave_reply, Time(4s) - get_cluster().get_time());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Idleness, get_scenario_seeds());

using Stalls = Scenario;

TEST_P(Stalls, AndPausesDoNotEndEachOther) {
  start_run(3);
  Process& process = get_coordinator();
  for (const auto& [stall_duration, pause_duration] : {std::pair(10ms, 50ms), std::pair(50ms, 10ms)}) {
    process.stall_for(stall_duration);
    get_faults().pause_processes({&process}, pause_duration);
    get_cluster().run_for(49ms);
    EXPECT_EQ(process.get_state(), ProcessState::paused);
    get_cluster().run_for(2ms);
    EXPECT_EQ(process.get_state(), ProcessState::running);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Stalls, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
