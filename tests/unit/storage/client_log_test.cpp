#include <sys/resource.h>
#include <atomic>
#include <csignal>
#include <thread>

#include "restart_point_fixture.hpp"
#include "storage/run_fence.hpp"
#include "write_cache.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr ShardId object_shard{1};

class ClientLogFileTest : public RestartPointTest {
 protected:
  void SetUp() override {
    RestartPointTest::SetUp();
    save_snapshot(1, 1);
  }

  void TearDown() override { wait_for_thread(); }
  void wait_for_thread() { EXPECT_TRUE(thread_.wait_until_idle(std::chrono::minutes(1))); }

  DiskClientLog make_log(std::uint32_t node_id, std::uint32_t run_number = 1) {
    return {directory_,
            run_number,
            thread_,
            {.get_node_id = [node_id] { return NodeId{node_id}; },
             .report_error =
                 [this](const std::optional<std::string>& error) { is_failing_ = error.has_value(); }}};
  }

  static ClientLogRecord make_record(std::uint64_t number, SnapshotId covering_snapshot = 2,
                                     SnapshotId required_snapshot = 1) {
    return {.shard = object_shard,
            .number = number,
            .covering_snapshot = covering_snapshot,
            .barrier = 1,
            .required_snapshot = required_snapshot,
            .payload = SharedBytes(std::to_string(number))};
  }

  /// Returns whether the records have become durable.
  bool commit_records(DiskClientLog& log, std::vector<ClientLogRecord> records) {
    const std::uint64_t count = log.append_records(std::move(records));
    wait_for_thread();
    return log.get_durable_count() == count;
  }

  /// Founds the next run, and returns the numbers of the records that its loader gets.
  std::vector<std::uint64_t> replay_in_next_run() {
    found_run(directory_.read_state().run_number + 1);
    std::vector<std::uint64_t> numbers;
    for (const LoadEvent& event : load_shard(find_point().state.snapshot, object_shard)) {
      EXPECT_NE(event.kind, LoadEvent::Kind::error) << event.bytes.get_view();
      for (const ClientLogRecord& record : event.records) {
        EXPECT_EQ(record.payload.get_view(), std::to_string(record.number));
        numbers.push_back(record.number);
      }
    }
    return numbers;
  }

  [[nodiscard]] fs::path get_path(const char* name) const { return directory_.get_run_path(1) / name; }

  std::atomic<bool> is_failing_ = false;
};

