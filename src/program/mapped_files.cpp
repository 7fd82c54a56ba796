#include "program/mapped_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cerrno>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <system_error>
#include <thread>

#include "lifeline/arguments.hpp"
#include "lifeline/detail/parallel_loop.hpp"
#include "lifeline/input_file.hpp"
#include "os/background_thread.hpp"
#include "os/files.hpp"
#include "os/system.hpp"
#include "program/writer_detector.hpp"

namespace lifeline::detail {
namespace {

/// Both sizes are part of the definition of the fingerprint. One thread reads a segment, block by block.
constexpr std::size_t block_size = std::size_t{256} << 10U;
constexpr std::size_t segment_size = std::size_t{16} << 20U;

constexpr Duration watch_interval = std::chrono::milliseconds(500);
/// The watcher waits this many times the duration of a pass over the contents before the next pass.
constexpr int rehash_interval_factor = 100;

enum class Comparison : std::uint8_t { cached_status, status, contents };

[[noreturn]] void throw_last_error() {
  throw std::system_error(errno, std::generic_category());
}

class OpenFile {
 public:
  /// O_NONBLOCK keeps the opening of a named pipe from waiting for its writer.
  OpenFile(const std::string& argument, const std::filesystem::path& path)
      : descriptor_(path, O_RDONLY | O_NONBLOCK), status_(read_status(Comparison::status)) {
    if (!S_ISREG(status_.stx_mode)) {
      throw InputError("expected a regular file, which each node maps");
    }
    // A write through a mapping sets the modification time only if its page is clean. A file system that
    // cannot flush has no dirty pages.
    ::fdatasync(descriptor_.get_number());
    if (is_in_memory()) {
      writer_detector_.emplace(descriptor_.get_number());
    }
    const auto size = static_cast<std::size_t>(status_.stx_size);
    file_.info = {.argument = argument,
                  .path = std::filesystem::absolute(path).string(),
                  .size = size,
                  .fingerprint = read_fingerprint(size)};
    if (has_other_status(Comparison::status)) {
      throw InputError("the file changed while it was read");
    }
    if (size > 0) {
      const void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor_.get_number(), 0);
      if (address == MAP_FAILED) {
        throw_last_error();
      }
      file_.contents = {static_cast<const char*>(address), size};
    }
  }

  [[nodiscard]] const MappedFile& get_file() const { return file_; }
  void set_id(std::string file_id) { file_.id = std::move(file_id); }

  /// A file that was renamed, replaced or deleted keeps its contents in the mapping, and has not changed.
  [[nodiscard]] bool has_changed(Comparison comparison) const {
    if (has_other_status(comparison)) {
      return true;
    }
    return writer_detector_ &&
           (!protect_contents() || (comparison == Comparison::contents && has_other_contents()));
  }

 private:
  [[nodiscard]] struct statx read_status(Comparison comparison) const {
    const int flags = AT_EMPTY_PATH | (comparison == Comparison::cached_status ? AT_STATX_DONT_SYNC : 0);
    struct statx status{};
    if (::statx(descriptor_.get_number(), "", flags, STATX_TYPE | STATX_SIZE | STATX_MTIME, &status) != 0) {
      throw_last_error();
    }
    return status;
  }

  [[nodiscard]] bool has_other_status(Comparison comparison) const {
    const struct statx status = read_status(comparison);
    return status.stx_size != status_.stx_size || status.stx_mtime.tv_sec != status_.stx_mtime.tv_sec ||
           status.stx_mtime.tv_nsec != status_.stx_mtime.tv_nsec;
  }

  [[nodiscard]] bool has_other_contents() const {
    return read_fingerprint(file_.info.size) != file_.info.fingerprint;
  }

  /// Such a file system sets no modification time for a write through a mapping.
  [[nodiscard]] bool is_in_memory() const {
    struct statfs status{};
    if (::fstatfs(descriptor_.get_number(), &status) != 0) {
      throw_last_error();
    }
    return status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC || status.f_type == HUGETLBFS_MAGIC;
  }

  /// Tasks share the pages of a file in memory only while it has no writer. Returns false if they may have
  /// read a change.
  [[nodiscard]] bool protect_contents() const {
    const std::scoped_lock lock(copy_mutex_);
    if (!is_copy_exact_ && !file_.contents.empty() && writer_detector_.value().may_have_had_writer()) {
      is_copy_exact_ = false;
      if (!has_other_contents()) {
        replace_mapping_by_copy();
        is_copy_exact_ = !has_other_contents();  // Tasks have read the shared pages until the replacement.
      }
    }
    return is_copy_exact_.value_or(true);
  }

