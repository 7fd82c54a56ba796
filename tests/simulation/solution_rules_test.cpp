#include <gmock/gmock.h>

#include "core/check.hpp"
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
    get_settings().job.snapshot_interval = 500ms;
    get_settings().job.checkpoint_interval = 100ms;
  }

  ModelSolutionFiles& get_files() { return *files_; }

  Process& get_writer() { return get_cluster().get_process(get_config(root_shard).get_primary()); }

  /// Returns once a write of lines that no snapshot counts has opened the file.
  void wait_for_open_write() {
    wait_until([&] { return get_directory().get_latest_snapshot_id() > 0; });
    wait_until([&] { return !files_->has_write_in_progress(); });
    wait_until([&] { return files_->has_write_in_progress(); });
  }

  /// Supersedes the run in the middle of a write, which ends only after the next run has finished.
  void finish_beside_a_late_write() {
    start_run(4, 4s);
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

TEST_P(SolutionRules, DeposedWriterRepeatsTheBytesOfItsSuccessor) {
  start_run(5, 8s);
  wait_for_open_write();
  Process& writer = get_writer();
  get_faults().pause_processes({&writer}, 4s);
  wait_until([&] { return !get_config(root_shard).replicas.empty() && &get_writer() != &writer; });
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
