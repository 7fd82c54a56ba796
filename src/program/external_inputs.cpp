#include "program/external_inputs.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <ctime>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// The variables with these prefixes describe the machine or the allocation.
constexpr std::array<std::string_view, 8> machine_variable_prefixes{"SLURM_", "PBS_",     "LSB_", "OMP_",
                                                                    "CUDA_",  "HOSTNAME", "LANG", "LC_"};

/// A file is hashed when it is opened, since `make_search` may then overwrite it. The first large ones are
/// held instead, because most searches need no hash.
constexpr off_t min_held_file_size = off_t{64} << 20U;
constexpr std::size_t max_held_file_count = 16;

/// A file can change again within the resolution of its timestamps, so a more recent one identifies no
/// version.
constexpr std::time_t min_version_age_seconds = 3;

/// Views contain the names.
constexpr std::size_t max_file_name_count = 128;

constexpr std::uint64_t empty_file_hash = 1;

/// Stays open until the end of `make_search`, which may remove it.
struct HeldFile {
  std::string path;
  int descriptor = -1;
};

/// A file as it was opened with the mode `a+`.
struct AppendedFile {
  int descriptor = -1;  ///< That of the program, which may close it.
  off_t size = 0;
};

/// What `make_search` has read, other than the problem.
struct ExternalInputs {
  /// The path, device, inode, size and time of the last change.
  std::set<std::tuple<std::string, dev_t, ino_t, off_t, std::time_t, std::int64_t>> opened_versions;
  std::vector<HeldFile> held_files;
  std::map<std::string, std::set<std::uint64_t>> hashes_by_path;
  /// Those that the calling thread has read. What the others read may depend on their timing.
  std::set<std::string> caller_paths;
  std::map<std::string, int> errors_by_path;
  std::set<std::string> unwritable_paths;
  std::map<std::string, AppendedFile> appended_files;
  std::set<std::pair<dev_t, ino_t>> written_files;
  std::map<std::string, std::string> variables;
};

}  // namespace

/// Each thread that constructs searches has one. It is never destroyed, since other threads may outlive that
/// one.
struct InputRecording {
  std::thread::id caller = std::this_thread::get_id();
  std::atomic<bool> is_started = false;
  std::recursive_mutex mutex;  ///< An allocator may call getenv().
  ExternalInputs inputs;
};

namespace {

/// A plain pointer, because getenv() also runs while no object can be constructed.
thread_local InputRecording* thread_recording = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

InputRecording* create_recording() {
  static std::mutex mutex;
  static auto* const recordings = new std::list<InputRecording>;
  const std::scoped_lock lock(mutex);
  if (recordings->empty()) {
    // A child process may inherit the locked mutex of a recording.
    ::pthread_atfork(nullptr, nullptr, [] { thread_recording = nullptr; });
  }
  return &recordings->emplace_back();
}

std::uint64_t hash_file_contents(int descriptor) {
  std::uint64_t hash = empty_file_hash;
  Bytes block(std::size_t{256} << 10U, '\0');
  off_t offset = 0;
  for (ssize_t size = 0;
       (size = TEMP_FAILURE_RETRY(::pread(descriptor, block.data(), block.size(), offset))) > 0;
       offset += size) {
    hash = hash_pair(hash, hash_bytes({block.data(), static_cast<std::size_t>(size)}));
  }
  return hash;
}

std::optional<std::uint64_t> hash_file(const std::string& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return std::nullopt;
  }
  const std::uint64_t hash = hash_file_contents(descriptor);
  ::close(descriptor);
  return hash;
}

/// Unlike `descriptor` itself, this may be used after another thread has reused the number.
std::string get_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

bool has_file(const std::string& path) {
  return ::access(path.c_str(), F_OK) == 0;
}

/// Omits what differs between the temporary files of equal nodes: the directory and digits.
std::string get_comparable_name(const std::string& path) {
  std::string name = path.substr(path.rfind('/') + 1, NAME_MAX);
  std::erase_if(name, [](char character) { return character >= '0' && character <= '9'; });
  return name;
}

void add_file_version(ExternalInputs& inputs, const std::string& path, int descriptor) {
  inputs.hashes_by_path[path].insert(hash_file_contents(descriptor));
}

