#include "os/memory.hpp"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>

#include "os/control_groups.hpp"
#include "os/files.hpp"

namespace lifeline::detail {
namespace {

class AvailableMemoryTest : public testing::Test {
 protected:
  AvailableMemoryTest() {
    write_file("proc/meminfo", "MemTotal: 900 kB\nMemAvailable: 90 kB\nSwapFree: 10 kB\n");
  }

  void write_file(const std::filesystem::path& path, std::string_view contents) const {
    std::filesystem::create_directories(root.get_path() / path.parent_path());
    replace_file(root.get_path() / path, contents);
  }

  TemporaryDirectory root{"lifeline-memory-"};
};

bool is_block_mapped(std::size_t size) {
  const std::size_t block_count = ::mallinfo2().hblks;
  void* volatile const block = ::operator new(size);
  const bool is_mapped = ::mallinfo2().hblks > block_count;
  ::operator delete(block);
  return is_mapped;
}

[[noreturn]] void exit_with_mapping_status_under_data_limit(rlim_t limit_gib) {
  is_block_mapped(std::size_t{16} << 20U);  // Its release raises the threshold of glibc.
  rlimit limit{};
  ::getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = std::min(limit.rlim_max, limit_gib << 30U);
  ::setrlimit(RLIMIT_DATA, &limit);
  adapt_allocator_to_mapping_limit();
  set_min_mapped_block_size(std::size_t{8} << 20U);
  std::_Exit(is_block_mapped(std::size_t{1} << 20U) ? 0 : 1);
}

TEST(HeapDeathTest, LargeBlocksAreMappedUnderADataLimit) {
  if (!is_block_mapped(std::size_t{256} << 20U)) {
    GTEST_SKIP() << "a sanitizer has replaced malloc";
  }
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // The new process has no large free block.
  EXPECT_EXIT(exit_with_mapping_status_under_data_limit(1), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(exit_with_mapping_status_under_data_limit(64), testing::ExitedWithCode(1), "");
}

[[noreturn]] void exit_with_mapping_status_under_memory_limit(std::uint64_t limit_mib) {
  is_block_mapped(std::size_t{16} << 20U);
  adapt_allocator_to_memory_limit(limit_mib << 20U);
  std::_Exit(is_block_mapped(std::size_t{10} << 20U) ? 0 : 1);
}

TEST(HeapDeathTest, LargeBlocksAreMappedUnderASmallMemoryLimit) {
  if (!is_block_mapped(std::size_t{256} << 20U)) {
    GTEST_SKIP() << "a sanitizer has replaced malloc";
  }
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_with_mapping_status_under_memory_limit(500), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(exit_with_mapping_status_under_memory_limit(8000), testing::ExitedWithCode(1), "");
}

TEST_F(AvailableMemoryTest, IsThatOfTheMachineWithoutAControlGroup) {
  EXPECT_EQ(read_available_bytes(root.get_path()), 100 * 1024);
}

TEST_F(AvailableMemoryTest, IgnoresTheDigitGroupingOfTheGlobalLocale) {
  struct SpaceGrouping : std::numpunct<char> {
    [[nodiscard]] char do_thousands_sep() const override { return ' '; }
    [[nodiscard]] std::string do_grouping() const override { return "\3"; }
  };
  const std::locale previous_locale =
      std::locale::global(std::locale(std::locale::classic(), new SpaceGrouping()));
  EXPECT_EQ(read_available_bytes(root.get_path()), 100 * 1024);
  EXPECT_GT(get_resident_bytes(), 0);
  std::locale::global(previous_locale);
}

TEST_F(AvailableMemoryTest, FollowsTheLimitOfAnAncestorInVersion2) {
  write_file("proc/self/cgroup", "0::/job/step\n");
  write_file("sys/fs/cgroup/job/step/memory.max", "max\n");
  write_file("sys/fs/cgroup/job/memory.max", "5000\n");
  write_file("sys/fs/cgroup/job/memory.current", "4900\n");
  write_file("sys/fs/cgroup/job/memory.stat", "anon 4000\ninactive_file 20\nactive_file 3\n");
  EXPECT_EQ(read_available_bytes(root.get_path()), 123);
}

TEST_F(AvailableMemoryTest, FollowsTheLowerOfTheHardAndTheThrottlingLimit) {
  write_file("proc/self/cgroup", "0::/job\n");
  write_file("sys/fs/cgroup/job/memory.current", "4900\n");
  for (const auto& [hard_limit, throttling_limit] :
       {std::pair("max", "5000"), {"6000", "5000"}, {"5000", "6000"}}) {
    write_file("sys/fs/cgroup/job/memory.max", hard_limit);
    write_file("sys/fs/cgroup/job/memory.high", throttling_limit);
    EXPECT_EQ(read_available_bytes(root.get_path()), 100) << hard_limit << ", " << throttling_limit;
  }
}

TEST_F(AvailableMemoryTest, FollowsTheLimitOfAContainerInVersion1) {
  write_file("proc/self/cgroup", "5:cpu:/other\n4:memory:/path/outside\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n");
  write_file("sys/fs/cgroup/memory/memory.usage_in_bytes", "4900\n");
  write_file("sys/fs/cgroup/memory/memory.stat",
             "active_file 1\ntotal_inactive_file 20\ntotal_active_file 3\n");
  EXPECT_EQ(read_available_bytes(root.get_path()), 123);
}

TEST_F(AvailableMemoryTest, FindsTheMemoryControllerInAListOfControllers) {
  write_file("proc/self/cgroup", "4:cpuset,memory:/job\n");
  write_file("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "5000\n");
  write_file("sys/fs/cgroup/memory/job/memory.usage_in_bytes", "4900\n");
  EXPECT_EQ(read_available_bytes(root.get_path()), 100);
}

TEST_F(AvailableMemoryTest, IsThrottledOnlyAboveTheHighLimitWithoutThePageCache) {
  write_file("proc/self/cgroup", "0::/job/step\n");
  write_file("sys/fs/cgroup/job/memory.high", "5000\n");
  write_file("sys/fs/cgroup/job/memory.current", "5100\n");
  write_file("sys/fs/cgroup/job/memory.stat", "inactive_file 100\n");
  EXPECT_FALSE(is_memory_throttled(root.get_path()));
  write_file("sys/fs/cgroup/job/memory.stat", "inactive_file 99\n");
  EXPECT_TRUE(is_memory_throttled(root.get_path()));
  write_file("sys/fs/cgroup/job/memory.high", "max\n");
  write_file("sys/fs/cgroup/job/memory.max", "5000\n");
  EXPECT_FALSE(is_memory_throttled(root.get_path()));
}

TEST_F(AvailableMemoryTest, CountsThePidsOfTheTightestGroup) {
  EXPECT_EQ(count_available_pids(root.get_path()), INT64_MAX);
  write_file("proc/self/cgroup", "3:pids:/job/step\n0::/unit\n");
  write_file("sys/fs/cgroup/pids/job/pids.max", "75\n");
  write_file("sys/fs/cgroup/pids/job/pids.current", "50\n");
  write_file("sys/fs/cgroup/pids/job/step/pids.max", "max\n");
  EXPECT_EQ(count_available_pids(root.get_path()), 25);
  write_file("sys/fs/cgroup/unit/pids.max", "10\n");
  write_file("sys/fs/cgroup/unit/pids.current", "3\n");
  EXPECT_EQ(count_available_pids(root.get_path()), 7);
}

}  // namespace
}  // namespace lifeline::detail
