// R65 under every interleaving of a founder with its successor, at the calls that call_scheduler.cpp wraps.
#include <gtest/gtest.h>

#include <future>
#include <map>

#include "call_scheduler.hpp"
#include "os/files.hpp"
#include "storage/job_directory_guard.hpp"
#include "storage/recovery_files.hpp"

namespace lifeline::detail {
namespace {

/// Returns how often a late write of run 1 has replaced a file of run 2.
unsigned count_late_writes(bool is_fenced) {
  unsigned late_write_count = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const TemporaryDirectory root("lifeline-test-");
    const JobDirectory directory(root.get_path());
    EXPECT_TRUE(directory.claim_run(1));
    const auto write_files = [&](std::uint32_t run_number) {
      const JobDirectory writer = is_fenced ? directory.restrict_to_run(run_number) : directory;
      writer.write_description({.start_unix_time_ns = run_number});
      static_cast<void>(writer.establish_token(std::to_string(run_number)));
    };
    const auto found_first_run = [&] {
      try {
        write_files(1);
      } catch (const SupersededError&) {
        EXPECT_EQ(directory.read_state().run_number, 2U);
      }
    };
    const auto found_second_run = [&] {
      EXPECT_TRUE(directory.claim_run(2));
      write_files(2);
    };
    run_interleaved({{.run = found_first_run}, {.run = found_second_run}}, {.seed = seed});
    const bool is_intact =
        directory.read_token() == "2" && directory.read_description().value().start_unix_time_ns == 2;
    late_write_count += is_intact ? 0 : 1;
    EXPECT_EQ(list_directory(root.get_path()).size(), 4U) << "a pending file remains";
  }
  return late_write_count;
}

TEST(WriteFence, R65SupersededFounderReplacesNoFileOfItsSuccessor) {
  EXPECT_EQ(count_late_writes(true), 0U);
}

TEST(WriteFence, CheckDetectsUnfencedWrites) {
  EXPECT_GT(count_late_writes(false), 0U);
}

TEST(WriteFence, R65LateRestartDeletesNoResultOfALaterRun) {
  const View view{.outcome = {.state = RunState::finished, .text = SharedBytes("42")}};
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const TemporaryDirectory root("lifeline-test-");
    const JobDirectory directory(root.get_path());
    ASSERT_TRUE(directory.claim_run(1));
    const auto delete_result = [&] {
      try {
        directory.restrict_to_run(1).delete_result();
      } catch (const SupersededError&) {  // NOLINT(bugprone-empty-catch)
      }
    };
    const auto finish_job = [&] {
      ASSERT_TRUE(directory.claim_run(2));
      directory.record_result(make_result_document(view, {.run_number = 2}, 0));
    };
    run_interleaved({{.run = delete_result}, {.run = finish_job}}, {.seed = seed});
    ASSERT_TRUE(directory.read_result()) << "seed " << seed;
  }
}

TEST(WriteFence, R65ResultOfARunEitherPrecedesTheClaimOfItsSuccessorOrIsNotStored) {
  for (const RunState state : {RunState::finished, RunState::failed, RunState::cancelled}) {
    const View view{.outcome = {.state = state, .text = SharedBytes("42")}};
    std::map<bool, unsigned> outcome_counts;
    for (std::uint64_t seed = 1; seed <= 100; ++seed) {
      const TemporaryDirectory root("lifeline-test-");
      const JobDirectory directory(root.get_path());
      ASSERT_TRUE(directory.claim_run(1));
      const auto end_job = [&] {
        try {
          directory.record_result(make_result_document(view, {.run_number = 1}, 0));
        } catch (const SupersededError&) {
          EXPECT_TRUE(state != RunState::finished || !directory.read_result()) << "seed " << seed;
        }
      };
      bool has_found_result = false;
      const auto found_run = [&] {
        for (std::uint64_t index = 0; index < seed % 10; ++index) {
          static_cast<void>(directory.read_unchecked_state());  // Delays the claim.
        }
        ASSERT_TRUE(directory.claim_run(2));
        has_found_result = directory.read_result().has_value();
      };
      run_interleaved({{.run = end_job}, {.run = found_run}}, {.seed = seed});
      EXPECT_EQ(directory.read_result().has_value(), has_found_result) << "seed " << seed;
      ++outcome_counts[has_found_result];
    }
    EXPECT_EQ(outcome_counts.size(), 2U);
  }
}

TEST(WriteFence, R132AnswerOfAPrivateRunDoesNotEndTheClaimedRunWithItsNumber) {
  const TemporaryDirectory root("lifeline-test-");
  const JobDirectory directory(root.get_path());
  ASSERT_TRUE(directory.claim_run(1));
  const JobDefinition job{
      .run_number = 2, .private_run_count = 1, .run_nonces = {directory.create_run_nonce(1).front(), 8}};
  const View view{.outcome = {.state = RunState::finished, .text = SharedBytes("42")}};
  const ResultDocument document = parse_result_document(make_result_document(view, job, 0).text).value();
  directory.record_result(document);
  ASSERT_TRUE(directory.read_result());
  directory.delete_result();
  ASSERT_TRUE(directory.claim_run(2));
  static_cast<void>(directory.create_run_nonce(2));
  EXPECT_THROW(directory.record_result(document), SupersededError);
  EXPECT_FALSE(directory.read_result());
}

