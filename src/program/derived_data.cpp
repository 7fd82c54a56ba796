#include "program/derived_data.hpp"

#include <alloca.h>

#include <algorithm>
#include <atomic>
#include <cfenv>
#include <cstring>
#include <functional>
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
std::atomic<bool> is_agreement_required = false;
// NOLINTEND(*-avoid-non-const-global-variables)

bool has_thread_rounded() {
  return std::fetestexcept(FE_INEXACT) != 0;
}

SearchAgreement& get_search_agreement() {
  // Never destroyed, because threads may wait for it until the process exits.
  static auto* const agreement =
      new SearchAgreement({.wake_network_thread = send_notification, .leave_job = request_leave});
  return *agreement;
}

}  // namespace

SearchAgreement& require_search_agreement() {
  is_agreement_required = true;
  return get_search_agreement();
}

bool is_search_fingerprint_verified(std::uint64_t fingerprint) {
  return !is_agreement_required || fingerprint == 0 || get_search_agreement().is_agreed();
}

void verify_search_fingerprint(std::uint64_t fingerprint) {
  if (!is_search_fingerprint_verified(fingerprint)) {
    get_search_agreement().wait_for_agreement();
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
  // The first is not 0, so that a node without any variable takes part in the agreement.
  std::uint64_t hash = has_opaque_value_ ? hash_pair(data_hash, inputs.variables) : data_hash;
  if (hash == 0 && has_word_) {
    hash = 1;  // add_word() maps any sequence of ones to 0.
  }
  if (hash != 0) {
    get_search_agreement().set_own_fingerprint({.hash = hash, .files = std::move(inputs.files)});
  }
  return hash;
}

}  // namespace lifeline::detail
