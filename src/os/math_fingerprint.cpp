#include "os/math_fingerprint.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <set>
#include <string>

#include "os/program_fingerprint.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

// The functions that IEEE 754 does not require to be correctly rounded.
constexpr std::array unary_functions{"sin",    "cos",   "tan",   "asin",  "acos", "atan", "sinh",  "cosh",
                                     "tanh",   "asinh", "acosh", "atanh", "exp",  "exp2", "exp10", "expm1",
                                     "log",    "log2",  "log10", "log1p", "cbrt", "erf",  "erfc",  "lgamma",
                                     "tgamma", "j0",    "j1",    "y0",    "y1"};
constexpr std::array binary_functions{"pow", "atan2", "hypot"};

/// journal/derived-data.md has the rates at which variants of a function differ.
constexpr std::uint64_t sample_count = 65536;

/// Returns a number in (0, 1) or in (0, 32), which every machine computes exactly.
template <typename Real>
Real make_argument(std::uint64_t index) {
  const std::uint64_t bits = (index * 0x9E3779B97F4A7C15U) >> 11U;
  return static_cast<Real>(static_cast<double>(bits | 1U) * (index % 2 == 0 ? 0x1p-53 : 0x1p-48));
}

/// Also matches the vectorized and complex forms of a function, and `sincos`.
bool is_imported(const std::set<std::string>& imports, const char* name, const char* suffix) {
  const std::string pattern = fmt::format("?(_ZGV*_|__|c|sin){}?(cos){}?(_finite|_r)", name, suffix);
  return std::ranges::any_of(imports, [&](const std::string& symbol) {
    return symbol.find(name) != std::string::npos &&
           ::fnmatch(pattern.c_str(), symbol.c_str(), FNM_EXTMATCH) == 0;
  });
}

/// Looks the function up by name, since a reference to it would be an import of every program.
template <typename Real, typename... Others>
void hash_samples(std::uint64_t& hash, const std::set<std::string>& imports, const char* name,
                  const char* suffix) {
  if (!is_imported(imports, name, suffix)) {
    return;
  }
  const auto function = reinterpret_cast<Real (*)(Real, Others...)>(
      ::dlsym(RTLD_DEFAULT, (std::string(name) + suffix).c_str()));
  for (std::uint64_t index = 0; function != nullptr && index < sample_count; ++index) {
    const Real value = function(make_argument<Real>(index), make_argument<Others>(index + sample_count)...);
    // Two doubles hold the 64 bits of an x87 significand.
    const auto high_part = static_cast<double>(value);
    if (const auto low_part = static_cast<double>(value - high_part); !std::isnan(low_part)) {
      hash =
          hash_pair(hash + std::bit_cast<std::uint64_t>(low_part), std::bit_cast<std::uint64_t>(high_part));
    }
  }
}

template <typename Real>
void hash_functions(std::uint64_t& hash, const std::set<std::string>& imports, const char* suffix) {
  for (const char* name : unary_functions) {
    hash_samples<Real>(hash, imports, name, suffix);
  }
  for (const char* name : binary_functions) {
    hash_samples<Real, Real>(hash, imports, name, suffix);
  }
}

}  // namespace

std::uint64_t compute_math_fingerprint() {
  const std::set<std::string> imports = list_imported_symbols();
#ifdef __x86_64__
  // A static executable contains its library, which selects its functions by this feature.
  if (imports.empty()) {
    return __builtin_cpu_supports("fma") ? 1 : 2;
  }
#endif
  std::uint64_t hash = 0;
  hash_functions<float>(hash, imports, "f");
  hash_functions<double>(hash, imports, "");
  hash_functions<long double>(hash, imports, "l");
  // The variants of some functions differ too rarely for a sample. Those of `exp` show which ones are
  // selected.
  if (hash != 0) {
    hash_samples<double>(hash, {"exp"}, "exp", "");
  }
  return hash;
}

}  // namespace lifeline::detail
