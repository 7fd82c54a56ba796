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
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>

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

/// What `make_search` has read, other than the problem.
struct ExternalInputs {
  std::set<std::string> paths;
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

/// Returns 0 for a file that describes the machine, as those in /sys and those of size 0 in /proc do.
std::uint64_t hash_file(const std::string& path) {
  const int descriptor = TEMP_FAILURE_RETRY(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  struct statfs file_system{};
  const bool is_data = ::fstat(descriptor, &status) == 0 && status.st_size > 0 &&
                       ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type != SYSFS_MAGIC;
  const std::uint64_t hash = is_data ? hash_file_contents(descriptor) : 0;
  ::close(descriptor);
  return hash;
}

/// The variables change only the bits that are always compared. Those are not 0, so that a node without any
/// variable takes part in the agreement.
std::uint64_t add_external_inputs(std::uint64_t hash, const ExternalInputs& inputs) {
  std::uint64_t files_hash = 0;
  for (const std::string& path : inputs.paths) {
    files_hash += hash_file(path);
  }
  const std::uint64_t data_hash = hash_pair(hash, hash_bytes(encode(inputs.variables)));
  return (data_hash & ~file_fingerprint_mask) | (files_hash & file_fingerprint_mask);
}

}  // namespace

void record_opened_file(const char* path, int descriptor) noexcept {
  if (struct stat status{}; is_recording && ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
    external_inputs.paths.insert(path);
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
  external_inputs = {};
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
  return has_opaque_value_ ? add_external_inputs(data_hash, external_inputs)
                           : data_hash & ~file_fingerprint_mask;
}

}  // namespace lifeline::detail
