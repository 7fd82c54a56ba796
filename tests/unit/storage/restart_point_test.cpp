#include "restart_point_fixture.hpp"
#include "storage/log_file.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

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
  EXPECT_EQ(snapshot.id, 2);  // The founder checks only the sizes, until a loader has found damage.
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
    EXPECT_THAT(save_snapshot(1, id), HasSubstr("run 2 supersedes"));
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

TEST_F(RestartPointTest, R211MissingIndexBlocksTheStart) {
  save_snapshot(1, 1);
  ASSERT_TRUE(directory_.claim_run(2));  // Its founder is lost.
  found_run(3);
  for (const char* name : {"run-1/log-index", "run-3/log-index"}) {
    ASSERT_TRUE(fs::remove(directory_.get_path() / name));
    expect_refusal(name);
  }
  approve_restart(3, {1, 1});
  EXPECT_EQ(find_restored_piece(), "1.1");
}

TEST_F(RestartPointTest, R211LogThatIsShorterThanALaterRunHasFoundItBlocksTheStart) {
  save_snapshot(1, 1);
  const fs::path run_path = directory_.get_run_path(1);
  const LogFileName name{.covering_snapshot = 2, .writer = NodeId{1}, .sequence_number = 1};
  LogFileWriter writer(run_path, name, {});
  write_latest_file_entry(run_path, name);
  const fs::path path = run_path / format_log_file_name(name);
  std::vector<std::string> versions;
  for (int index = 0; index < 2; ++index) {
    writer.append_group(std::vector<ClientLogRecord>(1));
    writer.confirm_size();
    versions.push_back(read_file(path));
  }
  writer.append_group(std::vector<ClientLogRecord>(1));
  found_run(2);
  replace_file(path, versions[1]);  // A power loss can drop a group that served no reply.
  EXPECT_THAT(find_point().log_losses, testing::IsEmpty());
  replace_file(path, versions[0]);
  expect_refusal("run-1/log-2-1-1 is an older copy");
  approve_restart(2, {1, 1});
  found_run(3);
  EXPECT_TRUE(find_point().state.snapshot.is_loss_accepted);
}

TEST_F(RestartPointTest, R67CopyFallsBackToAnEarlierSnapshotOnlyAfterAnApproval) {
  save_snapshot(1, 1);
  save_snapshot(1, 2);
  fs::resize_file(get_shard_path(2, 1), 1);
  const TemporaryDirectory copy("lifeline-test-");
  fs::copy(directory_.get_path(), copy.get_path(), fs::copy_options::recursive);
  EXPECT_EQ(find_restored_piece(), "1.1");
  directory_ = JobDirectory(copy.get_path());
  EXPECT_THAT([this] { static_cast<void>(find_point()); },
              testing::ThrowsMessage<UnreadableJobError>(HasSubstr("node-2: the file is truncated")));
  approve_restart(1, {1, 1});
  EXPECT_EQ(find_restored_piece(), "1.1");
}

TEST_F(RestartPointTest, R67ListedSnapshotThatIsWhollyAbsentIsLate) {
  save_snapshot(1, 1);
  save_snapshot(1, 2);
  fs::remove_all(files_.get_catalog().get_snapshot_path({1, 2}));
  EXPECT_THROW(static_cast<void>(find_point()), UnreadableJobError);
}

TEST_F(RestartPointTest, ApprovalCoversNoSnapshotBeforeTheOneThatItNames) {
  save_snapshot(1, 1);
  save_snapshot(1, 2);
  fs::remove(directory_.get_run_path(1) / log_index_name);
  approve_restart(1, {1, 2});
  EXPECT_EQ(find_restored_piece(), "1.2");
  fs::remove(get_shard_path(2, 0));
  expect_refusal(log_index_name);
  approve_restart(1, {1, 1});
  approve_restart(1, {1, 2});
  EXPECT_EQ(find_restored_piece(), "1.1");
}

TEST_F(RestartPointTest, SnapshotThatCannotFitWritesNothing) {
  const std::string error = use_store(1, [](SnapshotStore& store) {
    store.begin_snapshot(1, UINT64_MAX);
    store.write_section({RunId{1}, 1, ShardId{1}}, NodeId{1}, {SharedBytes("piece")});
  });
  EXPECT_THAT(error, HasSubstr("of free space"));
  EXPECT_TRUE(list_snapshot_ids(1).empty());
}

TEST_F(RestartPointTest, ShardContinuesInTheFileOfAnotherWriter) {
  save_snapshot(1, 1, false);
  std::vector<FileExtent> extents = extents_[ShardId{1}];
  use_store(1, [](SnapshotStore& store) {
    store.write_section({RunId{1}, 1, ShardId{1}}, NodeId{3}, {SharedBytes("second")});
    store.write_section({RunId{1}, 1, ShardId{1}}, NodeId{3}, {SharedBytes("third")});
    store.sync_sections();
  });
  const FileExtent last = extents_[ShardId{1}].front();
  extents.push_back({.snapshot = 1, .writer = NodeId{3}, .size = last.offset + last.size});
  extents_[ShardId{1}] = extents;
  ASSERT_EQ(write_manifest(1, 1), "");
  std::vector<Bytes> pieces;
  std::ranges::transform(load_shard(find_point().state.snapshot, ShardId{1}), std::back_inserter(pieces),
                         [](const LoadEvent& event) { return Bytes(event.bytes.get_view()); });
  EXPECT_THAT(pieces, testing::ElementsAre("1.1", "second", "third", ""));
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
