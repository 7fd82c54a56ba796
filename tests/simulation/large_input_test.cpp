// A process that is receiving a large problem or a large input of a phase must not delay the members.
#include "membership/messages.hpp"
#include "scenario.hpp"
#include "values/messages.hpp"
#include "values/value_store.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t input_size = 8'000'000;

class LargeInput : public Scenario {
 protected:
  void enlarge_problem() { get_settings().workload.problem_padding = SharedBytes(Bytes(input_size, '\0')); }

  /// Starts a run whose current phase has a large input.
  void start_large_phase() {
    get_settings().workload = {
        .phase_task_counts = {10, 20'000}, .task_duration = 10ms, .input_padding_size = input_size};
    start_nodes(5);
    ASSERT_EQ(get_view().phase.index, 1);
  }

  void start_snapshot() {
    const SnapshotId previous_id = get_view().recovery.started_snapshot;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    wait_until([&] { return get_view().recovery.started_snapshot > previous_id; });
  }

  void wait_for_saved_snapshot() {
    wait_until([this] { return get_view().recovery.saved_snapshot == get_view().recovery.started_snapshot; });
  }

  /// Declares a fault, during which the liveness checker does not require an admission.
  void allow_slow_joins(Duration duration) {
    block_packets([](const Packet& /*packet*/) { return false; }, duration);
  }

  /// Passes the data for processes that are not members through one slow link, and counts it.
  void limit_bandwidth(double bytes_per_second) {
    get_cluster().get_network().add_interceptor([this, bytes_per_second](Packet& packet) {
      if (packet.lane == Lane::data && read_header(packet).recipient == NodeId::none) {
        const Time now = get_cluster().get_time();
        const std::chrono::duration<double> transfer_time(static_cast<double>(packet.message.size()) /
                                                          bytes_per_second);
        link_free_time_ =
            std::max(link_free_time_, now) + std::chrono::duration_cast<Duration>(transfer_time);
        packet.extra_delay = link_free_time_ - now;
        sent_byte_count_ += packet.message.size();
      }
    });
  }

  void expect_view_soon_after_admission(const Process& joiner) {
    wait_until([&] { return get_view().find_process(joiner.get_nonce()) != nullptr; });
    wait_until([&] { return joiner.get_id() != NodeId::none; }, 100ms);
  }

  Packet wait_for_piece(std::uint64_t min_offset) {
    return wait_for_packet([min_offset](const Packet& packet) {
      const std::optional<ValuePieces> message = read_message<ValuePieces>(packet);
      return message && message->position.previous * value_piece_size >= min_offset;
    });
  }

  [[nodiscard]] std::size_t get_sent_byte_count() const { return sent_byte_count_; }

 private:
  Time link_free_time_{};
  std::size_t sent_byte_count_ = 0;
};

TEST_P(LargeInput, AdmissionFollowsTheDownloadOfTheProblem) {
  enlarge_problem();
  start_run(5, 8s);
  limit_bandwidth(5e6);
  expect_view_soon_after_admission(get_cluster().start_process());
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_LT(get_sent_byte_count(), input_size * 11 / 10);
}

TEST_P(LargeInput, AdmissionFollowsTheDownloadOfThePhaseInput) {
  start_large_phase();
  limit_bandwidth(5e6);
  expect_view_soon_after_admission(get_cluster().start_process());
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeInput, SavedSnapshotAddsNoInputToTheAcceptance) {
  start_large_phase();
  start_snapshot();
  wait_for_saved_snapshot();
  limit_bandwidth(5e6);
  expect_view_soon_after_admission(get_cluster().start_process());
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_LT(get_sent_byte_count(), input_size * 11 / 10);
}

TEST_P(LargeInput, SnapshotDuringAJoinRestoresTheInput) {
  start_large_phase();
  block_packets([](const Packet& packet) { return packet.get_type() == MessageType::snapshot_wave_reply; },
                5s);
  start_snapshot();
  limit_bandwidth(5e6);
  expect_view_soon_after_admission(get_cluster().start_process());
  EXPECT_LT(get_sent_byte_count(), input_size * 11 / 10);
  wait_for_saved_snapshot();
  start_nodes(3);
  EXPECT_EQ(get_view().phase.index, 1);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeInput, ManyJoinersReceiveFewRepeatedPieces) {
  constexpr std::size_t joiner_count = 24;
  enlarge_problem();
  start_run(1, 600s);
  limit_bandwidth(10e6);
  allow_slow_joins(60s);
  for (std::size_t count = 0; count < joiner_count; ++count) {
    get_cluster().start_process();
  }
  wait_until([this] { return get_view().members.size() > joiner_count; }, 59s);
  EXPECT_LT(get_sent_byte_count(), joiner_count * input_size * 11 / 10);
}

TEST_P(LargeInput, OneDelayedPieceKeepsTheTimeoutShort) {
  enlarge_problem();
  start_run(5, 30s);
  Process& joiner = get_cluster().start_process();
  wait_for_piece(input_size / 4);
  get_faults().pause_processes({&joiner}, 2s);
  get_faults().isolate_processes({&joiner}, 2100ms, {.direction = Direction::outbound});
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 4s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeInput, RefusedConnectionsKeepTheTimeoutShort) {
  enlarge_problem();
  start_run(20, 5s);
  ProcessList leavers = get_cluster().get_live_processes();
  const EndpointIndex survivor = leavers.back()->get_endpoint();
  leavers.pop_back();
  Process& joiner = get_cluster().start_process();
  wait_for_piece(input_size / 4);
  block_packets(
      [survivor](const Packet& packet) {
        return packet.get_type() == MessageType::value_pieces ||
               (packet.get_type() == MessageType::join_request && packet.destination == survivor);
      },
      100ms);
  get_faults().announce_leaves(leavers);
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 2s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeInput, DownloadResumesSoonAfterALongOutage) {
  enlarge_problem();
  start_run(3, 30s);
  Process& joiner = get_cluster().start_process();
  wait_for_piece(input_size / 4);
  get_faults().isolate_processes({&joiner}, 9s);
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 11500ms);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeInput, DownloadRepeatsFewPiecesAfterTheBandwidthDrops) {
  enlarge_problem();
  start_run(1, 100s);
  allow_slow_joins(60s);
  const Process& joiner = get_cluster().start_process();
  wait_for_piece(input_size / 8);
  limit_bandwidth(350e3);
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 40s);
  EXPECT_LT(get_sent_byte_count(), input_size * 3 / 2);
}

