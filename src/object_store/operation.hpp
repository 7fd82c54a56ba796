// Operations as they appear in requests, log entries and deferred updates. A batch is their concatenation.
#pragma once

#include "lifeline/detail/callers.hpp"
#include "object_store/type_registry.hpp"

namespace lifeline::detail {

/// Identifies an external client across its sessions and the job's runs. The client draws it at random.
using ClientId = std::uint64_t;

struct OperationHeader {
  ObjectKey key;
  TypeId type = 0;
  std::uint64_t set_up_step = 0;
  Opcode opcode = Opcode::read;
  std::uint32_t argument_size = 0;
};
static_assert(is_raw<OperationHeader>());

/// As OperationHeader::set_up_step in a batch: there is no step, and an UpdateOrigin follows the argument.
inline constexpr std::uint64_t update_origin_marker = UINT64_MAX;

/// Bounds the result of a user's operation, which every replica builds and keeps.
inline constexpr std::size_t max_result_size = 4 * max_object_size;

struct Operation : OperationHeader {
  BytesView argument;
  /// R82: an update with a larger result changes nothing and returns `reply_full`, unless it is harmless to
  /// repeat.
  std::size_t max_update_result_size = SIZE_MAX;
  bool has_failed_trial = false;  ///< R83: the operation is not executed, and returns `allocation_failure`.
  std::optional<UpdateOrigin> origin{};
};

void append_operation(Bytes& batch, OperationHeader header, BytesView argument);
void append_call(Bytes& batch, const Call& call);
Operation make_operation(const Call& call);

/// Calls `visit` for each operation of `batch`. Throws DecodeError.
template <typename Visitor>
void visit_operations(BytesView batch, Visitor visit) {
  for (Decoder decoder(batch); !decoder.get_remainder().empty();) {
    const auto header = decoder.read<OperationHeader>();
    Operation operation{header, decoder.read_raw(header.argument_size)};
    if (header.set_up_step == update_origin_marker) {
      operation.set_up_step = 0;
      operation.origin = decoder.read<UpdateOrigin>();
    }
    visit(operation);
  }
}

/// The results of a batch are concatenated too.
struct OperationResult {
  CallStatus status = CallStatus::ok;
  BytesView bytes;
};

inline constexpr OperationResult allocation_failure{CallStatus::operation_failed, "std::bad_alloc"};

/// Whether an operation with `opcode` runs the user's code, which may need any amount of memory.
inline bool needs_trial(Opcode opcode) {
  return opcode == Opcode::combine || opcode == Opcode::describe || opcode >= Opcode::first_user_opcode;
}

/// Whether every shard executes an operation with `opcode`.
inline bool is_broadcast(Opcode opcode) {
  return opcode == Opcode::destroy_group || opcode == Opcode::find_references ||
         opcode == Opcode::track_references || opcode == Opcode::take_tracked_references;
}

/// Whether `call`, a Call or an Operation, is a task's operation on a table entry, or on a chunk of a
/// constant. Each returns the entry if it exists, so it is harmless to repeat. Set-up code can destroy
/// entries, and must repeat its steps exactly, so it always calls the primary.
inline bool is_entry_call(const auto& call) {
  return call.key.group != 0 && call.set_up_step == 0 &&
         (call.opcode == Opcode::read || call.opcode == Opcode::read_constant ||
          call.opcode == Opcode::get_or_insert);
}

inline bool is_success(CallStatus status) {
  return status == CallStatus::ok || status == CallStatus::became_provisional ||
         status == CallStatus::still_provisional || status == CallStatus::version_1_provisional;
}

struct AddressHash {
  std::size_t operator()(const ObjectAddress& address) const noexcept { return address.id_high; }
};

/// Returns `address` without its home index, as a key under which all references to one object are equal.
inline ObjectAddress remove_home(ObjectAddress address) {
  address.home_index = 0;
  return address;
}

/// Stores the result in `call`, and releases its caller.
void complete_call(Call& call, CallStatus status, BytesView result = {});

}  // namespace lifeline::detail
