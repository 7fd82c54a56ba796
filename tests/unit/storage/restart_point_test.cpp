#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "os/files.hpp"
#include "os/system.hpp"
#include "storage/disk_snapshot_store.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class RestartPointTest : public testing::Test {
 protected:
  void SetUp() override {
    static_cast<void>(directory_.record_job({.fingerprints = {"program", fingerprint_}}, "problem"));
    static_cast<void>(directory_.establish_token(std::nullopt));
    found_run(1);
  }

  /// Runs `write(store)`, and returns the last error that it caused, or "".
  template <typename Write>
  std::string use_store(std::uint32_t run_number, const Write& write) {
    DiskSnapshotStore store(directory_, run_number, fingerprint_, thread_, thread_);
    write(store);
    EXPECT_TRUE(thread_.wait_until_idle(std::chrono::minutes(1)));
    std::string error;
    for (const StoreCompletion& completion : store.take_completions()) {
      error = completion.error.value_or(error);
      sections_[completion.shard] = completion.section;
    }
    return error;
  }

  /// Saves two shards whose only piece is "RUN.SNAPSHOT". Node I + 1 writes shard I.
  std::string save_snapshot(std::uint32_t run_number, SnapshotId id, bool has_manifest = true) {
    const std::string error = use_store(run_number, [&](SnapshotStore& store) {
      for (const std::uint32_t shard : {0U, 1U}) {
        store.begin_shard({RunId{run_number}, id, ShardId{shard}}, NodeId{shard + 1});
        store.append_piece(std::to_string(run_number) + "." + std::to_string(id));
        store.end_shard();
      }
      store.sync_shards();
    });
    return has_manifest && error.empty() ? write_manifest(run_number, id) : error;
  }

  std::string write_manifest(std::uint32_t run_number, SnapshotId id) {
    const SnapshotManifest manifest{.run_id = RunId{run_number},
                                    .id = id,
                                    .shards = {{ShardId{0}, ShardKind::tasks, sections_[ShardId{0}]},
                                               {ShardId{1}, ShardKind::objects, sections_[ShardId{1}]}}};
    return use_store(run_number, [&](SnapshotStore& store) { store.write_manifest(manifest); });
  }

  [[nodiscard]] fs::path get_shard_path(SnapshotId id, std::uint32_t shard) const {
    return get_node_file_path(files_.get_catalog().get_snapshot_path({1, id}), NodeId{shard + 1});
  }

  std::string write_marker(std::uint32_t run_number, SnapshotId id) {
    return use_store(run_number, [id](SnapshotStore& store) { store.write_marker(id); });
  }

  [[nodiscard]] RestartPoint find_point() const {
    return files_.find_restart_point(directory_.read_description().value(),
                                     directory_.read_state().run_number);
  }

  void found_run(std::uint32_t run_number) const {
    ASSERT_TRUE(directory_.claim_run(run_number));
    files_.record_start(directory_.read_description().value(), run_number, find_point());
  }

  [[nodiscard]] std::vector<std::uint64_t> list_snapshot_ids(std::uint32_t run_number) const {
    return list_numbered_entries(directory_.get_run_path(run_number), "snapshot-");
  }

  [[nodiscard]] std::string find_restored_piece() const {
    const RestartPoint point = find_point();
    return point.state.shards.empty() ? "root" : load_shard(point.state.snapshot, ShardId{1}).front().bytes;
  }

  [[nodiscard]] std::vector<LoadEvent> load_shard(const RestoredSnapshot& snapshot, ShardId shard) const {
    BackgroundThread thread;
    DiskSnapshotStore store(directory_, snapshot.run_number + 1, fingerprint_, thread, thread);
    store.begin_load(snapshot, shard);
    EXPECT_TRUE(thread.wait_until_idle(std::chrono::minutes(1)));
    std::vector<LoadEvent> events;
    while (std::optional<LoadEvent> event = store.take_load_event()) {
      events.push_back(std::move(*event));
    }
    return events;
  }

  std::string fingerprint_ = compute_fingerprint("problem");
  TemporaryDirectory temporary_directory_{"lifeline-test-"};
  JobDirectory directory_{temporary_directory_.get_path()};
  RecoveryFiles files_{directory_};
  std::map<ShardId, FileSection> sections_;
  BackgroundThread thread_;
};

TEST_F(RestartPointTest, RestoresTheLatestSnapshotWithAManifest) {
  EXPECT_EQ(find_restored_piece(), "root");
  save_snapshot(1, 9);
  save_snapshot(1, 10);
  save_snapshot(1, 11, false);
  ASSERT_TRUE(directory_.claim_run(2));
  EXPECT_EQ(find_restored_piece(), "1.10");
  EXPECT_TRUE(find_point().warnings.empty());
}

