#include "os/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstdio>
#include <system_error>
#include <thread>
#include <utility>

#include "os/backoff.hpp"
#include "os/nfs.hpp"
#include "os/system.hpp"
#include "wire/forked_descriptors.hpp"

namespace lifeline::detail {
namespace {

[[noreturn]] void throw_file_error(std::string_view operation, const std::filesystem::path& path,
                                   int error_number = errno) {
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("cannot {} {}", operation, path.string()));
}

/// NFS reports ESTALE for a file that another machine has replaced since its lookup, and during a failover.
/// Like EINTR, it never proves absence. The last attempt is after about 2 s.
template <typename Operation>
auto retry_stale_operation(const Operation& operation) {
  constexpr unsigned max_attempt_count = 18;
  Backoff backoff(std::chrono::milliseconds(1), std::chrono::seconds(1));
  for (unsigned attempt_count = 1;; ++attempt_count) {
    try {
      return operation();
    } catch (const std::system_error& error) {
      if ((error.code().value() != ESTALE && error.code().value() != EINTR) ||
          attempt_count == max_attempt_count) {
        throw;
      }
    }
    std::this_thread::sleep_for(backoff.take_delay());
  }
}

/// An NFS client caches the absence of a name until it revalidates the directory, which opening it forces.
void revalidate_directory(const std::filesystem::path& directory) {
  if (const int number = open_without_delegation(directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
      number >= 0) {
    ::close(number);
  } else if (errno != ENOENT && errno != ENOTDIR && errno != EACCES) {
    throw_file_error("open", directory);
  }
}

}  // namespace

TemporaryFile::TemporaryFile(const std::filesystem::path& target, std::string_view prefix)
    : path_(target.parent_path() /
            fmt::format("{}{}.{:016x}", prefix, target.filename().string(), generate_random_number())) {}

TemporaryFile::~TemporaryFile() {
  ::unlink(path_.c_str());
}

void TemporaryFile::write_contents(std::string_view contents, WriteOptions options) const {
  const FileDescriptor file(path_, O_WRONLY | O_CREAT | O_EXCL, options.mode);
  // NFS reports a full disk or quota only when it flushes, which it does on each close().
  if (!write_fully(file.get_number(), contents) ||
      (options.is_durable ? ::fsync(file.get_number())
                          : ::close(::fcntl(file.get_number(), F_DUPFD_CLOEXEC, 0))) != 0) {
    throw_file_error("write", path_);
  }
}

void TemporaryFile::rename_to(const std::filesystem::path& target) const {
  // On NFS, a retransmitted rename() reports ENOENT although the first request succeeded.
  if (::rename(path_.c_str(), target.c_str()) != 0 &&
      (errno != ENOENT || ::access(target.c_str(), F_OK) != 0)) {
    throw_file_error("replace", target);
  }
  publish_directory_changes(target.parent_path());
}

FileDescriptor::FileDescriptor(const std::filesystem::path& path, int flags, mode_t mode)
    : path_(path), number_(open_without_delegation(path, flags | O_CLOEXEC, mode)) {
  if (number_ < 0) {
    throw_file_error("open", path);
  }
}

FileDescriptor::~FileDescriptor() {
  ::close(number_);
}

void FileDescriptor::read_range(std::uint64_t offset, std::string& buffer) const {
  for (std::size_t index = 0; index < buffer.size();) {
    const ssize_t size =
        ::pread(number_, buffer.data() + index, buffer.size() - index, static_cast<off_t>(offset + index));
    if (size > 0) {
      index += static_cast<std::size_t>(size);
    } else if (size == 0) {
      buffer.resize(index);
    } else if (errno != EINTR) {
      throw_file_error("read", path_);
    }
  }
}

void FileDescriptor::write_range(std::uint64_t offset, std::string_view bytes) const {
  write_parts(offset, {&bytes, 1});
}

void FileDescriptor::write_parts(std::uint64_t offset, std::span<const std::string_view> parts) const {
  std::size_t written_size = 0;  // Of the first part.
  while (!parts.empty()) {
    std::vector<iovec> vectors;
    for (std::string_view part : parts.first(std::min<std::size_t>(parts.size(), UIO_MAXIOV))) {
      part.remove_prefix(vectors.empty() ? written_size : 0);
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): pwritev only reads.
      vectors.push_back({.iov_base = const_cast<char*>(part.data()), .iov_len = part.size()});
    }
    const ssize_t size =
        ::pwritev(number_, vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(offset));
    if (size < 0 && errno != EINTR) {
      throw_file_error("write", path_);
    }
    offset += std::max<ssize_t>(size, 0);
    written_size += std::max<ssize_t>(size, 0);
    for (; !parts.empty() && written_size >= parts.front().size(); parts = parts.subspan(1)) {
      written_size -= parts.front().size();
    }
  }
}