TEST(WriteFence, R132UnclaimedRunNumberDoesNotPassTheFence) {
  const TemporaryDirectory root("lifeline-test-");
  const JobDirectory directory(root.get_path());
  ASSERT_TRUE(directory.claim_run(1));
  const JobDefinition job{.run_number = 3, .run_nonces = {directory.create_run_nonce(1).front(), 8, 9}};
  const View view{.outcome = {.state = RunState::cancelled, .text = SharedBytes("cause")}};
  const ResultDocument document = parse_result_document(make_result_document(view, job, 0).text).value();
  directory.record_result(document);
  ASSERT_TRUE(directory.read_result());
  directory.delete_result();
  for (const std::uint32_t run_number : {2, 3}) {
    ASSERT_TRUE(directory.claim_run(run_number));
    EXPECT_EQ(directory.create_run_nonce(run_number).size(), run_number);
    EXPECT_THROW(directory.record_result(document), SupersededError);
    EXPECT_FALSE(directory.read_result());
  }
  directory.record_job({.run_number = 3}, "problem");
  for (const std::uint32_t run_number : {1, 2}) {
    std::filesystem::remove_all(directory.get_run_path(run_number));
    EXPECT_THROW(directory.record_result(document), SupersededError);
    EXPECT_FALSE(directory.read_result());
  }
}

/// Creates a job whose run 1 has the snapshots 1 to 3, with `job_name` as the contents of each manifest.
/// Returns the paths of job.json and of the manifests.
std::vector<std::filesystem::path> create_job(const JobDirectory& directory, const std::string& job_name) {
  directory.create_directory();
  directory.record_job({.fingerprints = {.program = job_name}, .run_number = 1}, "problem");
  EXPECT_TRUE(directory.claim_run(1));
  static_cast<void>(directory.create_run_nonce(1));
  std::vector<std::filesystem::path> paths{directory.get_description_path()};
  for (const std::uint32_t id : {1, 2, 3}) {
    const std::filesystem::path path = SnapshotCatalog(directory).get_snapshot_path({1, SnapshotId{id}});
    create_directory_exclusively(path);
    replace_file(path / "node-1", job_name);
    replace_file(paths.emplace_back(path / "manifest"), job_name);
  }
  return paths;
}

struct ReusedPathDamage {
  unsigned replaced_file_count = 0;
  unsigned deleted_file_count = 0;
};

void move_job(const std::filesystem::path& source, const std::filesystem::path& target,
              bool keeps_directory) {
  if (!keeps_directory) {
    return std::filesystem::rename(source, target);
  }
  std::filesystem::create_directory(target);
  for (const std::string& name : list_directory(source)) {
    std::filesystem::rename(source / name, target / name);
  }
}

/// Publishes a snapshot once for each of its file system calls, and gives the path of the job directory to
/// another job just before that call. `keeps_directory` moves only the entries, as if it had been emptied.
/// Returns the sum of the changes to the files of the other job.
ReusedPathDamage publish_into_reused_path(bool is_bound, bool keeps_directory = false) {
  ReusedPathDamage damage;
  for (unsigned call_index = 0, call_count = 1; call_index < call_count; ++call_index) {
    const TemporaryDirectory root("lifeline-test-");
    const JobDirectory directory(root.get_path() / "job");
    const std::vector<std::filesystem::path> paths = create_job(directory, "old");
    const JobDirectory next_directory(root.get_path() / "next");
    std::vector<std::string> expected_contents;
    for (const std::filesystem::path& path : create_job(next_directory, "next")) {
      expected_contents.push_back(read_file(path));
    }
    JobDirectoryGuard guard(directory);
    if (is_bound) {
      guard.bind_to_state(directory.read_state());
    }
    const auto publish_snapshot = [&] {
      try {
        RecoveryFiles(directory).publish_snapshot(1, {.id = SnapshotId{3}}, "problem");
      } catch (const std::runtime_error&) {
        EXPECT_GT(call_count, call_index);
      }
    };
    const auto reuse_path = [&] {
      if (call_count++ == call_index) {
        move_job(directory.get_path(), root.get_path() / "moved", keeps_directory);
        move_job(next_directory.get_path(), directory.get_path(), keeps_directory);
      }
    };
    call_count = 0;
    run_interleaved({{.run = publish_snapshot}}, {.on_call = reuse_path});
    for (std::size_t index = 0; index < paths.size() && call_index < call_count; ++index) {
      const std::optional<std::string> contents = read_file_if_present(paths[index]);
      damage.deleted_file_count += contents ? 0 : 1;
      damage.replaced_file_count += contents && *contents != expected_contents[index] ? 1 : 0;
    }
    call_count += call_index < call_count ? 1 : 0;  // An error may have ended this attempt early.
  }
  return damage;
}

