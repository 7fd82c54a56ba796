#include "storage/run_lock.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "os/files.hpp"

namespace lifeline::detail {
namespace {

class RunLockTest : public testing::Test {
 protected:
  RunLockTest() {
    EXPECT_TRUE(directory.claim_run(1));
    nonce = directory.create_run_nonce(1).at(0);
  }

  void wait_for_lock_calls() { ASSERT_TRUE(thread.wait_until_idle(std::chrono::seconds(60))); }

  bool verify_directory(const JobDirectory& joiner_directory) {
    RunLock lock(joiner_directory, 1, thread);
    lock.start_verification();
    wait_for_lock_calls();
    return lock.is_verified();
  }

  /// The Linux NFS server grants a read delegation only if it gets this kind of lease.
  [[nodiscard]] bool can_take_read_lease() const {
    const FileDescriptor file(directory.get_nonce_path(1, nonce), O_RDONLY);
    return ::fcntl(file.get_number(), F_SETLEASE, F_RDLCK) == 0;
  }

  TemporaryDirectory root{"lifeline-run-lock-"};
  JobDirectory directory{root.get_path()};
  std::uint64_t nonce = 0;
  BackgroundThread thread;
};

TEST_F(RunLockTest, VerifiesOnlyTheDirectoryInWhichAMemberHoldsTheLock) {
  EXPECT_FALSE(verify_directory(directory));
  {
    RunLock member_lock(directory, 1, thread);
    member_lock.acquire_lock();
    EXPECT_TRUE(verify_directory(directory));

    const TemporaryDirectory copy("lifeline-run-lock-copy-");
    std::filesystem::copy(root.get_path(), copy.get_path(), std::filesystem::copy_options::recursive);
    EXPECT_FALSE(verify_directory(JobDirectory(copy.get_path())));
  }
  EXPECT_FALSE(verify_directory(directory));
}

TEST_F(RunLockTest, PreventsAReadDelegation) {
  if (!can_take_read_lease()) {
    GTEST_SKIP() << "the file system of " << root.get_path() << " has no leases";
  }
  RunLock member_lock(directory, 1, thread);
  member_lock.acquire_lock();
  wait_for_lock_calls();
  EXPECT_FALSE(can_take_read_lease());
}

}  // namespace
}  // namespace lifeline::detail
