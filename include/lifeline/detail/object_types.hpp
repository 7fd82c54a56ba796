// Identifies object types, and registers their operations. Every node runs the same program, so an operation
// that the program can invoke is registered on every node before `main` starts.
#pragma once

#include <string>
#include <string_view>
#include <type_traits>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/json.hpp"
#include "lifeline/detail/object_call.hpp"
#include "lifeline/results.hpp"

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

/// Hashes the structure of the encoding of T. `Ancestors` ends the descent into a recursive type.
template <typename T, typename... Ancestors>
consteval std::uint64_t hash_encoding() {
  constexpr Encoding encoding = get_encoding<T>();
  std::uint64_t hash = mix_hash(1, static_cast<std::uint64_t>(encoding));
  if constexpr (encoding == Encoding::scalar || encoding == Encoding::opaque) {
    // The signedness of `char` and `wchar_t` depends on the processor and on compiler options.
    constexpr bool is_signed = std::is_signed_v<T> || std::is_same_v<T, char> || std::is_same_v<T, wchar_t>;
    return mix_hash(hash, (sizeof(T) * 4) + (std::is_floating_point_v<T> ? 2 : 0) + (is_signed ? 1 : 0));
  } else if constexpr ((std::is_same_v<T, Ancestors> || ...)) {
    return hash;
  } else {
    if constexpr (encoding == Encoding::fixed_array) {
      hash = mix_hash(hash, sizeof(T) / sizeof(std::ranges::range_value_t<T>));
    }
    [&]<typename... Parts>(TypeList<Parts...>) {
      ((hash = mix_hash(hash, hash_encoding<Parts, T, Ancestors...>())), ...);
    }(list_parts<T>());
    return hash;
  }
}

template <typename State>
consteval TypeId make_type_id(std::string_view name) {
  return mix_hash(hash_name(name), hash_encoding<State>()) | 2U;
}

/// True if format_json accepts a T.
template <typename T, typename... Ancestors>
consteval bool is_printable() {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (requires(const T& value) { value.report(); }) {
    return is_printable<std::remove_cvref_t<decltype(std::declval<const T&>().report())>>();
  } else if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T> || is_bitset<T> ||
                       (std::is_same_v<T, Ancestors> || ...)) {
    return true;
  } else if constexpr (encoding >= Encoding::optional && encoding <= Encoding::aggregate) {
    return []<typename... Parts>(TypeList<Parts...>) {
      return (is_printable<Parts, T, Ancestors...>() && ...);
    }(list_parts<T>());
  } else {
    return false;
  }
}

/// Returns "null" for a type that has no JSON form.
template <typename T>
std::string format_json_if_printable(const T& value) {
  if constexpr (is_printable<T>()) {
    return format_json(value);
  } else {
    return "null";
  }
}

template <typename Operation, typename State>
concept ReadOnlyOperation = requires(Operation operation, const State& state) { operation.apply(state); };

template <typename Operation, typename State>
using ResultOf = std::remove_cvref_t<decltype(std::declval<Operation&>().apply(std::declval<State&>()))>;

template <typename Operation>
consteval Opcode get_opcode() {
  if constexpr (requires { Operation::opcode; }) {
    return Operation::opcode;
  } else {
    constexpr std::uint64_t hash = mix_hash(hash_name(Operation::name), hash_encoding<Operation>());
    return Opcode{static_cast<std::uint32_t>(hash) | static_cast<std::uint32_t>(Opcode::first_user_opcode)};
  }
}

/// The OperationFunction of `Operation`. An absent object has the state `State{}`.
template <typename State, typename Operation>
bool run_operation(const BytesView* encoded_state, BytesView argument, Bytes& new_state, Bytes& result) {
  State state = encoded_state == nullptr ? State{} : decode<State>(*encoded_state);
  auto operation = decode<Operation>(argument);
  if constexpr (std::is_void_v<ResultOf<Operation, State>>) {
    operation.apply(state);
  } else {
    Encoder(result).write(operation.apply(state));
  }
  if constexpr (ReadOnlyOperation<Operation, State>) {
    return false;
  } else {
    Encoder(new_state).write(state);
    return true;
  }
}

/// Taking the address of this variable registers the operation.
template <TypeId Type, typename State, typename Operation>
inline const bool operation_registration =
    register_operation(Type, get_opcode<Operation>(), &run_operation<State, Operation>);

template <TypeId Type, typename State, typename... Operations>
constexpr void require_operations() {
  (static_cast<void>(&operation_registration<Type, State, Operations>), ...);
}

/// Every description starts with this.
inline constexpr std::string_view value_member_prefix = "\"value\":";

template <typename State>
struct DescribeOperation {
  static constexpr Opcode opcode = Opcode::describe;

  [[nodiscard]] std::string apply(const State& state) const {
    if constexpr (requires { state.format_json_members(); }) {
      return state.format_json_members();
    } else {
      return std::string(value_member_prefix) + format_json_if_printable(state);
    }
  }
};

/// Its encoding equals that of the state, so two pending operations combine by applying one to the other.
template <typename State>
struct CombineOperation {
  static constexpr Opcode opcode = Opcode::combine;
  State operand;

  void apply(State& state) { lifeline::combine(state, std::move(operand)); }
};

}  // namespace lifeline::detail