  /// The copy takes the address of the mapping atomically, so tasks may read meanwhile.
  void replace_mapping_by_copy() const {
    const std::size_t size = file_.contents.size();
    void* const copy = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (copy != MAP_FAILED) {
      read_block(0, {static_cast<char*>(copy), size});
    }
    if (copy == MAP_FAILED || ::mprotect(copy, size, PROT_READ) != 0 ||
        ::mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, file_.contents.data()) == MAP_FAILED) {
      throw std::bad_alloc();
    }
  }

  /// Reading through the mapping would add the whole file to the resident size of the process, and would turn
  /// an I/O error into SIGBUS.
  [[nodiscard]] std::string read_fingerprint(std::size_t size) const {
    std::vector<std::string> segment_fingerprints((size + segment_size - 1) / segment_size);
    run_parallel_loop(segment_fingerprints.size(), [&](std::size_t index) {
      const std::size_t end = std::min(size, (index + 1) * segment_size);
      std::string block;
      std::string block_fingerprints;
      for (std::size_t offset = index * segment_size; offset < end; offset += block.size()) {
        block.resize(std::min(block_size, end - offset));
        read_block(offset, block);
        block_fingerprints += compute_fingerprint(block);
      }
      segment_fingerprints[index] = compute_fingerprint(block_fingerprints);
    });
    return compute_fingerprint(encode(segment_fingerprints));
  }

  void read_block(std::size_t offset, std::span<char> block) const {
    for (std::size_t read_size = 0; read_size < block.size();) {
      const ssize_t count = ::pread(descriptor_.get_number(), block.data() + read_size,
                                    block.size() - read_size, static_cast<off_t>(offset + read_size));
      if (count == 0) {
        throw InputError("the file is shorter than its stated size");
      }
      if (count < 0 && errno != EINTR) {
        throw_last_error();
      }
      read_size += static_cast<std::size_t>(std::max<ssize_t>(count, 0));
    }
  }

  FileDescriptor descriptor_;
  struct statx status_;
  MappedFile file_;
  std::optional<WriterDetector> writer_detector_;  ///< Only for a file in memory.
  mutable std::mutex copy_mutex_;
  mutable std::optional<bool> is_copy_exact_;  ///< Empty while the file has had no writer.
};

class FileRegistry {
 public:
  /// The instance is never destroyed, since detached threads read the files.
  static FileRegistry& get_instance() {
    static auto* const registry = new FileRegistry();
    return *registry;
  }

  const MappedFile& add_file(std::unique_ptr<const OpenFile> file) {
    const std::scoped_lock lock(mutex_);
    return files_.emplace_back(std::move(file))->get_file();
  }

  std::vector<const OpenFile*> list_files() {
    const std::scoped_lock lock(mutex_);
    std::vector<const OpenFile*> files(files_.size());
    std::ranges::transform(files_, files.begin(), [](const auto& file) { return file.get(); });
    return files;
  }

  void close_files() {
    const std::scoped_lock lock(mutex_);
    files_.clear();
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<const OpenFile>> files_;
};

const MappedFile* find_file(const auto& is_match) {
  for (const OpenFile* file : FileRegistry::get_instance().list_files()) {
    if (is_match(file->get_file())) {
      return &file->get_file();
    }
  }
  return nullptr;
}

const MappedFile* find_file(std::string MappedFileInfo::* field, std::string_view value) {
  return find_file([&](const MappedFile& file) { return file.info.*field == value; });
}

std::string make_file_id(const MappedFileInfo& info) {
  const MappedFile* const equal_file = find_file(&MappedFileInfo::fingerprint, info.fingerprint);
  const bool is_first = equal_file == nullptr || equal_file->info.argument == info.argument;
  return is_first ? info.fingerprint : info.fingerprint + '/' + info.argument;
}

std::optional<std::string> describe_changed_file(Comparison comparison) {
  for (const OpenFile* file : FileRegistry::get_instance().list_files()) {
    const std::string& path = file->get_file().info.path;
    bool has_changed = false;
    try {
      has_changed = file->has_changed(comparison);
    } catch (const std::bad_alloc&) {
      return fmt::format(
          "{}{} may be open for writing, and this node has no memory for a copy of its {} bytes",
          changed_file_prefix, path, file->get_file().info.size);
    } catch (const InputError&) {  // The file has become shorter.
      has_changed = true;
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): an outage of the disk is no change.
    }
    if (has_changed) {
      return fmt::format("{}{} was written to while the job had it mapped", changed_file_prefix, path);
    }
  }
  return std::nullopt;
}

void throw_if_changed(Comparison comparison) {
  if (const std::optional<std::string> cause = describe_changed_file(comparison)) {
    throw std::runtime_error(*cause);
  }
}

