#include "os/memory.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace lifeline::detail
