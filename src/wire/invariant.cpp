#include "wire/invariant.hpp"

#include <fmt/format.h>

namespace lifeline::detail {

void throw_invariant_violation(std::string_view invariant, std::source_location location) {
  throw InvariantViolation(
      fmt::format("invariant violated at {}:{}: {}", location.file_name(), location.line(), invariant));
}

}  // namespace lifeline::detail
