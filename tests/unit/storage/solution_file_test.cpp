#include "storage/solution_file.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <map>

#include "call_scheduler.hpp"
#include "storage/job_directory.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

Bytes make_lines(std::string_view label, std::size_t line_count) {
  Bytes lines;
  for (std::size_t index = 0; index < line_count; ++index) {
    lines += fmt::format("\"{} {:0100}\"\n", label, index);
  }
  return lines;
}

/// Run 1 has written `saved_lines`, which a snapshot counts, and then some more. The snapshot has no receipt
/// for the range of one line among them, and the file does not have that line.
class SavedJob {
 public:
  explicit SavedJob(std::size_t line_count = 100) : saved_lines_(make_lines("saved", line_count)) {
    const std::size_t line_size = saved_lines_.size() / line_count;
    open_range_ = {.offset = line_size, .size = line_size};
    const SolutionFile file = get_file(1);
    file.open_file({});
    file.write_blocks({.blocks = {SharedBytes(saved_lines_.substr(0, open_range_.offset))}});
    file.write_blocks({.offset = open_range_.get_end(),
                       .blocks = {SharedBytes(saved_lines_.substr(open_range_.get_end())),
                                  SharedBytes(make_lines("lost", 3))}});
  }

  [[nodiscard]] const Bytes& get_saved_lines() const { return saved_lines_; }
  [[nodiscard]] fs::path get_path() const { return directory_.get_path() / "out.jsonl"; }

  [[nodiscard]] JobDefinition make_job(std::uint32_t run_number,
                                       std::uint32_t first_owned_run_number = 1) const {
    return {.run_number = run_number,
            .run_nonces = {7, 8 * first_owned_run_number, 9},
            .solutions = {.path = get_path(), .first_owned_run_number = first_owned_run_number}};
  }

  [[nodiscard]] SolutionFile get_file(std::uint32_t run_number) const {
    return SolutionFile(make_job(run_number));
  }
  [[nodiscard]] fs::path get_part_path(std::uint32_t run_number) const {
    return SolutionParts(make_job(run_number)).get_part_path(run_number);
  }

  [[nodiscard]] WrittenSolutions describe_file() const {
    return {
        .assigned_size = saved_lines_.size(),
        .ranges = {{0, open_range_.offset},
                   {open_range_.get_end(), saved_lines_.size() - open_range_.get_end()}},
        .digest = compute_solution_digest(Bytes(saved_lines_).erase(open_range_.offset, open_range_.size)),
        .run_number = 1};
  }

  /// Resumes from the snapshot, fills the open range, appends `lines`, and returns the digest of the file.
  SolutionDigest continue_run(const SolutionFile& file, const Bytes& lines) const {
    SolutionDigest digest = file.open_file(describe_file());
    digest.merge(file.write_blocks(
        {.offset = open_range_.offset,
         .blocks = {SharedBytes(saved_lines_.substr(open_range_.offset, open_range_.size))}}));
    digest.merge(file.write_blocks({.offset = digest.size, .blocks = {SharedBytes(lines)}}));
    return digest;
  }

  /// Resumes from the snapshot, adds two blocks, and returns the text that it has published.
  Bytes finish_run(const JobDefinition& job) const {
    const SolutionFile file(job);
    const Bytes first_lines = make_lines(fmt::format("first of {}", job.run_number), 2);
    const Bytes second_lines = make_lines(fmt::format("second of {}", job.run_number), 2);
    SolutionDigest digest = continue_run(file, first_lines);
    digest.merge(file.write_blocks(
        {.offset = digest.size, .min_file_size = digest.size, .blocks = {SharedBytes(second_lines)}}));
    file.publish_file(digest);
    return saved_lines_ + first_lines + second_lines;
  }

  [[nodiscard]] std::vector<std::string> list_names() const { return list_directory(directory_.get_path()); }

  /// Counts a file with several names once.
  [[nodiscard]] std::uint64_t measure_disk_space() const {
    std::map<ino_t, std::uint64_t> sizes;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_.get_path())) {
      struct stat status{};
      ::stat(entry.path().c_str(), &status);
      sizes[status.st_ino] = status.st_blocks * 512;
    }
    std::uint64_t total_size = 0;
    for (const auto& [inode, size] : sizes) {
      total_size += size;
    }
    return total_size;
  }

 private:
  TemporaryDirectory directory_{"lifeline-test-"};
  Bytes saved_lines_;
  SolutionRange open_range_;
};

