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
#include <system_error>
#include <utility>

#include "os/backoff.hpp"
#include "os/file_system.hpp"
#include "os/platform.hpp"
#include "os/system.hpp"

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
    get_platform().sleep_for(backoff.take_delay());
  }
}

int open_directory(const std::filesystem::path& directory) {
  return get_file_system().open_file(directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC, 0);
}

/// An NFS client caches the absence of a name until it revalidates the directory, which opening it forces.
void revalidate_directory(const std::filesystem::path& directory) {
  if (const int number = open_directory(directory); number >= 0) {
    get_file_system().close_file(number);
  } else if (errno != ENOENT && errno != ENOTDIR && errno != EACCES) {
    throw_file_error("open", directory);
  }
}

/// The first delay is the usual tick of Linux. The last attempt is after 2.3 s, for a server that stores
/// seconds.
void advance_change_time(int descriptor) {
  constexpr unsigned max_attempt_count = 14;
  FileSystem& file_system = get_file_system();
  const auto change_time = file_system.read_server_change_time(descriptor);
  Backoff backoff(std::chrono::milliseconds(4), std::chrono::seconds(1));
  for (unsigned attempt_count = 0; change_time && attempt_count < max_attempt_count; ++attempt_count) {
    get_platform().sleep_for(backoff.take_delay());
    if (file_system.touch_file(descriptor) != 0 ||
        file_system.read_server_change_time(descriptor) != change_time) {
      return;
    }
  }
}

/// Returns once each machine that opens or changes `directory` later sees its current names. An NFS 3 client
/// keeps its cached names while the directory's ctime is unchanged, so it would miss the second of two
/// changes in one tick of the server's clock. Does nothing if this user cannot change `directory`.
void publish_directory_changes(const std::filesystem::path& directory) {
  FileSystem& file_system = get_file_system();
  if (!file_system.is_on_nfs(directory)) {
    return;
  }
  if (const int number = open_directory(directory / "."); number >= 0) {
    advance_change_time(number);
    // This machine's listing, which its own change of the ctime leaves valid.
    file_system.drop_cached_pages(number);
    file_system.close_file(number);
  }
}

}  // namespace

TemporaryFile::TemporaryFile(const std::filesystem::path& target, std::string_view prefix)
    : path_(target.parent_path() /
            fmt::format("{}{}.{:016x}", prefix, target.filename().string(), generate_random_number())) {}

TemporaryFile::~TemporaryFile() {
  get_file_system().remove_file(path_);
}

void TemporaryFile::write_contents(std::string_view contents, WriteOptions options) const {
  const FileDescriptor file(path_, O_WRONLY | O_CREAT | O_EXCL, options.mode);
  // NFS reports a full disk or quota only when it flushes, which it does on each close().
  if (!write_fully(file.get_number(), contents) ||
      get_file_system().flush_file(file.get_number(),
                                   options.is_durable ? FlushMode::all : FlushMode::close_to_open) != 0) {
    throw_file_error("write", path_);
  }
}

void TemporaryFile::rename_to(const std::filesystem::path& target) const {
  // On NFS, a retransmitted rename() reports ENOENT although the first request succeeded.
  if (get_file_system().rename_file(path_, target) != 0 &&
      (errno != ENOENT || get_file_system().check_access(target, F_OK) != 0)) {
    throw_file_error("replace", target);
  }
  publish_directory_changes(target.parent_path());
}

FileDescriptor::FileDescriptor(const std::filesystem::path& path, int flags, mode_t mode)
    : path_(path), number_(get_file_system().open_file(path, flags | O_CLOEXEC, mode)) {
  if (number_ < 0) {
    throw_file_error("open", path);
  }
}

FileDescriptor::~FileDescriptor() {
  get_file_system().close_file(number_);
}