TEST_P(LargeInput, PieceTimeoutShrinksAfterAnOutage) {
  enlarge_problem();
  start_run(5, 30s);
  limit_bandwidth(10e6);
  Process& joiner = get_cluster().start_process();
  wait_for_piece(input_size / 4);
  get_faults().isolate_processes({&joiner}, 5s);
  const Packet piece = wait_for_piece(input_size * 3 / 4);
  get_faults().crash_processes({&get_cluster().get_process(read_header(piece).sender)}, CloseMode::silent);
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 3s);
}

TEST_P(LargeInput, JobEndsDuringADownload) {
  enlarge_problem();
  start_run(5, 2s);
  limit_bandwidth(0.5e6);
  get_cluster().start_process();
  wait_until([this] { return get_view().has_ended(); }, 2s);
}

// The download also takes longer than the join timeout.
TEST_P(LargeInput, NoPieceIsRepeatedOnASlowLink) {
  enlarge_problem();
  start_run(1, 200s);
  Process& joiner = get_cluster().start_process();
  get_faults().limit_links({&joiner}, 85s, 100e3);
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 84s);
  EXPECT_LT(get_coordinator().get_history().traffic.sent_byte_count, input_size * 102 / 100);
}

TEST_P(LargeInput, DownloadContinuesFromAnotherMemberAfterACrash) {
  enlarge_problem();
  start_run(5, 12s);
  limit_bandwidth(10e6);
  const Process& joiner = get_cluster().start_process();
  const Packet piece = wait_for_packet([this](const Packet& packet) {
    return packet.get_type() == MessageType::value_pieces && get_sent_byte_count() > input_size / 2;
  });
  get_faults().crash_processes({&get_cluster().get_process(read_header(piece).sender)}, CloseMode::silent);
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 3s);
  EXPECT_EQ(finish_run(), RunStatus::finished);
  EXPECT_LT(get_sent_byte_count(), input_size * 3 / 2);
}

TEST_P(LargeInput, EvictedNodeKeepsTheProblem) {
  enlarge_problem();
  start_run(6, 12s);
  limit_bandwidth(10e6);
  Process& evicted = *get_non_voters().front();
  const NodeId id = evicted.get_id();
  get_faults().isolate_processes({&evicted}, 4s);
  wait_until([&] { return evicted.get_id() > id; });
  EXPECT_LT(get_sent_byte_count(), input_size / 10);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(LargeInput, PhasesThatAreShorterThanADownloadDoNotPreventAJoin) {
  get_settings().job.lease = 500ms;
  get_settings().workload = {.phase_task_counts = std::vector<std::uint64_t>(16, 1),
                             .task_duration = 300ms,
                             .input_padding_size = input_size};
  get_settings().network.bytes_per_second = 10e6;
  // The link carries four inputs before the joiner is a replica of the root shard. The usual 2 s cover two.
  get_settings().copy_time = 2s;
  get_settings().expected_straggler_index = 1;  // The joiner.
  start_nodes(1);
  const Process& joiner = get_cluster().start_process();
  wait_until([&] { return joiner.get_id() != NodeId::none; }, 1s);
  // The founder is faster alone behind this link, so the joiner may remove itself. Nothing else may fence it.
  wait_until([&] { return count_branch("straggler_detected") > 0 || get_view().has_ended(); }, 30s);
  EXPECT_EQ(joiner.get_history().fencing_count, 0);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeInput, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