TEST_F(ClientLogFileTest, LoaderGetsEachRecordOfItsShardOnceAndInOrder) {
  DiskClientLog first_log = make_log(7);
  DiskClientLog second_log = make_log(2);
  ClientLogRecord foreign_record = make_record(9);
  foreign_record.shard = ShardId{5};
  ASSERT_TRUE(commit_records(first_log, {make_record(1), foreign_record, make_record(2)}));
  ASSERT_TRUE(commit_records(second_log, {make_record(2), make_record(3)}));
  ASSERT_TRUE(commit_records(first_log, {make_record(4, 3)}));
  EXPECT_THAT(replay_in_next_run(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(replay_in_next_run(), ElementsAre(1, 2, 3, 4));
}

TEST_F(ClientLogFileTest, R210SupersededRunMakesNoRecordDurable) {
  DiskClientLog open_log = make_log(1);
  DiskClientLog unopened_log = make_log(2);
  ASSERT_TRUE(commit_records(open_log, {make_record(1)}));
  found_run(2);
  EXPECT_FALSE(commit_records(open_log, {make_record(2)}));
  EXPECT_FALSE(commit_records(open_log, {make_record(3)}));
  EXPECT_FALSE(commit_records(unopened_log, {make_record(2)}));
  EXPECT_EQ(open_log.get_durable_count(), 1U);
}

TEST_F(ClientLogFileTest, R210DeletedEpochFileStillFences) {
  DiskClientLog log = make_log(1);
  ASSERT_TRUE(commit_records(log, {make_record(1)}));
  fs::remove(directory_.get_path() / "epoch");
  found_run(2);
  EXPECT_FALSE(commit_records(log, {make_record(2)}));
}

TEST_F(ClientLogFileTest, R210FounderFindsEveryRecordThatARacingWriterMakesDurable) {
  DiskClientLog log = make_log(1);
  std::jthread writer([&] {
    for (std::uint64_t number = 1;
         commit_records(log, {make_record(number, SnapshotId(2 + (number / 8)))}) && number < 100'000;
         ++number) {
    }
  });
  while (log.get_durable_count() < 20) {
    std::this_thread::yield();
  }
  const std::size_t replayed_count = replay_in_next_run().size();
  writer.join();
  EXPECT_GE(replayed_count, log.get_durable_count());
}

TEST_F(ClientLogFileTest, FounderOfAHardLinkedCopyDoesNotFenceTheOriginal) {
  DiskClientLog log = make_log(1);
  ASSERT_TRUE(commit_records(log, {make_record(1)}));
  const TemporaryDirectory copy("lifeline-test-");
  fs::copy(directory_.get_path(), copy.get_path(),
           fs::copy_options::recursive | fs::copy_options::create_hard_links);
  fence_earlier_runs(JobDirectory(copy.get_path()));
  EXPECT_TRUE(commit_records(log, {make_record(2)}));
}

TEST_F(ClientLogFileTest, R211EveryMissingTruncatedOrChangedFileIsNamed) {
  DiskClientLog log = make_log(1);
  for (const ClientLogRecord& record : {make_record(1), make_record(2), make_record(3, 3)}) {
    ASSERT_TRUE(commit_records(log, {record}));
  }
  for (const char* name : {"log-2-1-1", "log-3-1-2"}) {
    const std::string contents = read_file(get_path(name));
    fs::remove(get_path(name));
    expect_refusal(name);
    for (std::size_t offset = 0; offset < contents.size(); ++offset) {
      replace_file(get_path(name), contents.substr(0, offset));
      expect_refusal(name);
      std::string changed_contents = contents;
      ++changed_contents[offset];
      for (const std::size_t size : {contents.size(), contents.size() - 1}) {
        replace_file(get_path(name), changed_contents.substr(0, size));
        expect_refusal(name);
      }
    }
    replace_file(get_path(name), contents);
  }
  EXPECT_THAT(replay_in_next_run(), ElementsAre(1, 2, 3));
}

TEST_F(ClientLogFileTest, TornLastWriteAndUnnamedFileAreNoDamage) {
  DiskClientLog log = make_log(1);
  ASSERT_TRUE(commit_records(log, {make_record(1)}));
  const std::string confirmed_contents = read_file(get_path("log-2-1-1"));
  ASSERT_TRUE(commit_records(log, {make_record(2)}));
  std::string last_write = read_file(get_path("log-2-1-1")).substr(confirmed_contents.size());
  last_write.pop_back();
  replace_file(get_path("log-2-1-1"), confirmed_contents + last_write);
  replace_file(get_path("log-2-5-1"), "");
  EXPECT_THAT(replay_in_next_run(), ElementsAre(1));
}

TEST_F(ClientLogFileTest, FailedWriteIsRepeatedInANewFile) {
  DiskClientLog log = make_log(1);
  ASSERT_TRUE(commit_records(log, {make_record(1)}));
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &limit), 0);
  const rlimit lowered_limit{.rlim_cur = fs::file_size(get_path("log-2-1-1")) + 10,
                             .rlim_max = limit.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &lowered_limit);
  const bool is_durable = commit_records(log, {make_record(2)});
  ::setrlimit(RLIMIT_FSIZE, &limit);
  static_cast<void>(std::signal(SIGXFSZ, handler));
  EXPECT_TRUE(is_durable && !is_failing_ && fs::exists(get_path("log-2-1-2")));
  EXPECT_THAT(replay_in_next_run(), ElementsAre(1, 2));
}

