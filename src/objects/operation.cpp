#include "objects/operation.hpp"

#include <unordered_map>

#include "lifeline/objects/register.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {
namespace {

std::unordered_map<std::uint64_t, OperationFunction>& get_registry() {
  static auto* const registry = new std::unordered_map<std::uint64_t, OperationFunction>();
  return *registry;
}

}  // namespace

bool register_operation(TypeId type, Opcode opcode, OperationFunction function) noexcept {
  get_registry().emplace(mix_hash(type, to_number(opcode)), function);
  return true;
}

OperationFunction find_operation(TypeId type, Opcode opcode) {
  // Every job serves the integers of `lifeline client`.
  using Integer = std::int64_t;
  require_operations<register_type_id<Integer>, Integer, DescribeOperation<Integer>,
                     ArithmeticOperation<Integer, Opcode::fetch_add>,
                     ArithmeticOperation<Integer, Opcode::update_min>,
                     ArithmeticOperation<Integer, Opcode::update_max>>();
  const auto entry = get_registry().find(mix_hash(type, to_number(opcode)));
  return entry == get_registry().end() ? nullptr : entry->second;
}

void append_operation(Bytes& batch, OperationHeader header, BytesView argument) {
  header.argument_size = static_cast<std::uint32_t>(argument.size());
  Encoder(batch).write(header);
  batch.append(argument);
}

void append_deferred_update(Bytes& batch, const ObjectAddress& address, TypeId type, BytesView operand) {
  append_operation(batch, {.key = {.address = address}, .type = type, .opcode = Opcode::combine}, operand);
}

Operation make_operation(const Call& call) {
  return {{.key = call.key, .type = call.type, .set_up_step = call.set_up_step, .opcode = call.opcode},
          call.argument};
}

Bytes combine_states(TypeId type, BytesView state, BytesView operand) {
  const OperationFunction combine = find_operation(type, Opcode::combine);
  if (combine == nullptr) {
    throw_object_error(CallStatus::unknown_operation);
  }
  Bytes new_state;
  Bytes result;
  combine(&state, operand, new_state, result);
  return new_state;
}

void complete_call(Call& call, CallStatus status, BytesView result) {
  call.status = status;
  call.result = result;
  if (call.on_done) {
    std::exchange(call.on_done, nullptr)(call);
  }
  // Release: the caller reads the result after it has seen the flag.
  call.is_done.store(1, std::memory_order_release);
  call.is_done.notify_all();
}

}  // namespace lifeline::detail
