#include "lifeline/objects/constant.hpp"

#include <deque>

#include "objects/type_registry.hpp"
#include "objects/worker_access.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {
namespace {

/// Bounds the memory of one transfer.
constexpr std::size_t max_pending_chunk_count = 64;

CallPointer make_chunk_call(ConstantHandle handle, std::uint32_t index, Opcode opcode, Bytes argument = {}) {
  return make_call(make_entry_key(handle.get_address(), encode(index)), constant_chunk_type, opcode,
                   std::move(argument));
}

/// Pipelines the call that `make_indexed_call` returns for each chunk, and concatenates the results. The
/// creation of a chunk has a result only if the chunk existed.
template <typename CallFactory>
Bytes transfer_chunks(Caller caller, ConstantHandle handle, CallFactory make_indexed_call) {
  Bytes results;
  std::deque<Future<BytesView>> futures;
  for (std::uint32_t index = 0; index < handle.chunk_count || !futures.empty();) {
    if (index < handle.chunk_count && futures.size() < max_pending_chunk_count) {
      futures.push_back(caller.start_call<BytesView>(make_indexed_call(index++), [](const Call& call) {
        return call.status == CallStatus::already_exists ? BytesView("exists") : get_call_result(call);
      }));
    } else {
      results.append(futures.front().get_result());
      futures.pop_front();
    }
  }
  return results;
}

}  // namespace

ConstantHandle store_constant(SetupCaller caller, const ObjectType& type, BytesView bytes) {
  // Where it suffices, the layout id gives the address that a snapshot of version 1 has in its set-up steps.
  const ObjectAddress address =
      make_address(bytes, is_shared_layout(type.layout_id) ? type.id : type.layout_id);
  const ConstantHandle handle{.id_high = address.id_high,
                              .id_low = address.id_low,
                              .chunk_count = static_cast<std::uint32_t>((bytes.size() / piece_bytes) + 1)};
  const Bytes results = transfer_chunks(caller, handle, [&](std::uint32_t index) {
    return make_chunk_call(handle, index, Opcode::create,
                           Bytes(bytes.substr(index * piece_bytes, piece_bytes)));
  });
  if (auto& collector = static_cast<WorkerAccess&>(caller.get_call_executor()).get_constant_collector();
      collector && results.empty()) {
    collector->add_constant(handle, bytes);
  }
  return handle;
}

Bytes fetch_constant(Caller caller, ConstantHandle handle, Opcode opcode) {
  if (handle.chunk_count == 0) {
    throw_object_error(CallStatus::null_reference);
  }
  return transfer_chunks(caller, handle,
                         [&](std::uint32_t index) { return make_chunk_call(handle, index, opcode); });
}

CallPointer make_destruction_call(ConstantHandle handle) {
  return make_chunk_call(handle, 0, Opcode::destroy_group);
}

}  // namespace lifeline::detail