TEST_F(ClientLogFileTest, DurableRecordSurvivesAnyFailedCallOnACacheThatIgnoresTheSyncFlag) {
  std::vector<std::uint64_t> numbers;
  for (int call_index = 0; call_index < 12; ++call_index) {
    const WriteCache cache({.ignores_sync_flag = true, .failing_call_index = call_index});
    {
      DiskClientLog log = make_log(call_index + 1);
      for (int count = 0; count < 2; ++count) {
        ASSERT_TRUE(commit_records(log, {make_record(numbers.emplace_back(numbers.size() + 1))}));
      }
    }
    wait_for_thread();
  }
  EXPECT_EQ(read_log_index(directory_.get_run_path(1)).value().latest_files.size(), 12U);
  EXPECT_EQ(replay_in_next_run(), numbers);
}

TEST_F(ClientLogFileTest, R211DamageToTheLastRecordIsNamedAfterAPowerLoss) {
  DiskClientLog log = make_log(1);
  {
    const WriteCache cache({});
    ASSERT_TRUE(commit_records(log, {make_record(1)}));
    ASSERT_TRUE(commit_records(log, {make_record(2)}));
  }
  fs::resize_file(get_path("log-2-1-1"), fs::file_size(get_path("log-2-1-1")) - 1);
  expect_refusal("log-2-1-1");
}

TEST_F(ClientLogFileTest, R211LogFromABackupIsNamedBesideANewerLog) {
  DiskClientLog log = make_log(1);
  DiskClientLog joiner_log = make_log(2);
  ASSERT_TRUE(commit_records(log, {make_record(1)}));
  const std::string saved_log = read_file(get_path("log-2-1-1"));
  const std::string saved_index = read_file(get_path("log-index"));
  ASSERT_TRUE(commit_records(log, {make_record(2)}));
  ClientLogRecord foreign_record = make_record(1);
  foreign_record.shard = ShardId{5};
  ASSERT_TRUE(commit_records(joiner_log, {foreign_record}));
  replace_file(get_path("log-2-1-1"), saved_log);
  replace_file(get_path("log-index"), saved_index);
  expect_refusal("log-2-1-1");
}

TEST_F(ClientLogFileTest, BackupWhoseLogsTheSnapshotCoversTakesBackNoRecord) {
  DiskClientLog log = make_log(1);
  ASSERT_TRUE(commit_records(log, {make_record(1)}));
  const std::string saved_index = read_file(get_path("log-index"));
  save_snapshot(1, 2);
  ASSERT_TRUE(commit_records(log, {make_record(2, 3)}));
  replace_file(get_path("log-index"), saved_index);
  EXPECT_THAT(replay_in_next_run(), ElementsAre(2));
}

TEST_F(ClientLogFileTest, LogStaysUntilBothSnapshotsCoverIt) {
  DiskClientLog log = make_log(1);
  ASSERT_TRUE(commit_records(log, {make_record(1)}));
  save_snapshot(1, 2);
  ASSERT_TRUE(commit_records(log, {make_record(2, 3)}));
  EXPECT_TRUE(fs::exists(get_path("log-2-1-1")));
  save_snapshot(1, 3);
  EXPECT_FALSE(fs::exists(get_path("log-2-1-1")));
  fs::remove(get_shard_path(3, 1));
  EXPECT_THAT(replay_in_next_run(), ElementsAre(2));
}

TEST_F(ClientLogFileTest, R211FallbackIsRefusedOnlyIfAReplyMayDependOnTheDamagedSnapshot) {
  DiskClientLog log = make_log(1);
  save_snapshot(1, 2);
  fs::remove(get_shard_path(2, 1));
  ASSERT_TRUE(commit_records(log, {make_record(1, 3, 1), make_record(2, 3, 3)}));
  EXPECT_EQ(find_restored_piece(), "1.1");
  ASSERT_TRUE(commit_records(log, {make_record(3, 3, 2)}));
  expect_refusal("depend on snapshot 2 of run 1");
  approve_restart(1, {1, 1});
  EXPECT_TRUE(find_point().state.snapshot.is_loss_accepted);
}

}  // namespace
}  // namespace lifeline::detail
