// A large round or result travels outside the view (R23), and one node stores the result (R24).
#include <gmock/gmock.h>

#include <map>

#include "scenario.hpp"
#include "tasks/phase_values.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t output_size = 4'000'000;

class LargeOutput : public Scenario {
 protected:
  /// Starts a run whose first phase ends about 1 s later, and whose second one has a large input.
  void start_before_large_round(std::uint32_t node_count, std::uint64_t task_count = 1000) {
    get_settings().workload.phase_task_counts = {std::uint64_t{300} * node_count, task_count};
    get_settings().workload.task_duration = 10ms;
    get_settings().workload.input_padding_size = output_size;
    start_and_count(node_count);
    ASSERT_EQ(get_view().phase.index, 0);
  }

  void start_before_large_result(std::uint32_t node_count) {
    get_settings().workload = {.phase_task_counts = {std::uint64_t{300} * node_count},
                               .task_duration = 10ms,
                               .result_padding_size = output_size};
    start_and_count(node_count);
    ASSERT_FALSE(get_view().has_ended());
  }

  /// The bytes of value pieces that were sent to each process. Its log entries do not count.
  [[nodiscard]] const std::map<EndpointIndex, std::size_t>& get_downloaded_sizes() const {
    return downloaded_sizes_;
  }
  [[nodiscard]] std::size_t get_max_membership_message_size() const { return max_membership_message_size_; }

  ProcessList get_root_replicas() { return get_processes(get_config(root_shard).replicas); }

  std::ptrdiff_t count_writers() {
    return std::ranges::count_if(get_cluster().get_processes(), [](const Process& process) {
      return process.get_history().has_begun_result_write;
    });
  }

  void wait_for_end() {
    wait_until([this] { return get_view().has_ended(); });
  }

 private:
  void start_and_count(std::uint32_t node_count) {
    start_nodes(node_count);
    get_cluster().get_network().add_interceptor([this](const Packet& packet) {
      if (packet.get_type() == MessageType::value_pieces) {
        downloaded_sizes_[packet.destination] += packet.message.size();
      } else if (packet.get_type() < MessageType::echo_request) {
        max_membership_message_size_ = std::max(max_membership_message_size_, packet.message.size());
      }
    });
  }

  std::map<EndpointIndex, std::size_t> downloaded_sizes_;
  std::size_t max_membership_message_size_ = 0;
};

TEST_P(LargeOutput, EachMemberReceivesARoundOnceAndNoViewHoldsIt) {
  start_before_large_round(12);
  get_cluster().get_network().get_conditions().bytes_per_second = 10e6;
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_GE(get_downloaded_sizes().size(), 12 - 4);
  for (const auto& [endpoint, size] : get_downloaded_sizes()) {
    EXPECT_LT(size, output_size * 101 / 100);
  }
  EXPECT_LT(get_max_membership_message_size(), max_inline_value_size);
}

TEST_P(LargeOutput, InputThatIsNotSharedGoesOnlyToTheNodeWithTheTask) {
  get_settings().workload.shares_inputs = false;
  start_before_large_round(12, 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_LE(get_downloaded_sizes().size(), 1);
}

TEST_P(LargeOutput, LostPieceIsSentAgainAtOnce) {
  start_before_large_round(6);
  std::size_t piece_count = 0;
  get_cluster().get_network().add_interceptor([&piece_count](Packet& packet) {
    packet.is_dropped = packet.get_type() == MessageType::value_pieces && ++piece_count == 100;
  });
  wait_until([&] { return piece_count >= 100; });
  wait_until(
      [this] {
        return std::ranges::all_of(get_cluster().get_live_processes(), [](const Process* process) {
          return process->get_node().find_phase().value_or(Phase{}).index == 1;
        });
      },
      500ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeOutput, R23RoundSurvivesTheCrashOfTheCoordinatorAndTheRootPrimary) {
  start_before_large_round(9);
  wait_until([this] { return get_view().phase.index == 1; });
  const ProcessList root_replicas = get_root_replicas();
  Process* coordinator = &get_coordinator();
  get_faults().crash_processes(
      {root_replicas.at(0), coordinator == root_replicas.at(0) ? root_replicas.at(1) : coordinator},
      CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeOutput, R23CommitContinuesAfterTheRootPrimaryCrashes) {
  start_before_large_round(9);
  wait_until([this] { return count_branch("value_part_committed") >= 10; });
  ASSERT_EQ(get_view().phase.index, 0);
  get_faults().crash_processes({get_root_replicas().front()}, CloseMode::reset);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeOutput, R23CheckerFindsAValueThatIsNamedBeforeItsCommit) {
  start_before_large_round(5);
  wait_for_branch("value_part_committed");
  const SharedBytes output(encode(compute_task_sum({0, 1500})) + Bytes(output_size, '\0'));
  const OutputReply reply{.id = ValueStore().add_value(output).get_buffer()->get_id()};
  inject_message(*get_root_replicas().back(), get_coordinator(), reply);
  EXPECT_THAT([this] { finish_run(); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("committed value")));
}

TEST_P(LargeOutput, RootShardReleasesTheRoundsThatHaveEnded) {
  get_settings().workload = {
      .phase_task_counts = {10, 10, 10, 1000}, .task_duration = 10ms, .input_padding_size = output_size};
  start_nodes(3);
  ASSERT_EQ(get_view().phase.index, 3);
  EXPECT_EQ(count_branch("obsolete_value_released"), 2);
}

TEST_P(LargeOutput, R24OneNodeReceivesAndWritesTheResultOnASlowDisk) {
  get_settings().result_write_time = 4s;
  start_before_large_result(20);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_writers(), 1);
  EXPECT_LE(get_downloaded_sizes().size(), 1);
}

TEST_P(LargeOutput, R24NextWriterDownloadsTheResultAfterACrash) {
  get_settings().result_write_time = 1s;
  start_before_large_result(20);
  wait_for_end();
  get_cluster().run_for(500ms);
  get_faults().crash_processes({&get_coordinator()}, CloseMode::silent);
  wait_until([this] { return get_cluster().is_result_stored(); }, 3500ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_writers(), 2);
}

TEST_P(LargeOutput, R24AnotherNodeWritesWhenAllVotersHaveCrashed) {
  get_settings().result_write_time = 1s;
  start_run(20, 2s);
  wait_for_end();
  get_cluster().run_for(500ms);
  get_faults().crash_processes(get_processes(get_view().voters), CloseMode::reset);
  wait_until([this] { return get_cluster().is_result_stored(); }, 2s);
}

TEST_P(LargeOutput, R24WriterThatHangsIsReplacedAfterTheRecoveryTimeout) {
  get_settings().job.recovery_timeout = 2s;
  get_settings().result_write_time = 3s;
  start_run(9, 2s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_writers(), 2);
}

TEST_P(LargeOutput, R24EveryNodeGetsTheResultIfTheDiskIsFull) {
  get_settings().is_result_disk_full = true;
  start_before_large_result(20);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_writers(), 20);
}

TEST_P(LargeOutput, R24NodesWithoutTheDirectoryStoreTheirOwnCopies) {
  start_before_large_result(12);
  for (int count = 0; count < 8; ++count) {
    get_cluster().start_process({.has_shared_directory = false});
  }
  get_cluster().get_network().get_conditions().bytes_per_second = 20e6;
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_EQ(count_writers(), 1 + 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeOutput, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