std::uint64_t FileDescriptor::read_size() const {
  struct stat status{};
  if (::fstat(number_, &status) != 0) {
    throw_file_error("read", path_);
  }
  return static_cast<std::uint64_t>(status.st_size);
}

void FileDescriptor::set_size(std::uint64_t size) const {
  if (::ftruncate(number_, static_cast<off_t>(size)) != 0) {
    throw_file_error("truncate", path_);
  }
}

void FileDescriptor::sync_data() const {
  if (::fdatasync(number_) != 0) {
    throw_file_error("write", path_);
  }
}

void FileDescriptor::drop_cached_pages() const {
  drop_nfs_pages(number_);
}

/// The lock test of NFS 3 reports only write locks, so each holder takes one on a random byte.
void FileDescriptor::acquire_shared_lock() const {
  close_in_forked_children(number_);
  const auto offset = static_cast<off_t>(generate_random_number() % INT32_MAX);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  ::fcntl(number_, F_OFD_SETLK, &lock);
}

bool FileDescriptor::is_locked_elsewhere() const {
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  if (::fcntl(number_, F_OFD_GETLK, &lock) == 0) {
    return lock.l_type == F_WRLCK;
  }
  if (errno != ENOLCK && errno != ENOSYS && errno != EOPNOTSUPP && errno != EINVAL) {
    throw_file_error("test the lock of", path_);
  }
  return false;
}