TEST(WriteFence, R71PausedSnapshotWriterReplacesNoFileOfTheNextJobAtItsPath) {
  for (const bool keeps_directory : {false, true}) {
    const ReusedPathDamage damage = publish_into_reused_path(true, keeps_directory);
    EXPECT_EQ(damage.replaced_file_count, 0U);
    EXPECT_EQ(damage.deleted_file_count, 0U);
  }
}

TEST(WriteFence, R71WriterOfALaterRunReplacesNoFileOfTheNextJobAtItsPath) {
  const TemporaryDirectory root("lifeline-test-");
  const JobDirectory directory(root.get_path() / "job");
  create_job(directory, "old");
  ASSERT_TRUE(directory.claim_run(2));
  static_cast<void>(directory.create_run_nonce(2));
  JobDirectoryGuard guard(directory);
  guard.bind_to_state(directory.read_state());
  const JobDirectory writer = directory.restrict_to_run(2);
  const JobDescription description = directory.read_description().value();
  writer.write_description(description);
  std::filesystem::rename(directory.get_path(), root.get_path() / "moved");
  create_job(JobDirectory(root.get_path() / "next"), "next");
  std::filesystem::rename(root.get_path() / "next", directory.get_path());
  EXPECT_THROW(writer.write_description(description), std::runtime_error);
  EXPECT_EQ(directory.read_description().value().fingerprints.program, "next");
}

TEST(WriteFence, CheckDetectsWritesToAReusedPath) {
  const ReusedPathDamage damage = publish_into_reused_path(false);
  EXPECT_GT(damage.replaced_file_count, 0U);
  EXPECT_GT(damage.deleted_file_count, 1U);
}

/// Publishes a snapshot whose only section is in the file of node 1. Returns false if that fails.
bool try_publication(const JobDirectory& directory, SnapshotId id) {
  try {
    RecoveryFiles(directory).publish_snapshot(
        1, {.id = id, .shards = {{.id = root_shard, .extents = {{.snapshot = id, .writer = NodeId{1}}}}}},
        "problem");
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

/// A snapshot is either listed and whole, or deleted.
void check_publication(const JobDirectory& directory, SnapshotName snapshot, bool is_published) {
  const std::filesystem::path path = SnapshotCatalog(directory).get_snapshot_path(snapshot);
  EXPECT_EQ(std::ranges::count(directory.read_description().value().snapshots, snapshot),
            is_published ? 1 : 0);
  std::vector<std::string> names = list_directory(path);
  std::ranges::sort(names);
  EXPECT_EQ(names,
            (is_published ? std::vector<std::string>{"manifest", "node-1"} : std::vector<std::string>()));
}

TEST(WriteFence, DeletionOfFailedSnapshotsKeepsOneThatIsPublishedMeanwhile) {
  constexpr SnapshotName late_snapshot{1, SnapshotId{3}};
  std::map<bool, unsigned> publication_counts;
  for (unsigned call_index = 0, call_count = 1; call_index < call_count; ++call_index) {
    const TemporaryDirectory root("lifeline-test-");
    const JobDirectory directory(root.get_path() / "job");
    const std::filesystem::path manifest_path = create_job(directory, "job").back();
    std::filesystem::remove(manifest_path);
    const auto delete_snapshots = [&] {
      SnapshotCatalog(directory).delete_failed_snapshots({1, SnapshotId{4}});
    };
    bool is_published = false;
    const auto publish_snapshot = [&] {
      if (call_count++ == call_index && std::filesystem::exists(manifest_path.parent_path())) {
        // The calls of another thread are not scheduled.
        is_published = std::async(std::launch::async, try_publication, directory, late_snapshot.id).get();
      }
    };
    call_count = 0;
    run_interleaved({{.run = delete_snapshots}}, {.on_call = publish_snapshot});
    SCOPED_TRACE(call_index);
    check_publication(directory, late_snapshot, is_published);
    ++publication_counts[is_published];
  }
  EXPECT_EQ(publication_counts.size(), 2U);
}

TEST(WriteFence, PublicationAndDeletionOfASnapshotExcludeEachOther) {
  constexpr SnapshotName late_snapshot{1, SnapshotId{3}};
  std::map<bool, unsigned> publication_counts;
  for (unsigned call_index = 0, call_count = 1; call_index < call_count; ++call_index) {
    const TemporaryDirectory root("lifeline-test-");
    const JobDirectory directory(root.get_path() / "job");
    std::filesystem::remove(create_job(directory, "job").back());
    bool is_published = false;
    const auto delete_snapshots = [&] {
      if (call_count++ == call_index) {
        std::async(std::launch::async, [&] {
          SnapshotCatalog(directory).delete_failed_snapshots({1, SnapshotId{4}});
        }).get();
      }
    };
    call_count = 0;
    run_interleaved({{.run = [&] { is_published = try_publication(directory, late_snapshot.id); }}},
                    {.on_call = delete_snapshots});
    SCOPED_TRACE(call_index);
    check_publication(directory, late_snapshot, is_published);
    ++publication_counts[is_published];
    call_count += is_published ? 0 : 1;  // An error has ended this attempt early.
  }
  EXPECT_EQ(publication_counts.size(), 2U);
}

}  // namespace
}  // namespace lifeline::detail
