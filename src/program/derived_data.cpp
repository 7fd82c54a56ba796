#include "program/derived_data.hpp"

#include <alloca.h>

#include <algorithm>
#include <atomic>
#include <cfenv>
#include <cstring>
#include <functional>
#include <mutex>
#include <utility>

#include "lifeline/detail/derived_data.hpp"
#include "os/math_fingerprint.hpp"
#include "os/signals.hpp"
#include "program/external_inputs.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_zeroed_stack_size = std::size_t{64} << 10U;
constexpr std::size_t max_zeroed_stack_size = std::size_t{1} << 20U;

// NOLINTBEGIN(*-avoid-non-const-global-variables): properties of the process.
std::atomic<bool> has_static_rounding = false;
std::atomic<SearchAgreement*> required_agreement = nullptr;
// NOLINTEND(*-avoid-non-const-global-variables)

bool has_thread_rounded() {
  return std::fetestexcept(FE_INEXACT) != 0;
}

/// The files of the search that this process has constructed last. Never destroyed, like the agreement.
struct RecordedFiles {
  std::mutex mutex;
  SearchFiles files;
};

RecordedFiles& get_recorded_files() {
  static auto* const files = new RecordedFiles;
  return *files;
}

}  // namespace

SearchAgreement& require_search_agreement() {
  // Never destroyed, because threads may wait for it until the process exits.
  static auto* const agreement =
      new SearchAgreement({.wake_network_thread = send_notification, .leave_job = request_leave});
  required_agreement = agreement;
  return *agreement;
}

void verify_search_fingerprint(std::uint64_t fingerprint) {
  if (SearchAgreement* const agreement = required_agreement; agreement != nullptr && fingerprint != 0) {
    std::unique_lock lock(get_recorded_files().mutex);
    const SearchFingerprint own_fingerprint{.hash = fingerprint, .files = get_recorded_files().files};
    lock.unlock();
    agreement->wait_for_agreement(own_fingerprint);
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
  start_input_recording();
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
  // Only a value that cannot be listed can hide an external input.
  ExternalInputHashes inputs = has_opaque_value_ ? hash_recorded_inputs() : ExternalInputHashes{};
  stop_input_recording();
  const std::scoped_lock lock(get_recorded_files().mutex);
  get_recorded_files().files = std::move(inputs.files);
  // The first is not 0, so that a node without any variable takes part in the agreement.
  return has_opaque_value_ ? hash_pair(data_hash, inputs.variables) : data_hash;
}

}  // namespace lifeline::detail
