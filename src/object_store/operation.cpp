#include "object_store/operation.hpp"

#include <utility>

#include "object_store/object_names.hpp"
#include "object_store/uncommitted_updates.hpp"

namespace lifeline::detail {

void append_operation(Bytes& batch, OperationHeader header, BytesView argument) {
  header.argument_size = static_cast<std::uint32_t>(argument.size());
  Encoder(batch).write(header);
  batch.append(argument);
}

void append_deferred_update(Bytes& batch, const ObjectAddress& address, TypeId type, BytesView operand) {
  append_operation(batch, {.key = {.address = address}, .type = type, .opcode = Opcode::combine}, operand);
}

void append_call(Bytes& batch, const Call& call) {
  Operation operation = make_operation(call);
  if (!call.origin) {
    return append_operation(batch, operation, call.argument);
  }
  operation.set_up_step = update_origin_marker;
  append_operation(batch, operation, call.argument);
  Encoder(batch).write(*call.origin);
}

Operation make_operation(const Call& call) {
  Operation operation{
      {.key = call.key, .type = call.type, .set_up_step = call.set_up_step, .opcode = call.opcode},
      call.argument};
  operation.origin = call.origin;
  return operation;
}

void complete_call(Call& call, CallStatus status, BytesView result) {
  if (status == CallStatus::needs_confirmation) {
    const auto unconfirmed = decode<UnconfirmedResult>(result);
    if (call.on_unconfirmed) {
      call.on_unconfirmed(call, result);
    }
    status = unconfirmed.result.status;
    result = unconfirmed.result.bytes;
  }
  // No later task may ever confirm such a value, so the job fails now, while its snapshot can still be
  // resumed.
  const bool is_refused_read = status == CallStatus::version_1_provisional && call.on_provisional &&
                               call.argument != witness_read_argument;
  call.status = is_success(status) && !is_refused_read ? CallStatus::ok : status;
  call.result = result;
  if (is_refused_read) {
    call.result = describe_object(call.key.address.id_high);
  }
  if (call.status != status && call.on_provisional) {
    call.on_provisional(call, status == CallStatus::became_provisional);
  }
  if (call.on_done) {
    std::exchange(call.on_done, nullptr)(call);
  }
  // Release: the caller reads the result after it has seen the flag.
  call.is_done.store(1, std::memory_order_release);
  call.is_done.notify_all();
}

}  // namespace lifeline::detail
