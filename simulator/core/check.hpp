#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string_view>

namespace lifeline::detail::simulator {

/// A checker found a violation. The message starts with the name of the property, such as "conservation: ".
class CheckFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void check_property(bool condition, std::string_view property, fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
  if (!condition) [[unlikely]] {
    throw CheckFailure(
        fmt::format("{}: {}", property, fmt::format(format, std::forward<Arguments>(arguments)...)));
  }
}

}  // namespace lifeline::detail::simulator
