#include "lifeline/detail/derived_data.hpp"

#include <alloca.h>

#include <algorithm>
#include <atomic>
#include <cfenv>
#include <cstring>
#include <functional>
#include <utility>

#include "os/math_fingerprint.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t min_zeroed_stack_size = std::size_t{64} << 10U;
constexpr std::size_t max_zeroed_stack_size = std::size_t{1} << 20U;

// NOLINTBEGIN(*-avoid-non-const-global-variables): properties of the process.
std::atomic<bool> has_static_rounding = false;
// NOLINTEND(*-avoid-non-const-global-variables)

bool has_thread_rounded() {
  return std::fetestexcept(FE_INEXACT) != 0;
}

}  // namespace

void record_static_rounding() {
  has_static_rounding = has_thread_rounded();
}

[[gnu::noinline]] DerivedDataHasher::DerivedDataHasher(BytesView problem, std::size_t search_size)
    : problem_(problem) {
  // A search is moved through a few temporaries.
  const std::size_t size = std::min(min_zeroed_stack_size + (4 * search_size), max_zeroed_stack_size);
  ::explicit_bzero(::alloca(size), size);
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
  return data_hash == 0 && has_word_ ? 1 : data_hash;  // add_word() maps any sequence of ones to 0.
}

}  // namespace lifeline::detail