TEST_F(RestartPointTest, SnapshotsWithAMissingShardDoNotReplaceAnIntactOne) {
  save_snapshot(1, 1);
  for (const SnapshotId id : {2, 3}) {
    save_snapshot(1, id, false);
    fs::remove(get_shard_path(id, 1));
    EXPECT_THAT(write_manifest(1, id), HasSubstr("node-2 is missing"));
  }
  EXPECT_EQ(find_restored_piece(), "1.1");
}

TEST_F(RestartPointTest, KeepsTwoSnapshotsAcrossRuns) {
  save_snapshot(1, 1);
  save_snapshot(1, 2);
  save_snapshot(1, 3, false);
  found_run(2);
  save_snapshot(2, 1);
  EXPECT_THAT(list_numbered_entries(directory_.get_run_path(1), "snapshot-"), ElementsAre(2));
  EXPECT_EQ(find_restored_piece(), "2.1");
}

TEST_F(RestartPointTest, FallsBackFromADamagedSnapshotAndSaysSo) {
  save_snapshot(1, 1);
  save_snapshot(1, 2);
  const fs::path path = get_shard_path(2, 1);
  fs::resize_file(path, fs::file_size(path) - 1);
  EXPECT_EQ(find_restored_piece(), "1.1");
  EXPECT_THAT(find_point().warnings, ElementsAre(HasSubstr("snapshot 2 of run 1 is damaged (node-2")));
  fs::copy_file(get_shard_path(1, 1), path, fs::copy_options::overwrite_existing);
  const RestoredSnapshot snapshot = find_point().state.snapshot;
  EXPECT_EQ(snapshot.id, 2U);  // The founder checks only the sizes, until a loader has found damage.
  EXPECT_EQ(load_shard(snapshot, ShardId{1}).back().kind, LoadEvent::Kind::damage);
  EXPECT_THAT(find_point().warnings, ElementsAre(HasSubstr("belongs to another snapshot")));
  fs::remove(get_shard_path(1, 0));
  EXPECT_THAT([this] { static_cast<void>(find_point()); },
              testing::ThrowsMessage<UnreadableJobError>(HasSubstr("node-1: the file is missing")));
}

TEST_F(RestartPointTest, R25FailedFirstSnapshotIsNoSavedWorkButALateManifestIs) {
  save_snapshot(1, 1, false);
  EXPECT_EQ(find_restored_piece(), "root");
  save_snapshot(1, 2);
  fs::remove(files_.get_catalog().get_snapshot_path({1, 2}) / manifest_name);
  EXPECT_THROW(static_cast<void>(find_point()), UnreadableJobError);
}

TEST_F(RestartPointTest, R25SnapshotCountsBeforeItIsListed) {
  save_snapshot(1, 1);
  const JobDescription description = directory_.read_description().value();
  save_snapshot(1, 2);
  directory_.write_description(description);
  EXPECT_EQ(find_restored_piece(), "1.2");
}

TEST_F(RestartPointTest, R25SupersededRunDeletesNothingAndSavesNothingForTheJob) {
  save_snapshot(1, 1);
  found_run(2);
  for (const SnapshotId id : {2, 3, 4}) {
    save_snapshot(1, id);
  }
  EXPECT_THAT(list_snapshot_ids(1), testing::Contains(1));
  EXPECT_EQ(find_restored_piece(), "1.1");
}

TEST_F(RestartPointTest, RepairedShardIsRestoredAndItsSecondFailureStartsNoFurtherRun) {
  save_snapshot(1, 1);
  const RestoredSnapshot snapshot = find_point().state.snapshot;
  const fs::path path = get_shard_path(1, 1);
  const std::string contents = read_file(path);
  const std::string zeros(contents.size(), '\0');
  replace_file(path, zeros);
  EXPECT_EQ(load_shard(snapshot, ShardId{1}).back().kind, LoadEvent::Kind::damage);
  replace_file(path, contents);
  EXPECT_EQ(find_restored_piece(), "1.1");
  replace_file(path, zeros);
  EXPECT_EQ(load_shard(snapshot, ShardId{1}).back().kind, LoadEvent::Kind::error);
}

