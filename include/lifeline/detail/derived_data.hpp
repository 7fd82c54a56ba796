// Hashes what `make_search` has derived, so that nodes can verify that they agree on it
// (journal/derived-data.md).
#pragma once

#include <cstdint>
#include <cstring>
#include <ranges>
#include <type_traits>
#include <variant>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/type_id.hpp"

namespace lifeline::detail {

/// Records whether static initializers, or `main` so far, have rounded a floating-point number.
void record_static_rounding();

/// Spans the construction of a search, on one thread.
class DerivedDataHasher {
 public:
  /// `problem` is the memory of the problem object. Zeroes the stack below the caller, so that the fields
  /// that `make_search` leaves uninitialized in a search of `search_size` bytes are equal on all nodes.
  DerivedDataHasher(BytesView problem, std::size_t search_size);

  void add_word(std::uint64_t word) {
    hash_ = mix_hash(hash_ + 1, word);
    has_word_ = true;
  }
  void add_bytes(BytesView bytes);

  /// For a value whose contents cannot be listed.
  void add_opaque_value() { has_opaque_value_ = true; }
  /// For a value whose `get_derived_data` states what the results of tasks depend on.
  void add_declaration() { has_declaration_ = true; }
  void add_pointer(const volatile void* pointer);

  /// Returns the fingerprint that the node compares with the job's.
  [[nodiscard]] std::uint64_t finish_hash() const;

 private:
  BytesView problem_;
  std::uint64_t hash_ = 0;
  bool has_word_ = false;
  bool has_opaque_value_ = false;
  bool has_declaration_ = false;
};

// NOLINTBEGIN(google-explicit-constructor, hicpp-explicit-conversions)
struct AnyValue {
  template <typename Field>
  operator Field() const;
};

struct AnyReference {
  template <typename Field>
  operator Field&() const;
};
// NOLINTEND(google-explicit-constructor, hicpp-explicit-conversions)

/// An aggregate whose fields can all be bound. count_fields() stops at one that `{}` cannot initialize.
template <typename T>
concept ListableAggregate = Aggregate<T> && !requires { T{AnyBase<T>()}; } &&
                            !FieldAccess<count_fields<T>()>::template has_further_field<T, AnyValue> &&
                            !FieldAccess<count_fields<T>()>::template has_further_field<T, AnyReference>;

template <typename T>
concept DeclaresDerivedData = requires(const T& value) { value.get_derived_data(); };

/// A class derives from a skeleton, which does not know the other fields.
template <typename T>
concept ExtendsSkeleton =
    AddsFields<T, std::remove_pointer_t<decltype(detail::find_declaring_class(&T::tie_parts))>>;

/// Unless `IsElement` of a container, flags and enums are taken to select code for the processor.
template <bool IsElement = false, typename T>
void hash_derived_data(DerivedDataHasher& hasher,
                       const T& value) {  // NOLINT(*-cognitive-complexity): a table.
  const auto hash_parts = [&](const auto&... parts) { (hash_derived_data<IsElement>(hasher, parts), ...); };
  if constexpr (DeclaresDerivedData<T>) {
    hasher.add_declaration();
    hash_derived_data<true>(hasher, value.get_derived_data());
  } else if constexpr (requires { value.tie_parts(); }) {
    hash_parts(value.tie_parts());
    if constexpr (ExtendsSkeleton<T>) {
      hasher.add_opaque_value();
    }
  } else if constexpr (std::is_empty_v<T> || std::is_function_v<std::remove_pointer_t<T>> ||
                       (!IsElement && (std::is_enum_v<T> || std::is_same_v<T, bool>))) {
    static_cast<void>(hash_parts);
  } else if constexpr (std::is_pointer_v<T>) {
    hasher.add_pointer(value);
  } else if constexpr ((std::is_arithmetic_v<T> || std::is_enum_v<T>) && sizeof(T) <= sizeof(std::uint64_t)) {
    std::uint64_t word = 0;
    std::memcpy(&word, &value, sizeof(T));
    hasher.add_word(word);
  } else if constexpr (is_specialization<T, std::optional>) {
    hasher.add_word(value.has_value());
    if (value) {
      hash_parts(*value);
    }
  } else if constexpr (is_specialization<T, std::variant>) {
    std::visit(hash_parts, value);
  } else if constexpr (TupleLike<T>) {
    std::apply(hash_parts, value);
  } else if constexpr (FixedArray<T> || (HasContainerBase<T> && !ExtendedContainer<T>)) {
    using Element = std::ranges::range_value_t<T>;
    hasher.add_word(std::ranges::size(value));
    if constexpr (std::ranges::contiguous_range<T> && Number<Element> && !ExtendedFloat<Element>) {
      hasher.add_bytes({reinterpret_cast<const char*>(std::ranges::data(value)),
                        std::ranges::size(value) * sizeof(Element)});
    } else {
      for (const Element& element : value) {
        hash_derived_data<true>(hasher, element);
      }
    }
  } else if constexpr (ListableAggregate<T>) {
    FieldAccess<count_fields<T>()>::visit_fields(value, hash_parts);
  } else if constexpr (requires {
                         requires !std::is_aggregate_v<T> && std::copyable<T> && Serializable<T>;
                       }) {
    hasher.add_bytes(encode(value));
  } else {
    hasher.add_opaque_value();
  }
}

}  // namespace lifeline::detail