void overwrite_bytes(const fs::path& path, std::streamoff offset, const Bytes& bytes) {
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(offset) << bytes;
}

TEST(SolutionDigest, IgnoresTheOrderOfLinesAndTheBoundariesOfParts) {
  const Bytes text = make_lines("a", 3) + Bytes(5000, 'x') + "\n\n";
  const SolutionDigest expected =
      compute_solution_digest("\n" + Bytes(5000, 'x') + "\n" + make_lines("a", 3));
  for (std::size_t size = 0; size <= text.size(); size += 7) {
    SolutionHasher hasher;
    hasher.add_text(BytesView(text).substr(0, size));
    hasher.add_text(BytesView(text).substr(size));
    ASSERT_EQ(hasher.get_digest(), expected) << size;
  }
  EXPECT_EQ(expected.line_count, 5);
  EXPECT_NE(compute_solution_digest("1\n1\n"), compute_solution_digest("2\n2\n"));
}

TEST(SolutionFile, ResumedRunContinuesInTheSameFile) {
  const SavedJob job;
  struct stat before{};
  struct stat after{};
  ::stat(job.get_part_path(1).c_str(), &before);
  job.continue_run(job.get_file(2), make_lines("lost too", 9));
  const Bytes expected = job.finish_run(job.make_job(3));
  job.get_file(3).remove_parts();
  ::stat(job.get_path().c_str(), &after);
  EXPECT_EQ(after.st_ino, before.st_ino);
  EXPECT_EQ(read_file(job.get_path()), expected);
  EXPECT_THAT(job.list_names(), testing::ElementsAre("out.jsonl"));
}

TEST(SolutionDigest, ParallelReadCountsEachLineOnce) {
  constexpr std::size_t segment_size = 4U << 20U;
  const TemporaryDirectory directory("lifeline-test-");
  const fs::path path = directory.get_path() / "lines";
  // Lines end around the boundary of a segment, one spans several segments, and the last has no line feed.
  for (const std::size_t first_line_size :
       {segment_size - 2, segment_size - 1, segment_size, segment_size + 1}) {
    const Bytes text = Bytes(first_line_size - 1, 'a') + "\n\nb\n" + Bytes(2 * segment_size, 'c') + "\nd";
    replace_file(path, text);
    EXPECT_EQ(read_solution_digest(path), compute_solution_digest(text)) << first_line_size;
  }
}

/// A snapshot of format version 1 has one range and no digest.
WrittenSolutions describe_version_1_file(const SavedJob& job) {
  const Bytes& lines = job.get_saved_lines();
  overwrite_bytes(job.get_part_path(1), 0, lines);
  return {.assigned_size = lines.size(), .ranges = {{.size = lines.size()}}, .run_number = 1};
}

TEST(SolutionFile, DamagedFileIsNamedAndStaysAsItIs) {
  for (const bool has_digest : {true, false}) {
    const SavedJob job;
    const WrittenSolutions written = has_digest ? job.describe_file() : describe_version_1_file(job);
    overwrite_bytes(job.get_part_path(1), 4096, Bytes(4096, '\0'));
    const Bytes contents = read_file(job.get_part_path(1));
    EXPECT_THAT([&] { job.get_file(2).open_file(written); },
                ThrowsMessage<std::runtime_error>(HasSubstr(job.get_part_path(1).string() + " was changed")));
    EXPECT_EQ(read_file(job.get_part_path(1)), contents);
  }
}

TEST(SolutionFile, SnapshotWithoutADigestGetsOne) {
  const SavedJob job;
  EXPECT_EQ(job.get_file(2).open_file(describe_version_1_file(job)),
            compute_solution_digest(job.get_saved_lines()));
}

TEST(SolutionFile, PublicationSaysWhetherItHadTimeToReadTheFile) {
  const SavedJob job;
  const SolutionDigest digest = job.continue_run(job.get_file(2), "");
  EXPECT_EQ(job.get_file(2).publish_file(digest, Duration{}), std::nullopt);
  EXPECT_TRUE(fs::exists(job.get_path()));
  EXPECT_EQ(job.get_file(2).publish_file(digest), digest);
}

