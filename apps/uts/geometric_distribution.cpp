#include "geometric_distribution.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

namespace uts {

// The C library defines these functions, but its headers do not declare them for Clang.
__float128 log_binary128(__float128 value) asm("logf128");
__float128 pow_binary128(__float128 base, __float128 exponent) asm("powf128");
__float128 sin_binary128(__float128 angle) asm("sinf128");

namespace {

double compute_log(double value) {
  return static_cast<double>(log_binary128(value));
}

double compute_power(double base, double exponent) {
  return static_cast<double>(pow_binary128(base, exponent));
}

double compute_sine(double angle) {
  return static_cast<double>(sin_binary128(angle));
}

double compute_mean_child_count(const TreeParameters& parameters, double depth) {
  const double root_mean = parameters.branching_factor;
  const double depth_parameter = parameters.depth;
  if (depth == 0) {
    return root_mean;
  }
  switch (parameters.shape) {
    case Shape::linear:
      return root_mean * (1 - depth / depth_parameter);
    case Shape::power_law:
      return root_mean * compute_power(depth, -compute_log(root_mean) / compute_log(depth_parameter));
    case Shape::cyclic:
      return depth > 5 * depth_parameter
                 ? 0
                 : compute_power(root_mean, compute_sine(2 * std::numbers::pi * depth / depth_parameter));
    case Shape::fixed:
      break;
  }
  return depth < depth_parameter ? root_mean : 0;
}

}  // namespace

GeometricDistribution::GeometricDistribution(const TreeParameters& parameters, std::uint32_t depth)
    : log_parent_probability_(compute_log(1 - 1 / (1 + compute_mean_child_count(parameters, depth)))) {
  // Degenerate parameters, such as -d 0, give a mean that is negative, infinite or NaN.
  if (!(log_parent_probability_ < 0)) {
    log_parent_probability_ = -std::numeric_limits<double>::infinity();
  }
}

std::uint32_t GeometricDistribution::get_child_count(std::uint32_t random_value) const {
  // A quotient up to max_child_count differs by less than 1e-13 between implementations of std::log.
  constexpr double rounding_margin = 1e-11;
  const double complement = 1 - static_cast<double>(random_value) / random_value_limit;
  double quotient = std::log(complement) / log_parent_probability_;
  if (quotient > 0.5 && std::abs(quotient - std::round(quotient)) < rounding_margin) {
    quotient = compute_log(complement) / log_parent_probability_;
  }
  return static_cast<std::uint32_t>(std::min<double>(quotient, max_child_count));
}

std::uint32_t GeometricDistribution::find_threshold(std::uint32_t child_count) const {
  // The inverse of the formula is only a starting point, so its rounding has no effect on the result.
  auto threshold =
      static_cast<std::uint32_t>(-std::expm1(child_count * log_parent_probability_) * random_value_limit);
  while (threshold > 0 && get_child_count(threshold - 1) >= child_count) {
    --threshold;
  }
  while (threshold < random_value_limit && get_child_count(threshold) < child_count) {
    ++threshold;
  }
  return threshold;
}

ChildCountTable::ChildCountTable(const GeometricDistribution& distribution) {
  upper_bounds_.fill(random_value_limit);
  for (std::uint32_t child_count = 0; child_count < max_child_count; ++child_count) {
    upper_bounds_[child_count] = distribution.find_threshold(child_count + 1);
    if (upper_bounds_[child_count] == random_value_limit) {
      break;
    }
  }
  std::uint8_t child_count = 0;
  for (std::uint32_t bucket_index = 0; bucket_index < bucket_minimums_.size(); ++bucket_index) {
    while (bucket_index << bucket_shift >= upper_bounds_[child_count]) {
      ++child_count;
    }
    bucket_minimums_[bucket_index] = child_count;
  }
}

}  // namespace uts