/// Returns the hash of the final contents of `path`, if `make_search` has replaced a version that it had
/// read.
std::optional<std::uint64_t> find_output_hash(const ExternalInputs& inputs, const std::string& path) {
  const std::set<std::uint64_t>& read_hashes = inputs.hashes_by_path.at(path);
  struct stat status{};
  // A second version shows a write too, such as that of a child process.
  if (::stat(path.c_str(), &status) != 0 ||
      (read_hashes.size() == 1 && !inputs.written_files.contains({status.st_dev, status.st_ino}))) {
    return std::nullopt;
  }
  const std::optional<std::uint64_t> hash = hash_file(path);
  return hash && read_hashes != std::set{*hash} ? hash : std::nullopt;
}

/// The mode `a+` also serves logs, so such a file is an input only if it was closed without growing.
void add_appended_inputs(ExternalInputs& inputs) {
  for (const auto& [path, file] : inputs.appended_files) {
    struct stat status{};
    struct stat open_status{};
    if (::stat(path.c_str(), &status) != 0 || status.st_size != file.size ||
        (::stat(get_descriptor_path(file.descriptor).c_str(), &open_status) == 0 &&
         open_status.st_ino == status.st_ino)) {
      continue;
    }
    if (const std::optional<std::uint64_t> hash = hash_file(path)) {
      inputs.hashes_by_path[path].insert(*hash);
      inputs.caller_paths.insert(path);
    }
  }
}

/// Omits the name of a cache: a missing file that exists by now, or that `make_search` has failed to create.
/// It may have been looked up in several directories.
std::set<std::string> list_missing_names(const ExternalInputs& inputs) {
  std::set<std::string> names;
  std::set<std::string> cache_names;
  for (const auto& [path, error] : inputs.errors_by_path) {
    if (inputs.unwritable_paths.contains(path) || (error == ENOENT && has_file(path))) {
      cache_names.insert(get_comparable_name(path));
    } else if (!inputs.hashes_by_path.contains(path)) {
      names.insert(get_comparable_name(path));
    }
  }
  std::erase_if(names, [&](const std::string& name) { return cache_names.contains(name); });
  return names;
}

/// Omits an empty file that `make_search` has filled. That is a cache or a log, which has supplied no data.
std::map<std::string, SearchFile> group_files_by_name(const ExternalInputs& inputs) {
  std::map<std::string, SearchFile> files;
  std::set<std::pair<std::string, std::uint64_t>> versions;
  for (const auto& [path, hashes] : inputs.hashes_by_path) {
    const std::optional<std::uint64_t> output_hash = find_output_hash(inputs, path);
    if (output_hash && hashes == std::set{empty_file_hash}) {
      continue;
    }
    const std::string name = has_file(path) ? get_comparable_name(path) : "(removed)";
    const bool is_caller_path = inputs.caller_paths.contains(path);
    std::uint64_t contents_hash = 0;
    // Threads may share out the inputs differently on each node, but the caller's files are distinct.
    for (const std::uint64_t hash : hashes) {
      contents_hash += is_caller_path || versions.emplace(name, hash).second ? hash : 0;
    }
    SearchFile& file = files[name];
    file.read_count += is_caller_path ? 1 : 0;
    file.contents_hash += contents_hash;
    file.final_hash += output_hash.value_or(contents_hash);
  }
  for (const std::string& name : list_missing_names(inputs)) {
    files[name].is_missing = true;
  }
  return files;
}

/// The names beyond the limit form one entry, which is compared between nodes on which they are equal.
SearchFiles list_search_files(const ExternalInputs& inputs) {
  SearchFiles files;
  SearchFile other_files;
  std::uint64_t other_names_hash = 0;
  for (auto& [name, file] : group_files_by_name(inputs)) {
    if (files.size() < max_file_name_count) {
      file.name = name;
      files.push_back(std::move(file));
    } else {
      other_names_hash += hash_bytes(name);
      other_files.read_count += file.read_count;
      other_files.contents_hash += hash_pair(hash_bytes(name), file.contents_hash);
      other_files.final_hash += hash_pair(hash_bytes(name), file.final_hash);
      other_files.is_missing |= file.is_missing;
    }
  }
  if (other_names_hash != 0) {
    other_files.name = "(one of the further files " + std::to_string(other_names_hash) + ")";
    files.push_back(std::move(other_files));
  }
  return files;
}

