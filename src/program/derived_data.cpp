#include "program/derived_data.hpp"

#include <alloca.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cfenv>
#include <ctime>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "lifeline/detail/derived_data.hpp"
#include "os/math_fingerprint.hpp"
#include "os/signals.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_zeroed_stack_size = std::size_t{64} << 10U;
constexpr std::size_t max_zeroed_stack_size = std::size_t{1} << 20U;

/// The variables with these prefixes describe the machine or the allocation.
constexpr std::array<std::string_view, 8> machine_variable_prefixes{"SLURM_", "PBS_",     "LSB_", "OMP_",
                                                                    "CUDA_",  "HOSTNAME", "LANG", "LC_"};

/// A file is hashed when it is opened, since `make_search` may then overwrite it. The first large ones are
/// held instead, because most searches need no hash.
constexpr off_t min_held_file_size = off_t{64} << 20U;
constexpr std::size_t max_held_file_count = 16;

/// Stays open until the end of `make_search`, which may remove it.
struct HeldFile {
  std::string path;
  int descriptor = -1;
};

/// What `make_search` has read, other than the problem.
struct ExternalInputs {
  /// The device, inode, size and time of the last change.
  std::set<std::tuple<dev_t, ino_t, off_t, std::time_t, std::int64_t>> opened_versions;
  std::vector<HeldFile> held_files;
  std::set<std::pair<std::string, std::uint64_t>> hashes_by_path;
  std::map<std::string, std::string> variables;
};

// NOLINTBEGIN(*-avoid-non-const-global-variables): properties of the process.
std::atomic<bool> has_static_rounding = false;
std::atomic<SearchAgreement*> required_agreement = nullptr;
/// True inside `make_search`. getenv() also runs while `external_inputs` cannot be constructed.
thread_local bool is_recording = false;
thread_local ExternalInputs external_inputs;
// NOLINTEND(*-avoid-non-const-global-variables)

bool has_thread_rounded() {
  return std::fetestexcept(FE_INEXACT) != 0;
}

std::uint64_t hash_file_contents(int descriptor) {
  std::uint64_t hash = 1;
  Bytes block(std::size_t{256} << 10U, '\0');
  off_t offset = 0;
  for (ssize_t size = 0;
       (size = TEMP_FAILURE_RETRY(::pread(descriptor, block.data(), block.size(), offset))) > 0;
       offset += size) {
    hash = hash_pair(hash, hash_bytes({block.data(), static_cast<std::size_t>(size)}));
  }
  return hash;
}

/// Omits what differs between the temporary files of equal nodes: the directory, digits, and the whole name
/// of a file that is gone.
std::string get_comparable_name(const std::string& path) {
  std::string name = ::access(path.c_str(), F_OK) == 0 ? path.substr(path.rfind('/') + 1) : "";
  std::erase_if(name, [](char character) { return character >= '0' && character <= '9'; });
  return name;
}

/// The variables change only the bits that are always compared. Those are not 0, so that a node without any
/// variable takes part in the agreement.
std::uint64_t add_external_inputs(std::uint64_t hash, ExternalInputs& inputs) {
  for (const HeldFile& file : inputs.held_files) {
    inputs.hashes_by_path.emplace(file.path, hash_file_contents(file.descriptor));
  }
  std::uint64_t names_hash = 0;
  std::uint64_t contents_hash = 0;
  for (const auto& [path, file_hash] : inputs.hashes_by_path) {
    const std::uint64_t name_hash = hash_bytes(get_comparable_name(path));
    names_hash += name_hash;
    contents_hash += hash_pair(name_hash, file_hash);
  }
  const std::uint64_t data_hash = hash_pair(hash, hash_bytes(encode(inputs.variables)));
  return (data_hash & ~file_fingerprint_mask) | (names_hash & file_names_mask) |
         (contents_hash & file_contents_mask);
}

