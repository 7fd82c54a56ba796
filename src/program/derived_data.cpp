#include "program/derived_data.hpp"

#include <alloca.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cfenv>
#include <functional>
#include <optional>
#include <utility>

#include "lifeline/detail/derived_data.hpp"
#include "os/math_fingerprint.hpp"
#include "os/signals.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_zeroed_stack_size = std::size_t{64} << 10U;
constexpr std::size_t max_zeroed_stack_size = std::size_t{1} << 20U;

// NOLINTBEGIN(*-avoid-non-const-global-variables): properties of the process.
std::atomic<bool> has_static_rounding = false;
std::atomic<SearchAgreement*> required_agreement = nullptr;
/// The sum of the hashes of the files that `make_search` has opened. Empty outside that call.
thread_local std::optional<std::uint64_t> opened_files_hash;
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

}  // namespace

/// The files in /sys, and those of size 0 in /proc, describe the machine.
void record_opened_file(int descriptor) noexcept {
  struct stat status{};
  struct statfs file_system{};
  if (opened_files_hash && ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) &&
      status.st_size > 0 && ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type != SYSFS_MAGIC) {
    *opened_files_hash += hash_file_contents(descriptor);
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
  opened_files_hash = 0;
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
  const bool is_complete =
      !has_opaque_value_ && (has_declaration_ || (has_thread_rounded() && !has_static_rounding));
  const std::uint64_t data_hash = hash_ + (is_complete ? 0 : compute_math_fingerprint());
  // Only a value that cannot be listed can hide what was read from a file.
  const std::uint64_t files_hash = std::exchange(opened_files_hash, std::nullopt).value_or(0);
  return (data_hash & ~file_fingerprint_mask) | (has_opaque_value_ ? files_hash & file_fingerprint_mask : 0);
}

}  // namespace lifeline::detail