/// All requests that arrive during one check share the next.
class BackgroundChecker {
 public:
  std::shared_future<void> start_check() {
    const std::scoped_lock lock(mutex_);
    if (!next_check_.valid()) {
      const auto check = std::make_shared<std::packaged_task<void()>>([this] {
        if (const std::scoped_lock start_lock(mutex_); next_check_.valid()) {
          next_check_ = {};
        }
        check_mapped_files();
      });
      next_check_ = check->get_future();
      thread_.post_operation([check] { (*check)(); });
    }
    return next_check_;
  }

 private:
  std::mutex mutex_;
  std::shared_future<void> next_check_;  ///< Valid until it starts.
  BackgroundThread thread_;
};

/// Never destroyed, because it may wait for a file server until the process exits.
std::jthread& get_watcher_thread() {
  static auto* const thread = new std::jthread();
  return *thread;
}

/// Returns the cause once a mapped file was written to, or nothing after a stop request.
std::optional<std::string> wait_for_changed_file(const std::stop_token& stop_token) {
  std::optional<std::string> cause;
  std::promise<void> stop_request;
  const std::future<void> stop = stop_request.get_future();
  const std::stop_callback callback(stop_token, [&] { stop_request.set_value(); });
  for (Time rehash_time{}; !cause && stop.wait_for(watch_interval) == std::future_status::timeout;) {
    const Time start_time = get_monotonic_time();
    const bool is_rehash_due = start_time >= rehash_time;
    cause = describe_changed_file(is_rehash_due ? Comparison::contents : Comparison::status);
    if (is_rehash_due) {
      rehash_time = start_time + rehash_interval_factor * (get_monotonic_time() - start_time);
    }
  }
  return cause;
}

}  // namespace

const MappedFile& map_input_file(const std::string& argument, const std::string& path) {
  try {
    auto file = std::make_unique<OpenFile>(argument, path);
    file->set_id(make_file_id(file->get_file().info));
    return FileRegistry::get_instance().add_file(std::move(file));
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: cannot map the file: {}", path, error.code().message()));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
}

const MappedFile* find_mapped_file(std::string_view file_id) {
  return find_file([&](const MappedFile& file) { return file.id == file_id; });
}

std::string replace_file_ids_by_fingerprints(std::string encoded_problem) {
  for (const OpenFile* file : FileRegistry::get_instance().list_files()) {
    boost::replace_all(encoded_problem, encode(file->get_file().id),
                       encode(file->get_file().info.fingerprint));
  }
  return encoded_problem;
}

std::vector<MappedFileInfo> list_mapped_files() {
  std::vector<MappedFileInfo> files;
  for (const OpenFile* file : FileRegistry::get_instance().list_files()) {
    files.push_back(file->get_file().info);
  }
  return files;
}

bool are_job_files_mapped(const std::vector<MappedFileInfo>& files) {
  return std::ranges::all_of(files, [](const MappedFileInfo& file) {
    return find_file(&MappedFileInfo::fingerprint, file.fingerprint) != nullptr;
  });
}

void map_job_files(const std::vector<MappedFileInfo>& files) {
  for (const MappedFileInfo& expected : files) {
    const MappedFile* file = find_file(&MappedFileInfo::argument, expected.argument);
    try {
      file = file != nullptr ? file : &map_input_file(expected.argument, expected.path);
    } catch (const InputError& error) {
      throw std::runtime_error(fmt::format(
          "refused: this node lacks the job's input file '{}': {}; copy it there, or give the problem's "
          "arguments with this node's path",
          expected.argument, error.what()));
    }
    check_same_contents(expected, file->info);
  }
}

void check_mapped_files() {
  throw_if_changed(Comparison::status);
}

void check_cached_file_status() {
  throw_if_changed(Comparison::cached_status);
}

std::shared_future<void> start_checking_mapped_files() {
  if (FileRegistry::get_instance().list_files().empty()) {
    return {};
  }
  // Never destroyed, because it may wait for a file server until the process exits.
  static auto* const checker = new BackgroundChecker();
  return checker->start_check();
}

void verify_mapped_files() {
  throw_if_changed(Comparison::contents);
}

void watch_mapped_files(std::function<void(std::string cause)> on_change) {
  if (FileRegistry::get_instance().list_files().empty() || get_watcher_thread().joinable()) {
    return;
  }
  get_watcher_thread() =
      std::jthread([report_change = std::move(on_change)](const std::stop_token& stop_token) {
        if (const std::optional<std::string> cause = wait_for_changed_file(stop_token)) {
          report_change(*cause);
        }
      });
}

void close_mapped_files() {
  get_watcher_thread() = {};
  if (const std::shared_future<void> last_check = start_checking_mapped_files(); last_check.valid()) {
    last_check.wait();
  }
  FileRegistry::get_instance().close_files();
}

}  // namespace lifeline::detail
