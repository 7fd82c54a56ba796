#pragma once

#include <boost/random/mersenne_twister.hpp>
#include <boost/random/uniform_01.hpp>
#include <boost/random/uniform_int_distribution.hpp>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <utility>
#include <vector>

#include "wire/types.hpp"

namespace lifeline::detail::simulator {

/// The only source of randomness of a simulation. Boost's distributions, unlike the standard ones, give the
/// same sequence with every standard library.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  double draw_fraction() { return boost::random::uniform_01<double>()(engine_); }
  bool draw_boolean(double probability) { return probability > 0 && draw_fraction() < probability; }

  /// Both bounds are inclusive.
  template <typename Integer>
  Integer draw_integer(Integer minimum, Integer maximum) {
    return boost::random::uniform_int_distribution<Integer>(minimum, maximum)(engine_);
  }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }

  /// Every order of magnitude between the bounds is equally likely. Requires `minimum` > 0.
  Duration draw_log_uniform_duration(Duration minimum, Duration maximum) {
    const double ratio = static_cast<double>(maximum.count()) / static_cast<double>(minimum.count());
    return std::chrono::duration_cast<Duration>(minimum * std::pow(ratio, draw_fraction()));
  }

  template <typename T>
  T draw_element(const std::vector<T>& values) {
    return values[draw_integer<std::size_t>(0, values.size() - 1)];
  }

  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return draw_element(std::vector<T>(values));
  }

  /// Returns `count` distinct elements in random order, or all if `values` has fewer.
  template <typename T>
  std::vector<T> draw_sample(std::vector<T> values, std::size_t count) {
    count = std::min(count, values.size());
    for (std::size_t index = 0; index < count; ++index) {
      std::swap(values[index], values[draw_integer(index, values.size() - 1)]);
    }
    values.resize(count);
    return values;
  }

 private:
  boost::random::mt19937_64 engine_;
};

}  // namespace lifeline::detail::simulator
