// Hashes what `make_search` has derived, so that nodes can verify that they agree on it
// (journal/derived-data.md).
#pragma once

#include <cstdint>
#include <cstring>
#include <functional>
#include <ranges>
#include <tuple>
#include <type_traits>
#include <variant>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/requirements.hpp"
#include "lifeline/detail/type_id.hpp"

namespace lifeline {

struct IgnoreMathLibrary {};

/// Among the values of a `get_derived_data`, it admits nodes on which functions such as `exp` round
/// differently.
inline constexpr IgnoreMathLibrary ignore_math_library;

struct IgnoreTaskWrites {};

/// Among the values of the problem's `get_derived_data`, it lets the tasks of `--instances` change static and
/// thread_local variables. No value that one instance leaves in them may affect the result of another.
inline constexpr IgnoreTaskWrites ignore_task_writes;

}  // namespace lifeline

namespace lifeline::detail {

enum class ProblemRole : std::uint8_t;

/// What a program has stated about the static variables that its `make_search` sets.
enum class StaticDeclaration : std::uint8_t {
  absent,
  listed,      ///< Its `get_derived_data` lists those that affect the result.
  irrelevant,  ///< The problem's lists no variable.
};

/// Notes whether the program of `run_main` has a `make_search` and no declaration.
void note_undeclared_search(bool is_undeclared);

/// Precedes the construction of a search whose problem declares `ignore_task_writes`.
void waive_task_write_check(ProblemRole role);

/// Calls `make_search`, and throws InputError if that may have changed a static variable which `declaration`
/// and `role` do not allow. Then calls `make_root`.
void call_with_static_check(const std::function<void()>& make_search, const std::function<void()>& make_root,
                            StaticDeclaration declaration, ProblemRole role);

/// For `make_search`: whether its problem is one of `--instances`, whose searches cannot have rounds.
bool is_constructing_instance();

/// Gives the calling thread the floating-point environment that `make_search` has left.
void prepare_user_thread();

/// Zeroes the stack below the caller, so that the fields that `make_search` leaves uninitialized in a search
/// of `search_size` bytes are equal on all nodes.
void zero_stack(std::size_t search_size);

class DerivedDataHasher {
 public:
  /// `problem` is the memory of the problem object.
  explicit DerivedDataHasher(BytesView problem) : problem_(problem) {}

  void add_word(std::uint64_t word) { hash_ = mix_hash(hash_ + ++word_count_, word); }
  void add_bytes(BytesView bytes);

  /// Adds the function's offset in its executable or library, which is equal on all nodes.
  void add_function(std::uintptr_t address);

  /// Throws InputError unless `pointer` is null or points into the problem object.
  void check_pointer(const volatile void* pointer) const;

  /// Throws InputError if `variable` is thread_local.
  static void check_declared_variable(const volatile void* variable);

  void omit_math_library() { includes_math_library_ = false; }

  /// Returns the fingerprint that the node compares with the job's.
  [[nodiscard]] std::uint64_t finish_hash() const;

