#include "os/math_fingerprint.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <bit>
#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/stringize.hpp>
#include <set>
#include <string>

#include "os/program_fingerprint.hpp"
#include "wire/hash.hpp"

// The functions that IEEE 754 does not require to be correctly rounded.
#define LIFELINE_UNARY_FUNCTIONS \
  (sin)(cos)(                    \
      tan)(asin)(acos)(atan)(sinh)(cosh)(tanh)(asinh)(acosh)(atanh)(exp)(exp2)(exp10)(expm1)(log)(log2)(log10)(log1p)(cbrt)(erf)(erfc)(lgamma)(tgamma)(j0)(j1)(y0)(y1)
#define LIFELINE_BINARY_FUNCTIONS (pow)(atan2)(hypot)

// A weak reference neither links a function into a static executable nor counts as an import.
#define LIFELINE_DECLARE(Real, name, ...) \
  extern "C" [[gnu::weak]] Real BOOST_PP_CAT(weak_, name)(__VA_ARGS__) __asm__(BOOST_PP_STRINGIZE(name));
#define LIFELINE_DECLARE_UNARY(r, unused, name)         \
  LIFELINE_DECLARE(double, name, double)                \
  LIFELINE_DECLARE(float, BOOST_PP_CAT(name, f), float) \
  LIFELINE_DECLARE(long double, BOOST_PP_CAT(name, l), long double)
#define LIFELINE_DECLARE_BINARY(r, unused, name)               \
  LIFELINE_DECLARE(double, name, double, double)               \
  LIFELINE_DECLARE(float, BOOST_PP_CAT(name, f), float, float) \
  LIFELINE_DECLARE(long double, BOOST_PP_CAT(name, l), long double, long double)
BOOST_PP_SEQ_FOR_EACH(LIFELINE_DECLARE_UNARY, ~, LIFELINE_UNARY_FUNCTIONS)
BOOST_PP_SEQ_FOR_EACH(LIFELINE_DECLARE_BINARY, ~, LIFELINE_BINARY_FUNCTIONS)

namespace lifeline::detail {
namespace {

/// Variants with and without FMA differ for about one argument in 2,000.
constexpr std::uint64_t sample_count = 65536;

/// Returns a number in (0, 1) or in (0, 32), which every machine computes exactly.
template <typename Real>
Real make_argument(std::uint64_t index) {
  const std::uint64_t bits = (index * 0x9E3779B97F4A7C15U) >> 11U;
  return static_cast<Real>(static_cast<double>(bits | 1U) * (index % 2 == 0 ? 0x1p-53 : 0x1p-48));
}

/// The sum of two doubles holds the significand of any Real but a quadruple one.
template <typename Real, typename... Others>
std::uint64_t hash_samples(Real (*function)(Real, Others...)) {
  std::uint64_t hash = 0;
  for (std::uint64_t index = 0; index < sample_count; ++index) {
    const Real value = function(make_argument<Real>(index), make_argument<Others>(index + sample_count)...);
    const auto high_part = static_cast<double>(value);
    if (const auto low_part = static_cast<double>(value - high_part); low_part == low_part) {  // Not a NaN.
      hash =
          hash_pair(hash + std::bit_cast<std::uint64_t>(low_part), std::bit_cast<std::uint64_t>(high_part));
    }
  }
  return hash;
}

/// Also matches the vectorized and complex forms of a function, and `sincos`.
bool is_imported(const std::set<std::string>& imports, const char* name, const char* suffix) {
  const std::string pattern = fmt::format("?(_ZGV*_|__|c|sin){}?(cos){}?(_finite|_r)", name, suffix);
  return std::ranges::any_of(imports, [&](const std::string& symbol) {
    return symbol.find(name) != std::string::npos &&
           ::fnmatch(pattern.c_str(), symbol.c_str(), FNM_EXTMATCH) == 0;
  });
}

}  // namespace

std::uint64_t compute_math_fingerprint() {
  const std::set<std::string> imports = list_imported_symbols();
  std::uint64_t fingerprint = 0;
  const auto add_function = [&](const char* name, const char* suffix, auto* function) {
    // A static executable has no imports, and only the functions that it uses.
    if (function != nullptr && (imports.empty() || is_imported(imports, name, suffix))) {
      fingerprint = hash_pair(fingerprint, hash_samples(function));
    }
  };
#define LIFELINE_ADD(name, suffix) \
  add_function(BOOST_PP_STRINGIZE(name), #suffix, &BOOST_PP_CAT(BOOST_PP_CAT(weak_, name), suffix));
#define LIFELINE_ADD_PRECISIONS(r, unused, name) \
  LIFELINE_ADD(name, ) LIFELINE_ADD(name, f) LIFELINE_ADD(name, l)
  BOOST_PP_SEQ_FOR_EACH(LIFELINE_ADD_PRECISIONS, ~, LIFELINE_UNARY_FUNCTIONS LIFELINE_BINARY_FUNCTIONS)
  return fingerprint;
}

}  // namespace lifeline::detail
