#include <gmock/gmock.h>

#include "core/check.hpp"
#include "replication/messages.hpp"
#include "scenario.hpp"
#include "superseded_run.hpp"

namespace lifeline::detail::simulator {
namespace {

using testing::ContainsRegex;
using testing::ThrowsMessage;

class SolutionRules : public Scenario {
 protected:
  void SetUp() override {
    get_settings().workload.solution_period = 100;
    get_settings().solution_files = files_;
    get_settings().job.checkpoint_interval = 100ms;
  }

  ModelSolutionFiles& get_files() { return *files_; }

  /// Returns once a write has opened the file.
  void wait_for_open_write() {
    wait_until([&] { return files_->count_open_writes() == 0; });
    wait_until([&] { return files_->count_open_writes() > 0; });
  }

  void take_snapshot() {
    const SnapshotId snapshot = get_view().recovery.started_snapshot + 1;
    get_coordinator().apply_input([](Node& node) { node.request_snapshot(); });
    wait_until([&] { return get_view().recovery.saved_snapshot == snapshot; });
  }

  /// Supersedes the run in the middle of a write that is far beyond its snapshot, and ends only after the
  /// next run has finished.
  void finish_beside_a_late_write() {
    start_run(4, 6s);
    take_snapshot();
    get_cluster().run_for(2s);
    wait_for_open_write();
    JobDirectory directory = get_directory();
    ClusterSettings settings = get_settings();
    ++settings.seed;
    Simulation successor(settings, directory);
    for (int count = 0; count < 3; ++count) {
      successor.get_cluster().start_process();
    }
    ASSERT_EQ(successor.finish_run(), RunStatus::finished);
    SupersededRun(get_simulation()).finish_run();
    successor.check_solution_file();
  }

  void mutate_solutions(const std::function<void(std::vector<SharedBytes>&)>& mutate) {
    get_cluster().get_work_context().intercept_progress = [mutate,
                                                           is_done = false](Progress& progress) mutable {
      if (!progress.solutions.empty() && !std::exchange(is_done, true)) {
        mutate(progress.solutions);
      }
    };
  }

 private:
  std::shared_ptr<ModelSolutionFiles> files_ = std::make_shared<ModelSolutionFiles>();
};

TEST_P(SolutionRules, NodesWriteAtTheSameTime) {
  start_run(4, 4s);
  wait_until([&] { return get_files().count_open_writes() >= 3; });
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SolutionRules, DeposedWritersRepeatTheBytesOfTheirSuccessors) {
  get_settings().job.snapshot_interval = 500ms;
  start_run(5, 25s);
  for (Process* writer : ProcessList(get_cluster().get_live_processes())) {
    wait_until([&] { return get_files().count_open_writes() >= 3; });
    const NodeId id = writer->get_id();
    get_faults().pause_processes({writer}, 3s);
    wait_until([&] { return get_view().find_member(id) == nullptr; });
    get_cluster().run_for(2s);
  }
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

// The receipts are in the snapshot, and the root shard has not counted them.
TEST_P(SolutionRules, R33NewRunWritesTheRangesWithoutAnAnsweredReceiptAgain) {
  start_run(4, 6s);
  wait_until([&] { return get_files().count_open_writes() >= 3; });
  get_cluster().get_network().add_block({.matches = [](const Packet& packet) {
    const std::optional<ChannelData> data = read_message<ChannelData>(packet);
    return data && data->target == root_shard;
  }});
  get_cluster().run_for(200ms);
  take_snapshot();
  get_faults().crash_processes(get_cluster().get_live_processes(), CloseMode::silent);
  EXPECT_EQ(finish_run(), RunStatus::abandoned);
  start_nodes(3);
  EXPECT_GT(count_branch("solution_range_renewed"), 0U);
  EXPECT_EQ(finish_run(), RunStatus::finished);
}

TEST_P(SolutionRules, R26LateWriteOfASupersededRunMissesTheFile) {
  finish_beside_a_late_write();
  EXPECT_EQ(get_files().get_move_count(), 1);
}

TEST_P(SolutionRules, R26TakeoverThatIgnoresIntentsIsCaught) {
  get_files().ignore_intents();
  EXPECT_THAT([this] { finish_beside_a_late_write(); },
              ThrowsMessage<CheckFailure>(ContainsRegex("^solution file: it has")));
}

TEST_P(SolutionRules, LostLinesAreCaught) {
  start_run(3, 3s);
  mutate_solutions([](std::vector<SharedBytes>& blocks) { blocks.pop_back(); });
  EXPECT_THAT([this] { finish_run(); }, ThrowsMessage<CheckFailure>(ContainsRegex("^solution file: it has")));
}

TEST_P(SolutionRules, RepeatedLinesAreCaught) {
  start_run(3, 3s);
  mutate_solutions([](std::vector<SharedBytes>& blocks) { blocks.push_back(blocks.front()); });
  EXPECT_THAT([this] { finish_run(); }, ThrowsMessage<CheckFailure>(ContainsRegex("^solution file: it has")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SolutionRules, get_scenario_seeds());

}  // namespace
}  // namespace lifeline::detail::simulator
