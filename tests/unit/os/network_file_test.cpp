// The file operations under the errors that close(2), link(2), open(2) and rename(2) document for NFS. The
// linker routes those calls through the wrappers below.
#include <gtest/gtest.h>

#include <cerrno>
#include <filesystem>
#include <system_error>
#include <vector>

#include "os/files.hpp"

namespace {

int close_error = 0;
bool retransmits_requests = false;
std::vector<int> open_errors;  ///< Of the next calls.

}  // namespace

// NOLINTBEGIN(*-reserved-identifier, cert-dcl*, readability-identifier-naming): the linker's names.
extern "C" {
int __real_close(int descriptor);
int __real_link(const char* source, const char* target);
int __real_open(const char* path, int flags, mode_t mode);
int __real_rename(const char* source, const char* target);

int __wrap_close(int descriptor) {
  const int result = __real_close(descriptor);
  if (close_error == 0) {
    return result;
  }
  errno = close_error;
  return -1;
}

int __wrap_link(const char* source, const char* target) {
  const int result = __real_link(source, target);
  return retransmits_requests ? __real_link(source, target) : result;
}

int __wrap_open(const char* path, int flags, mode_t mode) {
  if (open_errors.empty()) {
    return __real_open(path, flags, mode);
  }
  errno = open_errors.back();
  open_errors.pop_back();
  return -1;
}

int __wrap_rename(const char* source, const char* target) {
  const int result = __real_rename(source, target);
  return retransmits_requests ? __real_rename(source, target) : result;
}
}
// NOLINTEND(*-reserved-identifier, cert-dcl*, readability-identifier-naming)

namespace lifeline::detail {
namespace {

class NetworkFile : public testing::Test {
 protected:
  void TearDown() override {
    close_error = 0;
    open_errors.clear();
    retransmits_requests = false;
  }

  [[nodiscard]] std::ptrdiff_t count_files() const {
    return std::distance(std::filesystem::directory_iterator(directory_), {});
  }

  TemporaryDirectory temporary_directory_{"lifeline-test-"};
  std::filesystem::path directory_ = temporary_directory_.get_path();
  std::filesystem::path path_ = directory_ / "file";
};

TEST_F(NetworkFile, WriteErrorAtCloseKeepsTheOldContents) {
  replace_file(path_, "old");
  close_error = EDQUOT;
  EXPECT_THROW(replace_file(path_, "new"), std::system_error);
  EXPECT_THROW(create_file_exclusively(directory_ / "other", "new"), std::system_error);
  EXPECT_EQ(read_file(path_), "old");
  EXPECT_EQ(count_files(), 1);
}

TEST_F(NetworkFile, InterruptedOrStaleOpenIsRepeated) {
  open_errors = {EINTR, EINTR};
  replace_file(path_, "text");
  open_errors = {ESTALE, EINTR, ESTALE};
  EXPECT_EQ(read_file_if_present(path_), "text");
}

TEST_F(NetworkFile, LastingErrorIsNoAbsence) {
  replace_file(path_, "text");
  open_errors.assign(1000, ESTALE);
  EXPECT_THROW(read_file_if_present(path_), std::system_error);
  open_errors.assign(1000, EIO);
  EXPECT_THROW(has_shared_file(path_), std::system_error);
  EXPECT_THROW(LivenessFile::is_abandoned(path_), std::system_error);
}

TEST_F(NetworkFile, RetransmittedRequestsSucceed) {
  retransmits_requests = true;
  EXPECT_TRUE(create_file_exclusively(path_, "first"));
  EXPECT_FALSE(create_file_exclusively(path_, "second"));
  replace_file(path_, "third");
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_TRUE(replace_with_link(directory_ / "link", path_));
  }
  EXPECT_FALSE(replace_with_link(directory_ / "link", directory_ / "absent"));
  EXPECT_EQ(read_file(directory_ / "link"), "third");
  EXPECT_EQ(count_files(), 2);
}

}  // namespace
}  // namespace lifeline::detail