void clear_external_inputs() {
  for (const HeldFile& file : external_inputs.held_files) {
    ::close(file.descriptor);
  }
  external_inputs = {};
}

}  // namespace

/// The files in /sys, and those of size 0 on a file system without blocks, such as /proc, describe the
/// machine.
void record_opened_file(const char* path, int descriptor) noexcept {
  struct stat status{};
  struct statfs file_system{};
  if (!is_recording || ::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) ||
      ::fstatfs(descriptor, &file_system) != 0 || file_system.f_type == SYSFS_MAGIC ||
      (status.st_size == 0 && file_system.f_blocks == 0)) {
    return;
  }
  auto& [opened_versions, held_files, hashes_by_path, variables] = external_inputs;
  if (!opened_versions
           .emplace(status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                    status.st_ctim.tv_nsec)
           .second) {
    return;
  }
  // A duplicate of `descriptor` would keep the caller's flock() after its fclose().
  const int held_descriptor =
      status.st_size >= min_held_file_size && held_files.size() < max_held_file_count
          ? ::open(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), O_RDONLY | O_CLOEXEC)
          : -1;
  if (held_descriptor >= 0) {
    held_files.push_back({.path = path, .descriptor = held_descriptor});
  } else {
    hashes_by_path.emplace(path, hash_file_contents(descriptor));
  }
}

/// An absolute path may differ between machines, and the files that are read from it are compared.
void record_environment_variable(std::string_view name, std::string_view value) noexcept {
  if (is_recording && !value.starts_with('/') &&
      std::ranges::none_of(machine_variable_prefixes,
                           [&](std::string_view prefix) { return name.starts_with(prefix); })) {
    external_inputs.variables.emplace(name, value);
  }
}

SearchAgreement& require_search_agreement() {
  // Never destroyed, because threads may wait for it until the process exits.
  static auto* const agreement =
      new SearchAgreement({.wake_network_thread = send_notification, .leave_job = request_leave});
  required_agreement = agreement;
  return *agreement;
}

void verify_search_fingerprint(std::uint64_t fingerprint) {
  if (SearchAgreement* const agreement = required_agreement; agreement != nullptr && fingerprint != 0) {
    agreement->wait_for_agreement(fingerprint);
  }
}

void record_static_rounding() {
  has_static_rounding = has_thread_rounded();
}

[[gnu::noinline]] DerivedDataHasher::DerivedDataHasher(BytesView problem, std::size_t search_size)
    : problem_(problem) {
  // A search is moved through a few temporaries.
  const std::size_t size = std::min(min_zeroed_stack_size + (4 * search_size), max_zeroed_stack_size);
  ::explicit_bzero(::alloca(size), size);
  clear_external_inputs();
  is_recording = true;
  std::feclearexcept(FE_INEXACT);
}

void DerivedDataHasher::add_bytes(BytesView bytes) {
  add_word(hash_bytes(bytes));
}

void DerivedDataHasher::add_pointer(const volatile void* pointer) {
  const std::less<const volatile void*> is_below;
  has_opaque_value_ |=
      pointer != nullptr && (is_below(pointer, problem_.begin()) || !is_below(pointer, problem_.end()));
}

// Every machine rounds the basic operations alike, so what cannot be listed is equal if the functions of the
// mathematical library are. They are exempt only if the listed data accounts for the program's use of them.
std::uint64_t DerivedDataHasher::finish_hash() const {
  is_recording = false;
  const bool is_complete =
      !has_opaque_value_ && (has_declaration_ || (has_thread_rounded() && !has_static_rounding));
  const std::uint64_t data_hash = hash_ + (is_complete ? 0 : compute_math_fingerprint());
  // Only a value that cannot be listed can hide an external input.
  const std::uint64_t fingerprint = has_opaque_value_ ? add_external_inputs(data_hash, external_inputs)
                                                      : data_hash & ~file_fingerprint_mask;
  clear_external_inputs();
  return fingerprint;
}

}  // namespace lifeline::detail