TEST(SolutionFile, WriteOfMoreBlocksThanOneSystemCallTakes) {
  const SavedJob job;
  const SolutionFile file = job.get_file(2);
  SolutionDigest digest = job.continue_run(file, "");
  digest.merge(file.write_blocks({.offset = digest.size, .blocks = std::vector(3000, SharedBytes("1\n"))}));
  EXPECT_EQ(file.publish_file(digest), digest);
}

TEST(SolutionFile, DamageDuringTheRunPreventsThePublication) {
  const SavedJob job;
  const SolutionDigest digest = job.continue_run(job.get_file(2), "");
  overwrite_bytes(job.get_part_path(2), 50, "7");
  EXPECT_THAT([&] { job.get_file(2).publish_file(digest); },
              ThrowsMessage<std::runtime_error>(HasSubstr("was changed")));
  EXPECT_FALSE(fs::exists(job.get_path()));
}

TEST(SolutionFile, HardLinkedBackupIsNotChanged) {
  const SavedJob job;
  const fs::path backup_path = job.get_path().parent_path() / "backup";
  fs::create_hard_link(job.get_part_path(1), backup_path);
  const Bytes contents = read_file(backup_path);
  const Bytes expected = job.finish_run(job.make_job(2));
  EXPECT_EQ(read_file(job.get_path()), expected);
  EXPECT_EQ(read_file(backup_path), contents);
}

TEST(SolutionFile, CopyOfTheJobAndTheOriginalFinishInAnyOrder) {
  for (const auto& first_owned_run_numbers : {std::array{1U, 2U}, std::array{2U, 1U}}) {
    const SavedJob job;
    for (const std::uint32_t first_owned_run_number : first_owned_run_numbers) {
      const JobDefinition definition = job.make_job(2, first_owned_run_number);
      const Bytes expected = job.finish_run(definition);
      SolutionFile(definition).remove_parts();
      EXPECT_EQ(read_file(job.get_path()), expected);
    }
    EXPECT_THAT(job.list_names(), testing::ElementsAre("out.jsonl"));
  }
}

/// The job directory is on another file system if /dev/shm is one, so that the publication copies the file.
TEST(SolutionFile, RunInTheJobDirectoryCopiesTheLinesAndLeavesTheFileBesideTheOutput) {
  for (const fs::path& parent : {fs::temp_directory_path(), fs::path("/dev/shm")}) {
    for (const bool has_saved_lines : {true, false}) {
      const SavedJob job;
      const Bytes contents = read_file(job.get_part_path(1));
      JobDefinition definition = job.make_job(2, 2);
      definition.solutions.job_directory = parent / job.get_path().parent_path().filename() += "-job";
      definition.solutions.is_in_job_directory = true;
      fs::create_directory(definition.solutions.job_directory);
      if (has_saved_lines) {
        const Bytes expected = job.finish_run(definition);
        EXPECT_EQ(read_file(job.get_path()), expected);
      } else {
        SolutionFile(definition).open_file({});
      }
      EXPECT_THAT(SolutionParts(definition).list_all_parts(),
                  testing::ElementsAre(testing::Property(
                      &fs::path::native, testing::StartsWith(definition.solutions.job_directory))));
      SolutionFile(definition).remove_parts();
      EXPECT_EQ(job.list_names().size(), has_saved_lines ? 3 : 1);  // FILE, and the mark of R134.
      EXPECT_EQ(read_file(job.get_part_path(1)), contents);
      fs::remove_all(definition.solutions.job_directory);
    }
  }
}

/// Leaves the files of a move of run 2 that has stopped at offset `rest_number`, and returns their contents.
std::map<fs::path, Bytes> write_interrupted_move(const SavedJob& job, std::size_t rest_number,
                                                 std::size_t rest_size) {
  const SolutionParts parts(job.make_job(2));
  const Bytes& lines = job.get_saved_lines();
  std::map<fs::path, Bytes> files{
      {parts.get_side_path(2, fmt::format("rest-{}", rest_number)), lines.substr(0, rest_size)}};
  if (rest_size < lines.size()) {
    files[parts.get_side_path(2, "target")] = Bytes(rest_size, '\0') + lines.substr(rest_size);
  }
  fs::remove(job.get_part_path(1));
  for (const auto& [path, contents] : files) {
    std::ofstream(path, std::ios::binary) << contents;
  }
  return files;
}

