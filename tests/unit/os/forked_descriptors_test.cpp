#include "wire/forked_descriptors.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "os/files.hpp"
#include "transport/socket.hpp"

namespace lifeline::detail {
namespace {

/// A child without `exec`, which has returned from fork() and sleeps until the destructor kills it.
class SleepingChild {
 public:
  SleepingChild() {
    std::array<int, 2> ends{};
    EXPECT_EQ(::pipe(ends.data()), 0);
    pid_ = ::fork();
    ::close(ends[1]);
    while (pid_ == 0) {
      ::pause();
    }
    char byte = 0;
    EXPECT_EQ(::read(ends[0], &byte, 1), 0);
    ::close(ends[0]);
  }
  ~SleepingChild() {
    if (pid_ > 0) {
      ::kill(pid_, SIGKILL);
      ::waitpid(pid_, nullptr, 0);
    }
  }
  SleepingChild(const SleepingChild&) = delete;
  SleepingChild& operator=(const SleepingChild&) = delete;

 private:
  pid_t pid_;
};

TEST(ForkedDescriptors, ChildKeepsNoPort) {
  asio::io_context io_context;
  Socket socket(io_context);
  const asio::ip::address host = asio::ip::make_address("127.0.0.1");
  const std::uint16_t port = start_listening(socket, {host, 0});
  const SleepingChild child;
  socket.close();
  EXPECT_EQ(start_listening(socket, {host, port}), port);
}

TEST(ForkedDescriptors, ChildKeepsNoLockOfTheRuntimeButThoseOfTheProgram) {
  const TemporaryDirectory directory("lifeline-test-");
  const std::filesystem::path path = directory.get_path() / "file";
  for (const bool is_runtime_lock : {true, false}) {  // The second descriptor has the number of the first.
    std::optional<FileDescriptor> file(std::in_place, path, O_RDWR | O_CREAT);
    if (is_runtime_lock) {
      file->acquire_shared_lock();
    } else {
      struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
      ASSERT_EQ(::fcntl(file->get_number(), F_OFD_SETLK, &lock), 0);
    }
    const SleepingChild child;
    EXPECT_TRUE(FileDescriptor(path, O_RDWR).is_locked_elsewhere());
    file.reset();
    EXPECT_EQ(FileDescriptor(path, O_RDWR).is_locked_elsewhere(), !is_runtime_lock);
  }
}

}  // namespace
}  // namespace lifeline::detail