void FileDescriptor::read_range(std::uint64_t offset, std::string& buffer) const {
  for (std::size_t index = 0; index < buffer.size();) {
    const ssize_t size =
        get_file_system().read_bytes(number_, std::span(buffer).subspan(index), offset + index);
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
    const ssize_t size = get_file_system().write_parts(number_, vectors, offset);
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

struct stat FileDescriptor::read_status() const {
  struct stat status{};
  if (get_file_system().read_descriptor_status(number_, status) != 0) {
    throw_file_error("read", path_);
  }
  return status;
}

void FileDescriptor::set_size(std::uint64_t size) const {
  if (get_file_system().set_size(number_, size) != 0) {
    throw_file_error("truncate", path_);
  }
}

void FileDescriptor::sync_data() const {
  if (get_file_system().flush_file(number_, FlushMode::data) != 0) {
    throw_file_error("write", path_);
  }
}

void FileDescriptor::drop_cached_pages() const {
  get_file_system().drop_cached_pages(number_);
}

/// The lock test of NFS 3 reports only write locks, so each holder takes one on a random byte.
void FileDescriptor::acquire_shared_lock() const {
  const auto offset = static_cast<off_t>(generate_random_number() % INT32_MAX);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  get_file_system().control_lock(number_, F_OFD_SETLK, lock);
}

bool FileDescriptor::is_locked_elsewhere() const {
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  if (get_file_system().control_lock(number_, F_OFD_GETLK, lock) == 0) {
    return lock.l_type == F_WRLCK;
  }
  if (errno != ENOLCK && errno != ENOSYS && errno != EOPNOTSUPP && errno != EINVAL) {
    throw_file_error("test the lock of", path_);
  }
  return false;
}

bool write_fully(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = get_file_system().write_bytes(descriptor, bytes);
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
  while (const ssize_t size = get_file_system().read_bytes(file.get_number(), buffer, std::nullopt)) {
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
    return read_file_status(path).has_value();
  });
}

std::optional<struct stat> read_file_status(const std::filesystem::path& path) {
  struct stat status{};
  if (get_file_system().read_path_status(path, status) == 0) {
    return status;
  }
  if (errno != ENOENT && errno != ENOTDIR) {
    throw_file_error("find", path);
  }
  return std::nullopt;
}

struct stat read_required_status(const std::filesystem::path& path) {
  struct stat status{};
  if (get_file_system().read_path_status(path, status) != 0) {
    throw_file_error("read the status of", path);
  }
  return status;
}

std::optional<struct stat> try_read_status(const std::filesystem::path& path) {
  struct stat status{};
  return get_file_system().read_path_status(path, status) == 0 ? std::optional(status) : std::nullopt;
}

bool are_same_file(const std::filesystem::path& first_path, const std::filesystem::path& second_path) {
  const std::optional<struct stat> first = try_read_status(first_path);
  const std::optional<struct stat> second = try_read_status(second_path);
  return first && second && first->st_dev == second->st_dev && first->st_ino == second->st_ino;
}

std::uint64_t read_inode_number(const std::filesystem::path& path) {
  const std::optional<struct stat> status = retry_stale_operation([&] { return read_file_status(path); });
  return status ? status->st_ino : 0;
}

std::vector<std::string> list_directory(const std::filesystem::path& directory) {
  return retry_stale_operation([&] {
    std::vector<std::string> names;
    if (get_file_system().list_names(directory, names) != 0 &&
        (!names.empty() || (errno != ENOENT && errno != ENOTDIR))) {
      throw_file_error("list", directory);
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
  if (get_file_system().create_directory(path, mode) == 0) {
    publish_directory_changes(path.parent_path());
    return true;
  }
  if (errno != EEXIST) {
    throw_file_error("create", path);
  }
  return false;
}

void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (get_file_system().rename_file(source, target) != 0) {
    throw_file_error("rename", source);
  }
  publish_directory_changes(source.parent_path());
}

// NOLINTNEXTLINE(misc-no-recursion)
void remove_files(const std::filesystem::path& path) {
  // Another process may add a name meanwhile.
  constexpr unsigned max_attempt_count = 4;
  for (unsigned attempt_count = 1;
       get_file_system().remove_file(path) != 0 && errno != ENOENT && errno != ENOTDIR; ++attempt_count) {
    if ((errno != ENOTEMPTY && errno != EEXIST) || attempt_count == max_attempt_count) {
      throw_file_error("remove", path);
    }
    for (const std::string& name : list_directory(path)) {
      remove_files(path / name);
    }
  }
}

void discard_files(const std::filesystem::path& path) {
  try {
    remove_files(path);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

void link_unless_present(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (get_file_system().link_file(source, target) != 0 && errno != EEXIST) {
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
  if (get_file_system().link_file(source, file.get_path()) != 0 && errno != EEXIST) {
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
  const bool is_linked = get_file_system().link_file(path_, target) == 0;
  if (!is_linked && errno != EEXIST) {
    throw_file_error("create", target);
  }
  publish_directory_changes(target.parent_path());
  // On NFS, a retransmitted link() reports EEXIST although the first request succeeded.
  return is_linked || read_required_status(path_).st_nlink == 2;
}

LivenessFile::LivenessFile(std::filesystem::path path) : path_(std::move(path)) {
  const TemporaryFile temporary_file(path_);  // So that the name never appears without the lock.
  file_.emplace(temporary_file.get_path(), O_RDWR | O_CREAT | O_EXCL).acquire_shared_lock();
  temporary_file.rename_to(path_);
}

LivenessFile::~LivenessFile() {
  get_file_system().remove_file(path_);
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
  if (get_file_system().flush_file(file.get_number(), FlushMode::all) != 0 && errno != EINVAL) {
    throw_file_error("sync", path);
  }
  publish_directory_changes(path);
}

}  // namespace lifeline::detail