TEST(SolutionFile, CopyOfTheJobReadsTheInterruptedMoveOfTheOriginalAndLeavesIt) {
  const std::size_t size = SavedJob().get_saved_lines().size();
  // In the last case, the original has completed a further step since the copy has opened `rest-M`.
  for (const auto& [rest_number, rest_size] : std::vector<std::pair<std::size_t, std::size_t>>{
           {size, size}, {size / 3, size / 3}, {0, 0}, {size / 2, size / 3}}) {
    for (const bool is_copied_before_the_move : {true, false}) {
      const SavedJob job;
      const std::map<fs::path, Bytes> files = write_interrupted_move(job, rest_number, rest_size);
      JobDefinition definition = job.make_job(is_copied_before_the_move ? 2 : 3, 2);
      if (!is_copied_before_the_move) {
        definition.run_nonces = job.make_job(3).run_nonces;
        definition.solutions.first_owned_run_number = 3;
      }
      const Bytes expected = job.finish_run(definition);
      SolutionFile(definition).remove_parts();
      EXPECT_EQ(read_file(job.get_path()), expected);
      for (const auto& [path, contents] : files) {
        EXPECT_EQ(read_file(path), contents);
      }
    }
  }
}

TEST(SolutionFile, InterruptedMoveWithOtherLinesIsRejected) {
  const SavedJob job;
  const std::map<fs::path, Bytes> files = write_interrupted_move(job, 1000, 1000);
  overwrite_bytes(files.rbegin()->first, 2000, "other");
  EXPECT_THAT([&] { SolutionFile(job.make_job(2, 2)).open_file(job.describe_file()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("was deleted")));
  EXPECT_EQ(job.list_names().size(), files.size());
}

/// The order of a directory listing depends on the names, or on the order of their creation.
TEST(SolutionFile, R131BackupOfAMoveResumesOverALaterStateOfThatMove) {
  for (std::size_t later_size = 0; later_size < 16; ++later_size) {
    const SavedJob job;
    write_interrupted_move(job, later_size % 2 == 0 ? later_size : 5000, 0);
    write_interrupted_move(job, later_size, later_size);
    write_interrupted_move(job, 5000, 5000);
    const Bytes expected = job.finish_run(job.make_job(3));
    EXPECT_EQ(read_file(job.get_path()), expected);
  }
}

TEST(SolutionFile, R131BackupOfAMoveResumesOverTheDamagedPartialFileOfThatMove) {
  const SavedJob job;
  write_interrupted_move(job, 5000, 5000);
  replace_file(job.get_part_path(2), "damaged");
  const Bytes expected = job.finish_run(job.make_job(3));
  EXPECT_EQ(read_file(job.get_path()), expected);
}

TEST(SolutionFile, R131TakeoverChangesNoFileOfADamagedMove) {
  const SavedJob job;
  const std::map<fs::path, Bytes> files = write_interrupted_move(job, 1000, 1000);
  const auto& [target_path, target_text] = *files.rbegin();
  const std::size_t size = job.get_saved_lines().size();
  const WrittenSolutions without_digest{
      .assigned_size = size, .ranges = {{0, size}}, .digest = std::nullopt, .run_number = 1};
  overwrite_bytes(target_path, 2000, Bytes(5, '\0'));
  for (const WrittenSolutions& saved : {job.describe_file(), without_digest}) {
    EXPECT_THAT([&] { job.get_file(3).open_file(saved); },
                ThrowsMessage<std::runtime_error>(HasSubstr("was changed")));
    EXPECT_EQ(read_file(files.begin()->first), files.begin()->second);
  }
  replace_file(target_path, target_text);
  EXPECT_EQ(job.get_file(3).open_file(without_digest), compute_solution_digest(job.get_saved_lines()));
}

TEST(SolutionFile, DirectoryWithoutHardLinksFailsTheOpening) {
  const SavedJob job;
  const auto open_file = [&] {
    EXPECT_THAT([&] { job.get_file(2).open_file({}); }, ThrowsMessage<std::system_error>(HasSubstr("link")));
  };
  run_interleaved({{.run = open_file}}, {.refuses_links = true});
}

TEST(SolutionFile, MoveAwayFromAWriterNeedsNoSecondCopy) {
  const SavedJob job(100'000);
  const WriteIntent intent(SolutionParts(job.make_job(1)), UINT64_MAX);
  std::uint64_t peak_size = 0;
  Bytes expected;
  run_interleaved({{.run = [&] { expected = job.finish_run(job.make_job(2)); }}},
                  {.on_call = [&] { peak_size = std::max(peak_size, job.measure_disk_space()); }});
  EXPECT_TRUE(read_file(job.get_path()) == expected);
  EXPECT_GT(peak_size, expected.size());
  EXPECT_LT(peak_size, expected.size() * 105 / 100);
}

/// A writer of run 1 and the deposed writers of later runs stop, pause and crash at random calls, while the
/// last run finishes. Returns what is wrong with its file after all of them have ended.
std::string run_overlapping_writers(const ScheduleOptions& options) {
  const SavedJob job(options.seed % 4 == 0 ? 6000 : 10);  // The larger file is moved in several steps.
  const std::uint32_t last_run_number = 2 + (options.seed / 4 % 2);
  const auto make_deposed_writer = [&job](std::uint32_t run_number, const Bytes& lines) {
    const auto write_lines = [&job, run_number, lines] {
      try {
        job.continue_run(job.get_file(run_number), lines);
      } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): its error ends nothing.
      }
    };
    return ScheduledProcess{.run = write_lines, .may_crash = true};
  };
  std::vector processes{make_deposed_writer(1, make_lines("late", 50))};
  for (std::uint32_t run_number = 2; run_number <= last_run_number; ++run_number) {
    processes.push_back(
        make_deposed_writer(run_number, make_lines(fmt::format("first of {}", run_number), 2)));
  }
  Bytes expected;
  std::string error;
  processes.push_back({.run = [&] {
    try {
      expected = job.finish_run(job.make_job(last_run_number));
    } catch (const std::runtime_error& exception) {
      error = exception.what();
    }
  }});
  run_interleaved(processes, options);
  return !error.empty() || read_file(job.get_path()) == expected ? error : "the published file is wrong";
}

