// Numbers as text for people.
#pragma once

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <string>

namespace lifeline::detail {

/// Returns three significant digits and a decimal prefix, such as "12.3 M".
inline std::string format_quantity(double value) {
  constexpr std::array prefixes{"", " k", " M", " G", " T", " P", " E"};
  std::size_t index = 0;
  for (; value >= 999.5 && index + 1 < prefixes.size(); ++index) {
    value /= 1000;
  }
  return fmt::format("{:.3g}{}", value, prefixes.at(index));
}

/// Returns text such as "2.5 s", "12 min 5 s" or "3 h 20 min".
inline std::string format_duration(double duration_s) {
  constexpr double day_s = 86400;
  if (duration_s < 99.5) {
    return fmt::format("{:.2g} s", duration_s);
  }
  if (duration_s >= 4 * day_s) {
    return fmt::format("{} days", format_quantity(duration_s / day_s));
  }
  const long second_count = std::lround(duration_s);
  return second_count < 3600 ? fmt::format("{} min {} s", second_count / 60, second_count % 60)
                             : fmt::format("{} h {} min", second_count / 3600, second_count / 60 % 60);
}

}  // namespace lifeline::detail
