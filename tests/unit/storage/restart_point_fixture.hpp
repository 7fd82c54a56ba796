#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "os/files.hpp"
#include "os/system.hpp"
#include "storage/disk_snapshot_store.hpp"
#include "storage/snapshot_files.hpp"

namespace lifeline::detail {

class RestartPointTest : public testing::Test {
 protected:
  void SetUp() override {
    static_cast<void>(directory_.record_job({.fingerprints = {"program", fingerprint_}}, "problem"));
    static_cast<void>(directory_.establish_token(std::nullopt));
    found_run(1);
  }

  [[nodiscard]] DiskSnapshotStore make_store(std::uint32_t run_number, BackgroundThread& thread) const {
    return {
        directory_, run_number, fingerprint_, {&thread, &thread}, {.get_node_id = [] { return NodeId{1}; }}};
  }

  /// Runs `write(store)`, and returns the last error that it caused, or "".
  template <typename Write>
  std::string use_store(std::uint32_t run_number, const Write& write) {
    DiskSnapshotStore store = make_store(run_number, thread_);
    write(store);
    EXPECT_TRUE(thread_.wait_until_idle(std::chrono::minutes(1)));
    std::string error;
    for (const StoreCompletion& completion : store.take_completions()) {
      error = completion.error.value_or(error);
      extents_[completion.shard] = {completion.extent};
    }
    return error;
  }

  /// Saves two shards whose only piece is "RUN.SNAPSHOT". Node I + 1 writes shard I.
  std::string save_snapshot(std::uint32_t run_number, SnapshotId id, bool has_manifest = true) {
    const std::string error = use_store(run_number, [&](SnapshotStore& store) {
      for (const std::uint32_t shard : {0U, 1U}) {
        store.write_section({RunId{run_number}, id, ShardId{shard}}, NodeId{shard + 1},
                            {SharedBytes(std::to_string(run_number) + "." + std::to_string(to_number(id)))});
      }
      store.sync_sections();
    });
    return has_manifest && error.empty() ? write_manifest(run_number, id) : error;
  }

  std::string write_manifest(std::uint32_t run_number, SnapshotId id) {
    const SnapshotManifest manifest{.run_id = RunId{run_number},
                                    .id = id,
                                    .shards = {{ShardId{0}, ShardKind::tasks, extents_[ShardId{0}]},
                                               {ShardId{1}, ShardKind::objects, extents_[ShardId{1}]}}};
    return use_store(run_number, [&](SnapshotStore& store) { store.write_manifest(manifest); });
  }

  [[nodiscard]] std::filesystem::path get_shard_path(SnapshotId id, std::uint32_t shard) const {
    return get_node_file_path(files_.get_catalog().get_snapshot_path({1, id}), NodeId{shard + 1});
  }

  [[nodiscard]] RestartPoint find_point() const {
    return files_.find_restart_point(directory_.read_description().value(),
                                     directory_.read_state().run_number);
  }

  void expect_refusal(const std::string& text) const {
    EXPECT_THAT([this] { static_cast<void>(find_point()); },
                testing::ThrowsMessage<UnreadableJobError>(testing::HasSubstr(text)));
  }

  void approve_restart(std::uint32_t run_number, SnapshotName snapshot) const {
    static_cast<void>(files_.approve_restart(directory_.read_description().value(),
                                             {.run_number = run_number, .snapshot = snapshot}));
  }

  void found_run(std::uint32_t run_number) const {
    ASSERT_TRUE(directory_.claim_run(run_number));
    static_cast<void>(directory_.create_run_nonce(run_number));
    files_.record_start(directory_.read_description().value(), run_number, find_point());
  }

  [[nodiscard]] std::vector<std::uint64_t> list_snapshot_ids(std::uint32_t run_number) const {
    return list_numbered_entries(directory_.get_run_path(run_number), "snapshot-");
  }

  [[nodiscard]] std::string find_restored_piece() const {
    const RestartPoint point = find_point();
    return point.state.shards.empty()
               ? "root"
               : Bytes(load_shard(point.state.snapshot, ShardId{1}).front().bytes.get_view());
  }

  [[nodiscard]] std::vector<LoadEvent> load_shard(const RestoredSnapshot& snapshot, ShardId shard) const {
    BackgroundThread thread;
    const std::uint32_t run_number = directory_.read_state().run_number;
    // Unless a founder has stored one.
    create_file_exclusively(directory_.get_run_path(run_number) / replay_plan_name,
                            encode_record_file({encode(ReplayPlan{})}));
    DiskSnapshotStore store = make_store(run_number, thread);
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
  std::map<ShardId, std::vector<FileExtent>> extents_;
  BackgroundThread thread_;
};

}  // namespace lifeline::detail
