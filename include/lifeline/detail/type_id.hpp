// Identifies the type of an object, equally in every build of a job and of its clients (journal/type-ids.md).
#pragma once

#include <cxxabi.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <typeinfo>

#include "lifeline/detail/encoding.hpp"
#include "lifeline/detail/object_call.hpp"

namespace lifeline::detail {

constexpr std::uint64_t mix_hash(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * 0x9E3779B97F4A7C15U;
  return hash ^ (hash >> 29U);
}

constexpr std::uint64_t hash_name(std::string_view name) {
  std::uint64_t hash = 1;
  for (const char character : name) {
    hash = mix_hash(hash, static_cast<unsigned char>(character));
  }
  return hash;
}

/// Hashes the structure of the encoding of T. `Ancestors` ends the descent into a recursive type. A class of
/// the library that encodes itself like another type names that `LifelineEncoding`.
/// `is_strict` gives the hash of version 1 with -std=c++20, where a 128-bit integer is an opaque class.
template <typename T, typename... Ancestors>
constexpr std::uint64_t hash_encoding(bool is_strict = false) {
  constexpr Encoding encoding = get_encoding<T>();
  if (is_strict && Integer<T> && sizeof(T) == sizeof(Int128)) {
    return mix_hash(mix_hash(1, static_cast<std::uint64_t>(Encoding::opaque)), sizeof(T) * 4);
  }
  std::uint64_t hash = mix_hash(1, static_cast<std::uint64_t>(encoding));
  if constexpr (encoding == Encoding::scalar || encoding == Encoding::opaque) {
    // The signedness of `char` and `wchar_t` depends on the processor and on compiler options.
    constexpr bool is_signed = is_signed_number<T> || std::is_same_v<T, char> || std::is_same_v<T, wchar_t>;
    return mix_hash(hash, (sizeof(T) * 4) + (std::is_floating_point_v<T> ? 2 : 0) + (is_signed ? 1 : 0));
  } else if constexpr (requires { typename T::LifelineEncoding; }) {
    return hash_encoding<typename T::LifelineEncoding, Ancestors...>(is_strict);
  } else if constexpr ((std::is_same_v<T, Ancestors> || ...)) {
    return hash;
  } else {
    if constexpr (encoding == Encoding::fixed_array) {
      hash = mix_hash(hash, sizeof(T) / sizeof(std::ranges::range_value_t<T>));
    }
    [&]<typename... Parts>(TypeList<Parts...>) {
      ((hash = mix_hash(hash, hash_encoding<Parts, T, Ancestors...>(is_strict))), ...);
    }(list_parts<T>());
    return hash;
  }
}

/// Set in a layout id, and clear in the id of a type.
inline constexpr TypeId layout_id_flag = 2;

/// A layout id is common to all types of one `kind_name` whose states have equal encodings. Snapshots of
/// version 1 store layout ids in place of type ids.
struct LayoutId {
  TypeId value = 0;
  TypeId strict_value = 0;  ///< See hash_encoding().

  constexpr operator TypeId() const { return value; }  // NOLINT(*-explicit-*)
};

template <typename State>
consteval LayoutId make_layout_id(std::string_view kind_name) {
  return {.value = mix_hash(hash_name(kind_name), hash_encoding<State>()) | layout_id_flag,
          .strict_value = mix_hash(hash_name(kind_name), hash_encoding<State>(true)) | layout_id_flag};
}

/// `Kind` is the parameter of GlobalRef. Each kind that the library defines has a specialization.
template <typename Kind>
inline constexpr LayoutId layout_id = make_layout_id<Kind>(Kind::name);

/// Returns the type_info of TypeList<T>, which exists also if T is incomplete.
template <typename T>
const std::type_info& get_type_info() {
#if __cpp_rtti
  return typeid(TypeList<T>);
#else
  try {
    throw TypeList<T>();
  } catch (...) {
    return *abi::__cxa_current_exception_type();
  }
#endif
}

struct ObjectType {
  const std::type_info* info = nullptr;  ///< From get_type_info().
  LayoutId layout_id;
  TypeId id = 0;
};

/// With `has_own_name`, the member `name` replaces the C++ name, apart from its template arguments.
ObjectType make_object_type(const std::type_info& info, LayoutId layout, bool has_own_name) noexcept;

template <typename Kind>
const ObjectType& get_object_type() noexcept {
  constexpr bool has_own_name = requires { Kind::name; };
  static const ObjectType type = make_object_type(get_type_info<Kind>(), layout_id<Kind>, has_own_name);
  return type;
}

template <typename Kind>
TypeId get_type_id() noexcept {
  return get_object_type<Kind>().id;
}

/// Called during static initialization only. Returns true.
bool register_type(const ObjectType& type) noexcept;

/// Taking the address of this variable registers the type.
template <typename Kind>
inline const bool type_registration = register_type(get_object_type<Kind>());

/// The uses of a type that decide how its objects in a snapshot of version 1 are converted.
enum class TypeUse : std::uint8_t {
  ambiguous_key,  ///< Version 1 could take equal keys, or equal owners of a claim, for different ones.
  task_update,    ///< Tasks update a register.
};

/// Called during static initialization only. Returns true.
bool register_type_use(const ObjectType& type, TypeUse use) noexcept;

template <typename Kind, TypeUse Use>
inline const bool type_use_registration = register_type_use(get_object_type<Kind>(), Use);

/// Called during static initialization only. Returns true.
bool register_operation(const ObjectType& type, Opcode opcode, const std::type_info& operation,
                        OperationFunction function) noexcept;

}  // namespace lifeline::detail