std::uint64_t get_seed_count() {
  const char* text = std::getenv("LIFELINE_INTERLEAVING_COUNT");
  return text == nullptr ? 200 : std::stoull(text);
}

TEST(SolutionFile, R26LateWritersCannotChangeTheFileOfTheLastRun) {
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    ASSERT_EQ(run_overlapping_writers({.seed = seed}), "") << "seed " << seed;
  }
}

/// Run 2 owns the file of run 1, or else copies it, as it does if run 1 had members with --seed.
TEST(SolutionFile, R134LatePublicationCannotReplaceTheFileOfALaterRun) {
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    const SavedJob job(10);
    replace_file(job.get_part_path(1), job.get_saved_lines());
    const auto publish_earlier_file = [&] {
      try {
        job.get_file(1).publish_file(compute_solution_digest(job.get_saved_lines()));
      } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): its error ends nothing.
      }
    };
    const JobDefinition definition = job.make_job(2, 1 + (seed % 2));
    Bytes expected;
    const auto finish_later_run = [&] {
      expected = job.finish_run(definition);
      SolutionFile(definition).remove_parts();
    };
    run_interleaved({{.run = publish_earlier_file}, {.run = finish_later_run}}, {.seed = seed});
    ASSERT_TRUE(read_file(job.get_path()) == expected) << "seed " << seed;
    publish_earlier_file();
    ASSERT_TRUE(read_file(job.get_path()) == expected) << "seed " << seed;
  }
}

TEST(SolutionFile, R134RunWithoutAMarkFindsALaterRunInItsJobDirectory) {
  const SavedJob job;
  const TemporaryDirectory job_directory("lifeline-test-");
  const SolutionFile file(job.make_job(2), job_directory.get_path());
  const SolutionDigest digest = job.continue_run(file, "1\n");
  fs::create_directory(JobDirectory(job_directory.get_path()).get_run_path(3));
  EXPECT_THROW(file.publish_file(digest), SupersededError);
  EXPECT_FALSE(fs::exists(job.get_path()));
}

TEST(SolutionFile, R26WithoutWriteIntentsALateWriterChangesThePublishedFile) {
  std::uint64_t seed = 0;
  while (run_overlapping_writers({.seed = seed, .hides_write_intents = true}) !=
         "the published file is wrong") {
    ASSERT_LT(++seed, 1000);
  }
}

}  // namespace
}  // namespace lifeline::detail
