// Uses one directory through two NFS clients, whose paths are in FIRST_MOUNT and SECOND_MOUNT.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <functional>

#include "os/files.hpp"
#include "storage/solution_parts.hpp"

namespace lifeline::detail {
namespace {

namespace fs = std::filesystem;

/// A trial shows a stale cache only if two changes fall into one tick of the server's clock.
constexpr int trial_count = 30;

class NfsFileTest : public testing::Test {
 protected:
  NfsFileTest() { fs::create_directory(first_directory); }

  static fs::path get_test_directory(const char* variable) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
    return fs::path(std::getenv(variable)) / testing::UnitTest::GetInstance()->current_test_info()->name();
  }

  /// The second client changes the directory and caches its names, just before the first calls `create_name`.
  void expect_visible_names(const std::function<void(const fs::path&)>& create_name) const {
    for (int index = 0; index < trial_count; ++index) {
      const std::string name = std::to_string(index);
      replace_file(first_directory / "source", "");
      fs::create_symlink("target", second_directory / ("intent-" + name));
      ASSERT_FALSE(has_shared_file(second_directory / name));
      create_name(first_directory / name);
      EXPECT_TRUE(has_shared_file(second_directory / name));
      EXPECT_EQ(std::ranges::count(list_directory(second_directory), name), 1);
    }
  }

  fs::path first_directory = get_test_directory("FIRST_MOUNT");
  fs::path second_directory = get_test_directory("SECOND_MOUNT");
};

/// Without this, the other tests would prove nothing.
TEST_F(NfsFileTest, ClientsHaveSeparateCaches) {
  ASSERT_FALSE(has_shared_file(second_directory / "file"));
  replace_file(first_directory / "file", "");
  EXPECT_FALSE(fs::exists(second_directory / "file"));
}

TEST_F(NfsFileTest, NewDirectoryIsVisible) {
  expect_visible_names([](const fs::path& path) { create_directory_exclusively(path); });
}

TEST_F(NfsFileTest, RenamedFileIsVisible) {
  expect_visible_names([](const fs::path& path) { rename_file(path.parent_path() / "source", path); });
}

TEST_F(NfsFileTest, FileInASyncedDirectoryIsVisible) {
  expect_visible_names([](const fs::path& path) {
    const FileDescriptor file(path, O_WRONLY | O_CREAT);
    sync_path(path.parent_path());
  });
}

/// R26: the second client is the solution writer of a superseded run.
TEST_F(NfsFileTest, RenamedFileLosesItsName) {
  for (int index = 0; index < trial_count; ++index) {
    replace_file(first_directory / "part", "");
    fs::remove(second_directory / "intent");
    ASSERT_TRUE(has_shared_file(second_directory / "part"));
    rename_file(first_directory / "part", first_directory / std::to_string(index));
    const FileDescriptor intent(second_directory / "intent", O_WRONLY | O_CREAT);
    EXPECT_THROW(FileDescriptor(second_directory / "part", O_WRONLY), std::system_error);
  }
}

TEST_F(NfsFileTest, LockIsVisibleWhileAnyHolderRemains) {
  std::optional<FileDescriptor> first_holder(std::in_place, first_directory / "file", O_RDWR | O_CREAT);
  std::optional<FileDescriptor> second_holder(std::in_place, first_directory / "file", O_RDWR);
  first_holder->acquire_shared_lock();
  second_holder->acquire_shared_lock();
  first_holder.reset();
  EXPECT_FALSE(LivenessFile::is_abandoned(second_directory / "file"));
  second_holder.reset();
  EXPECT_TRUE(LivenessFile::is_abandoned(second_directory / "file"));
}

TEST_F(NfsFileTest, DigestCoversTheLinesOfBothWritersOfAPage) {
  {
    const FileDescriptor first_writer(first_directory / "file", range_write_flags | O_CREAT);
    FileDescriptor(second_directory / "file", range_write_flags).write_range(0, "1\n");
    first_writer.write_range(2, "2\n");
  }
  EXPECT_EQ(read_solution_digest(first_directory / "file"), compute_solution_digest("1\n2\n"));
}

TEST_F(NfsFileTest, AppendsToAFile) {
  replace_file(first_directory / "file", "a");
  ASSERT_TRUE(write_fully(FileDescriptor(first_directory / "file", O_WRONLY | O_APPEND).get_number(), "b"));
  EXPECT_EQ(read_shared_file(second_directory / "file"), "ab");
}

}  // namespace
}  // namespace lifeline::detail
