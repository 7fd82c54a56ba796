// How a view or a message names a value of any size.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// A larger value is named by a ValueId, and the `values` layer moves it.
inline constexpr std::size_t max_inline_value_size = std::size_t{4} << 10U;

inline constexpr std::size_t max_value_size = std::size_t{1} << 38U;

/// Identifies a large value by its content, so a copy is valid in every epoch and run.
struct ValueId {
  std::uint64_t hash = 0;
  std::uint64_t size = 0;

  friend auto operator<=>(const ValueId&, const ValueId&) = default;
};

struct ValueHandle {
  SharedBytes inline_bytes;  ///< The value, unless it has an `id`.
  std::optional<ValueId> id;

  friend bool operator==(const ValueHandle&, const ValueHandle&) = default;
};

}  // namespace lifeline::detail