TEST_F(RestartPointTest, AMarkerBlocksEverySnapshotUpToItsOwn) {
  EXPECT_EQ(write_marker(1, 0), "");
  EXPECT_TRUE(find_point().loses_client_operations);
  save_snapshot(1, 1);
  EXPECT_FALSE(find_point().loses_client_operations);
  write_marker(1, 1);
  save_snapshot(1, 2);
  EXPECT_FALSE(find_point().loses_client_operations);
  fs::remove(get_shard_path(2, 0));
  EXPECT_TRUE(find_point().loses_client_operations);
  files_.write_waiver(1, {1, 1});
  EXPECT_FALSE(find_point().loses_client_operations);
  ASSERT_TRUE(directory_.claim_run(2));
  write_marker(2, 0);
  EXPECT_TRUE(find_point().loses_client_operations);
}

TEST_F(RestartPointTest, ASupersededRunCannotSetAMarker) {
  ASSERT_TRUE(directory_.claim_run(2));
  EXPECT_THAT(write_marker(1, 0), HasSubstr("run 2 supersedes"));
}

TEST_F(RestartPointTest, R66MissingMarkerOrMissingRecordOfItsAbsenceBlocksTheStart) {
  const auto expect_refusal = [this](const char* name) {
    const fs::path path = directory_.get_path() / name;
    ASSERT_TRUE(fs::remove(path));
    EXPECT_THAT([this] { static_cast<void>(find_point()); },
                testing::ThrowsMessage<UnreadableJobError>(HasSubstr(path.parent_path().string())));
    replace_file(path, "");
  };
  expect_refusal("run-1/no-marker");
  write_marker(1, 0);
  expect_refusal("run-1/marker-0");
  save_snapshot(1, 1);
  write_marker(1, 1);
  write_marker(1, 0);  // From a stalled writer.
  expect_refusal("run-1/marker-1");
  save_snapshot(1, 2);
  ASSERT_TRUE(directory_.claim_run(2));  // Its founder is lost.
  found_run(3);
  EXPECT_FALSE(find_point().loses_client_operations);
  write_marker(3, 0);
  expect_refusal("run-3/marker-0");
  files_.delete_markers(3);
  EXPECT_FALSE(find_point().loses_client_operations || files_.has_unsaved_client_operations(3));
  fs::remove(directory_.get_run_path(3) / "no-marker");
  EXPECT_TRUE(files_.has_unsaved_client_operations(3));
  files_.write_waiver(3, {1, 2});
  EXPECT_EQ(find_restored_piece(), "1.2");
}

TEST_F(RestartPointTest, R67CopyFallsBackToAnEarlierSnapshotOnlyAfterAWaiver) {
  save_snapshot(1, 1);
  save_snapshot(1, 2);
  fs::resize_file(get_shard_path(2, 1), 1);
  const TemporaryDirectory copy("lifeline-test-");
  fs::copy(directory_.get_path(), copy.get_path(), fs::copy_options::recursive);
  EXPECT_EQ(find_restored_piece(), "1.1");
  directory_ = JobDirectory(copy.get_path());
  EXPECT_THAT([this] { static_cast<void>(find_point()); },
              testing::ThrowsMessage<UnreadableJobError>(HasSubstr("node-2: the file is truncated")));
  files_.write_waiver(1, {1, 1});
  EXPECT_EQ(find_restored_piece(), "1.1");
}

TEST_F(RestartPointTest, R67ListedSnapshotThatIsWhollyAbsentIsLate) {
  save_snapshot(1, 1);
  save_snapshot(1, 2);
  fs::remove_all(files_.get_catalog().get_snapshot_path({1, 2}));
  EXPECT_THROW(static_cast<void>(find_point()), UnreadableJobError);
}

TEST_F(RestartPointTest, WaiverCoversNoSnapshotBeforeTheOneThatItNames) {
  save_snapshot(1, 1);
  write_marker(1, 1);
  save_snapshot(1, 2);
  files_.write_waiver(1, {1, 2});
  fs::remove(get_shard_path(2, 0));
  EXPECT_TRUE(find_point().loses_client_operations);
  files_.write_waiver(1, {1, 1});
  files_.write_waiver(1, {1, 2});
  EXPECT_FALSE(find_point().loses_client_operations);
}

TEST_F(RestartPointTest, AFullDiskFailsTheShard) {
  const fs::path path = get_shard_path(1, 1);
  fs::create_directory(path.parent_path());
  fs::create_symlink("/dev/full", path);
  EXPECT_THAT(save_snapshot(1, 1, false), HasSubstr("No space left"));
  EXPECT_EQ(save_snapshot(1, 2), "");
  EXPECT_THAT(list_numbered_entries(directory_.get_run_path(1), "snapshot-"), ElementsAre(2));
}

}  // namespace
}  // namespace lifeline::detail
