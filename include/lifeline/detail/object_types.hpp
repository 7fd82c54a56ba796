// Registers the operations of object types. Every node runs the same program, so an operation that the
// program can invoke is registered on every node before `main` starts.
#pragma once

#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/json.hpp"
#include "lifeline/detail/state_traits.hpp"
#include "lifeline/detail/type_id.hpp"
#include "lifeline/results.hpp"

namespace lifeline::detail {

/// True if format_json accepts a T.
template <typename T, typename... Ancestors>
consteval bool is_printable() {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (requires(const T& value) { value.report(); }) {
    return !InheritsPartialReport<T> && is_printable<ReportOf<T>>();
  } else if constexpr (encoding >= Encoding::boolean && encoding <= Encoding::extended) {
    return get_json_form<T>() != JsonForm::unsupported;
  } else if constexpr (Number<T> || std::is_enum_v<T> || (std::is_same_v<T, Ancestors> || ...)) {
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
using ReturnTypeOf = decltype(std::declval<Operation&>().apply(std::declval<State&>()));

template <typename Operation, typename State>
using ResultOf = std::remove_cvref_t<ReturnTypeOf<Operation, State>>;

template <typename Operation, typename... Pointers>
concept HasApplyOfType = (requires { static_cast<Pointers>(&Operation::apply); } || ...);

/// Whether some overload or instantiation of `apply` takes a `State&`, as one with `auto&` or `auto&&` does.
template <typename Operation, typename State, typename Result = ReturnTypeOf<Operation, State>>
concept TakesMutableState =
    HasApplyOfType<Operation, Result (*)(State&), Result (Operation::*)(State&),
                   Result (Operation::*)(State&) const, Result (Operation::*)(State&)&,
                   Result (Operation::*)(State&) const&>;

template <typename Operation, typename State>
concept ReadOnlyOperation = !TakesMutableState<Operation, State> &&
                            requires(Operation operation, const State& state) { operation.apply(state); };

template <typename Operation>
consteval Opcode get_opcode() {
  if constexpr (requires { Operation::opcode; }) {
    return Operation::opcode;
  } else {
    constexpr std::uint64_t hash = mix_hash(hash_name(Operation::name), hash_encoding<Operation>());
    return Opcode{static_cast<std::uint32_t>(hash) | static_cast<std::uint32_t>(Opcode::first_user_opcode)};
  }
}

/// A task's call of an idempotent `Operation`. The home verifies that a repeated task would get the same.
template <typename Operation>
struct VerifiedOperation {
  static constexpr Opcode opcode{static_cast<std::uint32_t>(get_opcode<Operation>()) ^ 1U};
  Operation operation;

  template <typename State>
    requires(!std::is_const_v<State>)
  auto apply(State& state) {
    return operation.apply(state);
  }
};

template <typename Operation, typename State>
void apply_operation(State& state, BytesView argument, Bytes& result) {
  auto operation = decode<Operation>(argument);
  if constexpr (std::is_void_v<ResultOf<Operation, State>>) {
    operation.apply(state);
  } else {
    Encoder(result).write(operation.apply(state));
  }
}

/// `state` is the outcome of the first application, and `encoded_state` its encoding.
template <typename Operation, typename State>
void verify_idempotence(State& state, BytesView encoded_state, BytesView argument, BytesView result) {
  Bytes repeated_result;
  apply_operation<Operation>(state, argument, repeated_result);
  if (repeated_result != result || encode(state) != encoded_state) {
    throw std::logic_error(
        "a task's operation `" + std::string(Operation::name) +
        "` is not idempotent: applied again, as after a crash, it changes the object or returns another "
        "result. To find the first task that reaches a key, use `claim` of a Table");
  }
}

/// The OperationFunction of `Operation`. An absent object has the state `State{}`.
template <typename State, typename Operation>
bool run_operation(const BytesView* encoded_state, BytesView argument, Bytes& new_state, Bytes& result) {
  State state = encoded_state == nullptr ? State{} : decode<State>(*encoded_state);
  if constexpr (ReadOnlyOperation<Operation, State>) {
    // The state is discarded, so a change of it must not compile.
    apply_operation<Operation>(std::as_const(state), argument, result);
    return false;
  } else {
    apply_operation<Operation>(state, argument, result);
    Encoder(new_state).write(state);
    if constexpr (is_specialization<Operation, VerifiedOperation>) {
      if (encoded_state == nullptr || new_state != *encoded_state) {
        verify_idempotence<decltype(Operation::operation)>(state, new_state, argument, result);
      }
    }
    return true;
  }
}

/// A state that stays decoded between the operands that are combined into it.
class DecodedState {
 public:
  virtual ~DecodedState() = default;
  /// After an exception, the state is unspecified.
  virtual void combine_operand(BytesView operand) = 0;
  [[nodiscard]] virtual Bytes encode_state() const = 0;
};

template <typename State, typename Operation>
class TypedDecodedState final : public DecodedState {
 public:
  explicit TypedDecodedState(BytesView state) : state_(decode<State>(state)) {}
  void combine_operand(BytesView operand) override { decode<Operation>(operand).apply(state_); }
  [[nodiscard]] Bytes encode_state() const override { return encode(state_); }

 private:
  State state_;
};

using StateDecoder = std::unique_ptr<DecodedState> (*)(BytesView state);
bool register_state_decoder(const ObjectType& type, StateDecoder decoder) noexcept;

template <typename Kind, typename State, typename Operation>
bool register_typed_operation() noexcept {
  if constexpr (get_opcode<Operation>() == Opcode::combine) {
    register_state_decoder(get_object_type<Kind>(), [](BytesView state) -> std::unique_ptr<DecodedState> {
      return std::make_unique<TypedDecodedState<State, Operation>>(state);
    });
  }
  if constexpr (get_opcode<Operation>() == Opcode::get_bound) {
    register_record_order(get_object_type<Kind>(), make_record_order<State>());
  }
  if constexpr (Number<State>) {
    register_number_type(get_object_type<Kind>(), std::is_floating_point_v<State>);
  }
  return register_operation(get_object_type<Kind>(), get_opcode<Operation>(), get_type_info<Operation>(),
                            &run_operation<State, Operation>);
}

/// Taking the address of this variable registers the operation.
template <typename Kind, typename State, typename Operation>
inline const bool operation_registration = register_typed_operation<Kind, State, Operation>();

template <typename Kind, typename State, typename... Operations>
constexpr void require_operations() {
  (static_cast<void>(&operation_registration<Kind, State, Operations>), ...);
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

/// Lets `compare_exchange` recognize equal states whose encodings differ.
template <typename State>
struct EncodeKeyOperation {
  static constexpr Opcode opcode = Opcode::encode_key;

  [[nodiscard]] Bytes apply(const State& state) const {
    Bytes key;
    Encoder::make_key_encoder(key, "the value of a Register").write(state);
    return key;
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