void clear_inputs(InputRecording& recording) {
  const std::scoped_lock lock(recording.mutex);
  for (const HeldFile& file : recording.inputs.held_files) {
    ::close(file.descriptor);
  }
  recording.inputs = {};
}

}  // namespace

void start_input_recording() {
  if (thread_recording == nullptr) {
    thread_recording = create_recording();
  }
  clear_inputs(*thread_recording);
  thread_recording->is_started = true;
}

ExternalInputHashes hash_recorded_inputs() {
  thread_recording->is_started = false;  // The lookups below are not those of `make_search`.
  const std::scoped_lock lock(thread_recording->mutex);
  ExternalInputs& inputs = thread_recording->inputs;
  for (const HeldFile& file : inputs.held_files) {
    add_file_version(inputs, file.path, file.descriptor);
  }
  add_appended_inputs(inputs);
  return {.variables = hash_bytes(encode(inputs.variables)), .files = list_search_files(inputs)};
}

void stop_input_recording() {
  thread_recording->is_started = false;
  clear_inputs(*thread_recording);
}

InputRecording* find_input_recording() noexcept {
  return thread_recording != nullptr && thread_recording->is_started ? thread_recording : nullptr;
}

void inherit_input_recording(InputRecording* recording) noexcept {
  thread_recording = recording;
}

/// The files in /sys, and those of size 0 on a file system without blocks, such as /proc, describe the
/// machine.
void record_opened_file(const char* path, std::string_view mode, int descriptor) noexcept {
  InputRecording* const recording = find_input_recording();
  struct stat status{};
  struct statfs file_system{};
  if (recording == nullptr || ::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) ||
      ::fstatfs(descriptor, &file_system) != 0 || file_system.f_type == SYSFS_MAGIC ||
      (status.st_size == 0 && file_system.f_blocks == 0)) {
    return;
  }
  const std::scoped_lock lock(recording->mutex);
  ExternalInputs& inputs = recording->inputs;
  if (!mode.starts_with('r') || mode.find('+') != std::string_view::npos) {
    inputs.written_files.emplace(status.st_dev, status.st_ino);
  }
  if (mode.starts_with('a') && mode.find('+') != std::string_view::npos) {
    inputs.appended_files.try_emplace(path, AppendedFile{.size = status.st_size}).first->second.descriptor =
        descriptor;
  }
  if (!mode.starts_with('r')) {
    return;
  }
  if (std::this_thread::get_id() == recording->caller) {
    inputs.caller_paths.emplace(path);
  }
  const bool is_large = status.st_size >= min_held_file_size;
  if ((is_large || std::time(nullptr) - status.st_ctim.tv_sec >= min_version_age_seconds) &&
      !inputs.opened_versions
           .emplace(path, status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                    status.st_ctim.tv_nsec)
           .second) {
    return;
  }
  // A duplicate of `descriptor` would keep the caller's flock() after its fclose().
  const int held_descriptor = is_large && inputs.held_files.size() < max_held_file_count
                                  ? ::open(get_descriptor_path(descriptor).c_str(), O_RDONLY | O_CLOEXEC)
                                  : -1;
  if (held_descriptor >= 0) {
    inputs.held_files.push_back({.path = path, .descriptor = held_descriptor});
  } else {
    add_file_version(inputs, path, descriptor);
  }
}

void record_failed_lookup(const char* path, std::string_view mode) noexcept {
  const int error = errno;
  if (InputRecording* const recording = find_input_recording(); recording != nullptr && error != EFAULT) {
    const std::scoped_lock lock(recording->mutex);
    if (mode.starts_with('w')) {
      recording->inputs.unwritable_paths.emplace(path);
    } else {
      recording->inputs.errors_by_path.insert_or_assign(path, error);
    }
  }
  errno = error;
}

/// An absolute path may differ between machines, and the files that are read from it are compared.
void record_environment_variable(std::string_view name, std::string_view value) noexcept {
  InputRecording* const recording = find_input_recording();
  if (recording != nullptr && !value.starts_with('/') &&
      std::ranges::none_of(machine_variable_prefixes,
                           [&](std::string_view prefix) { return name.starts_with(prefix); })) {
    const std::scoped_lock lock(recording->mutex);
    recording->inputs.variables.emplace(name, value);
  }
}

}  // namespace lifeline::detail