bool write_fully(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::write(descriptor, bytes.data(), bytes.size());
    if (size >= 0) {
      bytes.remove_prefix(static_cast<std::size_t>(size));
    } else if (errno == EAGAIN) {  // Another process can make an inherited pipe or terminal non-blocking.
      pollfd output{.fd = descriptor, .events = POLLOUT};
      ::poll(&output, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

std::string read_file(const std::filesystem::path& path, std::size_t max_size) {
  const FileDescriptor file(path, O_RDONLY);
  std::string contents;
  contents.reserve(std::min<std::size_t>(file.read_size(), max_size));
  std::array<char, 16384> buffer{};
  while (const ssize_t size = ::read(file.get_number(), buffer.data(), buffer.size())) {
    if (size < 0 && errno != EINTR) {
      throw_file_error("read", path);
    }
    contents.append(buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
    if (contents.size() > max_size) {
      throw_file_error(fmt::format("read more than {} bytes from", max_size), path, EFBIG);
    }
  }
  return contents;
}

bool is_missing_file_error(const std::system_error& error) {
  return error.code().value() == ENOENT || error.code().value() == ESTALE;
}

std::optional<std::string> read_file_if_present(const std::filesystem::path& path) {
  try {
    return retry_stale_operation([&] { return read_file(path); });
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOENT) {
      return std::nullopt;
    }
    throw;
  }
}

std::optional<std::string> read_shared_file(const std::filesystem::path& path) {
  retry_stale_operation([&] { revalidate_directory(path.parent_path()); });
  return read_file_if_present(path);
}

bool has_shared_file(const std::filesystem::path& path) {
  return retry_stale_operation([&] {
    revalidate_directory(path.parent_path());
    return std::filesystem::exists(path);
  });
}

std::uint64_t read_inode_number(const std::filesystem::path& path) {
  return retry_stale_operation([&]() -> std::uint64_t {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR) {
      throw_file_error("find", path);
    }
    return status.st_ino;
  });
}

std::vector<std::string> list_directory(const std::filesystem::path& directory) {
  return retry_stale_operation([&] {
    std::vector<std::string> names;
    std::error_code error;
    std::filesystem::directory_iterator entry(directory, error);
    if (error.value() == ENOENT || error.value() == ENOTDIR) {
      return names;
    }
    for (; entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) {
      throw_file_error("list", directory, error.value());
    }
    return names;
  });
}

std::vector<std::uint64_t> parse_numbered_names(const std::vector<std::string>& names,
                                                std::string_view prefix) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : names) {
    std::uint64_t number = 0;
    if (name.starts_with(prefix)) {
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
    }
    if (name == fmt::format("{}{}", prefix, number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

std::vector<std::uint64_t> list_numbered_entries(const std::filesystem::path& directory,
                                                 std::string_view prefix) {
  return parse_numbered_names(list_directory(directory), prefix);
}

void check_write_access(const std::filesystem::path& directory) {
  constexpr std::size_t block_size = 4096;
  const TemporaryFile target(directory / "write-test");
  replace_file(target.get_path(), std::string(block_size, '\n'));
}

bool create_directory_exclusively(const std::filesystem::path& path, mode_t mode) {
  if (::mkdir(path.c_str(), mode) == 0) {
    publish_directory_changes(path.parent_path());
    return true;
  }
  if (errno != EEXIST) {
    throw_file_error("create", path);
  }
  return false;
}

void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (::rename(source.c_str(), target.c_str()) != 0) {
    throw_file_error("rename", source);
  }
  publish_directory_changes(source.parent_path());
}

void link_unless_present(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (::link(source.c_str(), target.c_str()) != 0 && errno != EEXIST) {
    throw_file_error("link", source);
  }
}

void replace_file(const std::filesystem::path& path, std::string_view contents, WriteOptions options) {
  const TemporaryFile file(path);
  file.write_contents(contents, options);
  file.rename_to(path);
}

bool replace_with_link(const std::filesystem::path& path, const std::filesystem::path& source) {
  const TemporaryFile file(path);
  // The name is unique, so EEXIST comes from a retransmitted request of this call.
  if (::link(source.c_str(), file.get_path().c_str()) != 0 && errno != EEXIST) {
    if (errno == ENOENT) {
      return false;
    }
    throw_file_error("link", source);
  }
  file.rename_to(path);
  return true;
}

bool create_file_exclusively(const std::filesystem::path& path, std::string_view contents,
                             WriteOptions options) {
  const TemporaryFile file(path);
  file.write_contents(contents, options);
  return file.link_to(path);
}

bool TemporaryFile::link_to(const std::filesystem::path& target) const {
  const bool is_linked = ::link(path_.c_str(), target.c_str()) == 0;
  if (!is_linked && errno != EEXIST) {
    throw_file_error("create", target);
  }
  publish_directory_changes(target.parent_path());
  // On NFS, a retransmitted link() reports EEXIST although the first request succeeded.
  return is_linked || std::filesystem::hard_link_count(path_) == 2;
}

LivenessFile::LivenessFile(std::filesystem::path path) : path_(std::move(path)) {
  const TemporaryFile temporary_file(path_);  // So that the name never appears without the lock.
  file_.emplace(temporary_file.get_path(), O_RDWR | O_CREAT | O_EXCL).acquire_shared_lock();
  temporary_file.rename_to(path_);
}

LivenessFile::~LivenessFile() {
  ::unlink(path_.c_str());
}

bool LivenessFile::is_abandoned(const std::filesystem::path& path) {
  try {
    if (retry_stale_operation([&] { return FileDescriptor(path, O_RDWR).is_locked_elsewhere(); })) {
      return false;
    }
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) {
      throw;
    }
  }
  return has_shared_file(path);  // A live owner removes the name before it releases the lock.
}

TemporaryDirectory::TemporaryDirectory(const std::string& prefix) {
  std::string path = std::filesystem::temp_directory_path() / (prefix + "XXXXXX");
  if (::mkdtemp(path.data()) == nullptr) {
    throw_file_error("create", path);
  }
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  if (std::error_code ignored_error; !is_kept_) {
    std::filesystem::remove_all(path_, ignored_error);
  }
}

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor file(path, O_RDONLY);
  if (::fsync(file.get_number()) != 0 && errno != EINVAL) {
    throw_file_error("sync", path);
  }
  publish_directory_changes(path);
}

}  // namespace lifeline::detail
