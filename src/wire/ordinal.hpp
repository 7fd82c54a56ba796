#pragma once

#include <compare>
#include <concepts>
#include <cstdint>

namespace lifeline::detail {

/// A position in the sequence that `Tag` names. Positions of different sequences cannot be compared or
/// assigned to each other. The encoding and the JSON form are those of a `std::uint64_t`.
template <typename Tag>
class Ordinal {
 public:
  using PointerFreeType = Ordinal;

  constexpr Ordinal() = default;
  constexpr explicit Ordinal(std::uint64_t number) : number_(number) {}

  /// Literals convert implicitly. Counts, sizes and other ids are unsigned, and do not.
  constexpr Ordinal(std::same_as<int> auto literal)  // NOLINT(*-explicit-constructor, *-explicit-conversions)
      : number_(static_cast<std::uint64_t>(literal)) {}

  static constexpr Ordinal get_max() { return Ordinal(UINT64_MAX); }

  [[nodiscard]] constexpr std::uint64_t report() const { return number_; }

  constexpr Ordinal& operator++() { return *this += 1; }
  constexpr Ordinal& operator--() { return *this = *this - 1; }
  constexpr Ordinal& operator+=(std::uint64_t count) { return *this = *this + count; }

  friend constexpr Ordinal operator+(Ordinal position, std::uint64_t count) {
    return Ordinal(position.number_ + count);
  }
  friend constexpr Ordinal operator-(Ordinal position, std::integral auto count) {
    return Ordinal(position.number_ - static_cast<std::uint64_t>(count));
  }
  /// Returns the distance. Requires `later >= earlier`.
  friend constexpr std::uint64_t operator-(Ordinal later, Ordinal earlier) {
    return later.number_ - earlier.number_;
  }
  friend constexpr bool operator==(Ordinal, Ordinal) = default;
  friend constexpr std::strong_ordering operator<=>(Ordinal, Ordinal) = default;

 private:
  std::uint64_t number_ = 0;
};

template <typename Tag>
constexpr std::uint64_t to_number(Ordinal<Tag> position) {
  return position.report();
}

}  // namespace lifeline::detail
