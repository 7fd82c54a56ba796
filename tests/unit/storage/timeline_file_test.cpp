#include "storage/timeline_file.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "os/files.hpp"
#include "storage/job_stamp.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint64_t second_ns = 1'000'000'000;

TimelineSample make_sample(std::uint32_t time_s, std::uint32_t run_number) {
  return {.unix_time_ns = time_s * second_ns,
          .run_number = run_number,
          .node_count = 1,
          .join_count = time_s + 1};
}

TEST(TimelineFileTest, StaysBoundedAndEvenlySpreadAndSkipsDamagedLines) {
  constexpr std::uint32_t sample_count = 20'000;
  const TemporaryDirectory temporary_directory("lifeline-test-");
  const JobDirectory directory(temporary_directory.get_path());
  const std::filesystem::path path = directory.get_path() / "timeline.jsonl";
  std::ofstream(path) << "{\"unix_time\n{}\n";
  for (std::uint32_t time_s = 0; time_s < sample_count; ++time_s) {
    append_to_timeline(directory, make_sample(time_s, 1));
    ASSERT_LE(std::filesystem::file_size(path), 1U << 20U);
  }
  const Timeline timeline = read_timeline(directory);
  EXPECT_EQ(timeline.front().unix_time_ns, 0U);
  EXPECT_EQ(timeline.back().join_count, sample_count);
  for (std::size_t index = 1; index < timeline.size(); ++index) {
    ASSERT_LT(timeline[index].unix_time_ns - timeline[index - 1].unix_time_ns, 60 * second_ns);
  }
}

TEST(TimelineFileTest, SkipsTheSamplesOfAnotherJob) {
  const TemporaryDirectory temporary_directory("lifeline-test-");
  const JobDirectory directory(temporary_directory.get_path());
  append_to_timeline(directory, make_sample(1, 1), {.lineage = 1});
  append_to_timeline(directory, make_sample(2, 1), {.lineage = 2});
  ASSERT_EQ(read_timeline(directory).size(), 1U);
  EXPECT_EQ(read_timeline(directory).front().unix_time_ns, 2 * second_ns);
  directory.write_description({.fingerprints = {.job_id = {.lineage = 1, .instance = 5}}});
  ASSERT_EQ(read_timeline(directory).size(), 1U);
  EXPECT_EQ(read_timeline(directory).front().unix_time_ns, second_ns);
}

TEST(JobStampTest, DetectsEachFlippedBit) {
  constexpr JobId job_id{.lineage = 1, .instance = 2};
  const std::string text = add_job_stamp(R"({"value":135})", job_id);
  EXPECT_EQ(read_job_stamp(text), job_id);
  EXPECT_EQ(read_job_stamp(R"({"value":135})"), JobId{});
  for (std::size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::string damaged_text = text;
    damaged_text[bit / 8] = static_cast<char>(static_cast<unsigned char>(text[bit / 8]) ^ (1U << (bit % 8)));
    EXPECT_FALSE(read_job_stamp(damaged_text)) << damaged_text;
  }
}

TEST(TimelineFileTest, DownsamplingKeepsTheLastSampleOfEachRunUpToTheLimit) {
  Timeline timeline;
  for (std::uint32_t time_s = 0; time_s < 5000; ++time_s) {
    timeline.push_back(make_sample(time_s, 1 + (time_s / 100)));
  }
  downsample_timeline(timeline, 100);
  EXPECT_LE(timeline.size(), 100U);
  EXPECT_EQ(std::ranges::count_if(timeline,
                                  [](const TimelineSample& sample) { return sample.join_count % 100 == 0; }),
            50);
  downsample_timeline(timeline, 10);
  EXPECT_LE(timeline.size(), 10U);
  EXPECT_EQ(timeline.back().join_count, 5000U);
}

}  // namespace
}  // namespace lifeline::detail
