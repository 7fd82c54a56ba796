// The object types and operations that the program contains (journal/type-ids.md).
#pragma once

#include "lifeline/detail/type_id.hpp"

namespace lifeline::detail {

/// Whether `left` and `right` are equal, or one is the layout id of the other.
inline bool is_same_type(TypeId left, TypeId right) {
  return left == right || (((left | right) & layout_id_flag) != 0 && left >> 32U == right >> 32U);
}

/// Returns the id of a registered type whose layout id is `type`. Without one, returns `type`.
TypeId resolve_layout_id(TypeId type);

/// Whether several registered types have the layout id `layout`.
bool is_shared_layout(TypeId layout);

/// The only access to an OperationFunction.
class RegisteredOperation {
 public:
  RegisteredOperation(TypeId type, Opcode opcode, const std::type_info& info, OperationFunction function)
      : type_(type), opcode_(opcode), info_(&info), function_(function) {}

  /// Calls the function, as user code unless it is a built-in operation on a number.
  bool run_function(const BytesView* state, BytesView argument, Bytes& new_state, Bytes& result) const;

  [[nodiscard]] const std::type_info& get_type_info() const { return *info_; }

 private:
  TypeId type_;
  Opcode opcode_;
  const std::type_info* info_;
  OperationFunction function_;
};

/// Returns null if the program has not registered the operation.
const RegisteredOperation* find_operation(TypeId type, Opcode opcode);

/// Throws std::runtime_error if two different types or operations of the program have the same id.
void check_registered_types();

/// Whether a task can store a provisional value in an object with the layout id `type`.
bool can_be_provisional(TypeId type);

/// Replaces the layout ids in `record`, of a shard in a snapshot of version 1, that depended on compiler
/// options. Throws std::runtime_error if it holds an object or an update for which the build that wrote it
/// may have run the operations of another type or used two names for one key, or if that build encoded a type
/// in another way.
void upgrade_version_1_types(Bytes& record);

}  // namespace lifeline::detail