 private:
  BytesView problem_;
  std::uint64_t hash_ = 0x9E3779B97F4A7C15U;  ///< From 0, a small word could cancel the count.
  std::uint64_t word_count_ = 0;
  std::uint64_t function_hash_ = 0;  ///< Unlike `hash_`, it differs between builds.
  bool includes_math_library_ = true;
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
concept DeclaresDerivedData = requires(const T& value) {
  { value.get_derived_data() } -> NonVoid;
};

template <typename T>
consteval auto check_declaration() {  // The deduced type makes its error precede those of the caller.
  LIFELINE_ASSERT_OPTIONAL(T, get_derived_data, "auto get_derived_data() const", DeclaresDerivedData<T>);
}

template <typename T>
concept SkeletonSearch = requires(const T& value) { value.tie_parts(); };

/// T inherits the member that lists its values from a class that does not know all its fields.
template <typename T>
concept InheritsPartialList =
    AddsFields<T, std::remove_pointer_t<decltype(detail::find_declaring_class(&T::get_derived_data))>> ||
    (!DeclaresDerivedData<T> &&
     AddsFields<T, std::remove_pointer_t<decltype(detail::find_declaring_class(&T::tie_parts))>>);

/// How a value enters the fingerprint.
enum class Listing : std::uint8_t {
  declaration,
  skeleton,
  nothing,
  pointer,
  function,
  word,
  optional,
  variant,
  tuple,
  range,
  fields,
  encoding,
  unlistable
};

template <typename T>
consteval Listing get_listing() {  // NOLINT(readability-function-cognitive-complexity): a flat table.
  if constexpr (DeclaresDerivedData<T> || SkeletonSearch<T>) {
    constexpr Listing listing = DeclaresDerivedData<T> ? Listing::declaration : Listing::skeleton;
    return InheritsPartialList<T> ? Listing::unlistable : listing;
  } else if constexpr (std::is_empty_v<T> && !TupleLike<T>) {
    return Listing::nothing;
  } else if constexpr (std::is_pointer_v<T>) {
    return std::is_function_v<std::remove_pointer_t<T>> ? Listing::function : Listing::pointer;
  } else if constexpr ((std::is_arithmetic_v<T> || std::is_enum_v<T>) && sizeof(T) <= sizeof(std::uint64_t)) {
    return Listing::word;
  } else if constexpr (is_specialization<T, std::optional>) {
    return Listing::optional;
  } else if constexpr (is_specialization<T, std::variant>) {
    return Listing::variant;
  } else if constexpr (TupleLike<T>) {
    return Listing::tuple;
  } else if constexpr (FixedArray<T> || (HasContainerBase<T> && !ExtendedContainer<T>) ||
                       (std::ranges::view<T> && std::ranges::contiguous_range<const T>)) {
    return Listing::range;
  } else if constexpr (ListableAggregate<T>) {
    return Listing::fields;
  } else if constexpr (std::is_aggregate_v<T>) {  // Its fields cannot be bound.
    return is_user_encoding(get_encoding<T>()) ? Listing::encoding : Listing::unlistable;
  } else {
    return Serializable<T> ? Listing::encoding : Listing::unlistable;
  }
}

/// Returns a TypeList of the values that stand for a T in the fingerprint.
template <typename T>
consteval auto list_derived_parts() {
  constexpr Listing listing = get_listing<T>();
  if constexpr (listing == Listing::declaration) {
    return TypeList<decltype(std::declval<const T&>().get_derived_data())>();
  } else if constexpr (listing == Listing::skeleton) {
    return TypeList<decltype(std::declval<const T&>().tie_parts())>();
  } else if constexpr (listing == Listing::optional || listing == Listing::variant ||
                       listing == Listing::tuple) {
    return decltype(list_arguments(std::declval<T*>()))();
  } else if constexpr (listing == Listing::range) {
    return TypeList<std::ranges::range_value_t<T>>();
  } else if constexpr (listing == Listing::fields) {
    return decltype(list_arguments(std::declval<FieldReferences<const T>*>()))();  // Also binds bit-fields.
  } else {
    return TypeList<>();
  }
}

/// Returns a TypeList of the first type inside T that cannot be listed, if any. `Ancestors` ends the descent
/// into a recursive type.
template <typename T, typename... Ancestors>
constexpr auto find_unlistable_type();

template <typename... Ancestors>
constexpr TypeList<> find_unlistable_part(TypeList<> /*parts*/, TypeList<Ancestors...> /*ancestors*/) {
  return {};
}

template <typename First, typename... Others, typename... Ancestors>
constexpr auto find_unlistable_part(TypeList<First, Others...> /*parts*/,
                                    TypeList<Ancestors...> /*ancestors*/) {
  using Found = decltype(find_unlistable_type<std::remove_cvref_t<First>, Ancestors...>());
  if constexpr (std::is_same_v<Found, TypeList<>>) {
    return find_unlistable_part(TypeList<Others...>(), TypeList<Ancestors...>());
  } else {
    return Found();
  }
}

template <typename T, typename... Ancestors>
constexpr auto find_unlistable_type() {
  check_declaration<T>();
  if constexpr ((std::is_same_v<T, Ancestors> || ...)) {
    return TypeList<>();
  } else if constexpr (get_listing<T>() == Listing::unlistable) {
    return TypeList<T>();
  } else {
    return find_unlistable_part(list_derived_parts<T>(), TypeList<T, Ancestors...>());
  }
}

template <typename T>
void hash_derived_data(DerivedDataHasher& hasher,
                       const T& value) {  // NOLINT(*-cognitive-complexity): a table.
  constexpr Listing listing = get_listing<T>();
  [[maybe_unused]] const auto hash_parts = [&](const auto&... parts) {
    (hash_derived_data(hasher, parts), ...);
  };
  if constexpr (std::is_same_v<T, IgnoreMathLibrary>) {
    hasher.omit_math_library();
  } else if constexpr (listing == Listing::declaration) {
    const auto& declared = value.get_derived_data();
    DerivedDataHasher::check_declared_variable(std::addressof(declared));
    if constexpr (is_specialization<std::remove_cvref_t<decltype(declared)>, std::tuple>) {
      std::apply(
          [](const auto&... parts) {
            (DerivedDataHasher::check_declared_variable(std::addressof(parts)), ...);
          },
          declared);
    }
    hash_derived_data(hasher, declared);
  } else if constexpr (listing == Listing::skeleton) {
    hash_parts(value.tie_parts());
  } else if constexpr (listing == Listing::pointer) {
    hasher.check_pointer(value);
  } else if constexpr (listing == Listing::function) {
    hasher.add_function(reinterpret_cast<std::uintptr_t>(value));
  } else if constexpr (listing == Listing::word) {
    std::uint64_t word = 0;
    std::memcpy(&word, &value, sizeof(T));
    hasher.add_word(word);
  } else if constexpr (listing == Listing::optional) {
    hasher.add_word(value.has_value());
    if (value) {
      hash_parts(*value);
    }
  } else if constexpr (listing == Listing::variant) {
    hasher.add_word(value.index());
    std::visit(hash_parts, value);
  } else if constexpr (listing == Listing::tuple) {
    std::apply(hash_parts, value);
  } else if constexpr (listing == Listing::range) {
    using Element = std::ranges::range_value_t<T>;
    hasher.add_word(static_cast<std::uint64_t>(std::ranges::distance(value)));
    if constexpr (std::ranges::contiguous_range<T> && Number<Element> && !ExtendedFloat<Element>) {
      hasher.add_bytes({reinterpret_cast<const char*>(std::ranges::data(value)),
                        std::ranges::size(value) * sizeof(Element)});
    } else {
      for (const Element& element : value) {
        hash_derived_data(hasher, element);
      }
    }
  } else if constexpr (listing == Listing::fields) {
    FieldAccess<count_fields<T>()>::visit_fields(value, hash_parts);
  } else if constexpr (listing == Listing::encoding) {
    hasher.add_bytes(encode(value));
  } else {
    static_assert(listing == Listing::nothing);
  }
}

/// Whether a search has a `get_derived_data`, or is a skeleton whose space has one.
template <typename T>
consteval bool has_search_declaration() {
  if constexpr (get_listing<T>() == Listing::skeleton || TupleLike<T>) {
    return []<typename... Parts>(TypeList<Parts...>) {
      return (has_search_declaration<std::remove_cvref_t<Parts>>() || ...);
    }(list_derived_parts<T>());
  } else {
    return DeclaresDerivedData<T>;
  }
}

/// Returns a TypeList of the values in the std::tie of the problem's declaration, and otherwise of `void`.
template <typename Problem>
consteval auto list_tied_types() {
  if constexpr (requires(const Problem& problem) {
                  requires is_specialization<decltype(problem.get_derived_data()), std::tuple>;
                }) {
    return list_derived_parts<decltype(std::declval<const Problem&>().get_derived_data())>();
  } else {
    return TypeList<void>();
  }
}

template <typename Problem>
consteval bool ignores_task_writes() {
  return []<typename... Parts>(TypeList<Parts...>) {
    return (std::is_same_v<std::remove_cvref_t<Parts>, IgnoreTaskWrites> || ...);
  }(list_tied_types<Problem>());
}

template <typename Problem>
consteval bool declares_no_variable() {
  return []<typename... Parts>(TypeList<Parts...>) {
    return ((std::is_same_v<std::remove_cvref_t<Parts>, IgnoreTaskWrites> ||
             std::is_same_v<std::remove_cvref_t<Parts>, IgnoreMathLibrary>) &&
            ...);
  }(list_tied_types<Problem>());
}

template <typename Problem, typename... Search>
consteval StaticDeclaration get_static_declaration(std::type_identity<std::variant<Search...>> /*searches*/) {
  if constexpr (declares_no_variable<Problem>()) {
    return StaticDeclaration::irrelevant;
  } else {
    return DeclaresDerivedData<Problem> || (has_search_declaration<Search>() && ...)
               ? StaticDeclaration::listed
               : StaticDeclaration::absent;
  }
}

// clang-format off
// NOLINTBEGIN(readability-else-after-return)
template <typename... UnlistableType>
consteval bool check_listing(TypeList<UnlistableType...> /*types*/) {
  LIFELINE_REQUIRE("the nodes cannot compare a value of the search; it is the template argument of `check_listing`. "
      "Give that class, or one that contains it, a member that returns the numbers, containers and plain structs "
      "that it derives from the problem: `auto get_derived_data() const { return std::tie(table_); }`",
      sizeof...(UnlistableType) == 0)
  return true;
}

template <typename Problem, typename... Search>
consteval bool check_derived_data(std::type_identity<std::variant<Search...>> /*searches*/) {
  check_declaration<Problem>();
  constexpr bool has_make_search = requires(const Problem& problem) { problem.make_search(); };
  using Values = std::tuple<std::conditional_t<DeclaresDerivedData<Problem>, const Problem&, int>,
                            std::conditional_t<has_make_search, const Search&, int>...>;
  if constexpr (!check_listing(find_unlistable_type<Values>())) {
    return false;
  } else
  LIFELINE_REQUIRE("the nodes must compare the static variables that `make_search` sets. Give the problem "
      "`auto get_derived_data() const { return std::tie(VARIABLES); }`, with `std::tie()` if there are none",
      !has_make_search || DeclaresDerivedData<Problem> || ((SkeletonSearch<Search> || DeclaresDerivedData<Search>) && ...))
  return true;
}
// NOLINTEND(readability-else-after-return)
// clang-format on

}  // namespace lifeline::detail
