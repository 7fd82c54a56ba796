#include "lifeline/objects/constant.hpp"

#include <deque>

#include "object_access/worker_access.hpp"
#include "object_store/type_registry.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {
namespace {

/// Bounds the memory of one transfer.
constexpr std::size_t max_pending_chunk_count = 64;

CallPointer make_chunk_call(ConstantHandle handle, std::uint32_t index, Opcode opcode, Bytes argument = {}) {
  return make_call(make_entry_key(handle.get_address(), encode(index)), constant_chunk_type, opcode,
                   std::move(argument));
}

/// Returns whether none of the chunks existed.
bool create_chunks(Caller caller, ConstantHandle handle, BytesView bytes) {
  bool is_new = true;
  std::deque<Future<bool>> futures;
  for (std::uint32_t index = 0; index < handle.chunk_count || !futures.empty();) {
    if (index < handle.chunk_count && futures.size() < max_pending_chunk_count) {
      CallPointer call = make_chunk_call(handle, index, Opcode::create,
                                         Bytes(bytes.substr(index * piece_bytes, piece_bytes)));
      futures.push_back(caller.start_call<bool>(std::move(call), [](const Call& creation) {
        return creation.status != CallStatus::already_exists && get_call_result(creation).empty();
      }));
      ++index;
    } else {
      is_new &= futures.front().get_result();
      futures.pop_front();
    }
  }
  return is_new;
}

}  // namespace

ConstantHandle store_constant(SetupCaller caller, const ObjectType& type, BytesView bytes) {
  // Where it suffices, the layout id gives the address that a snapshot of version 1 has in its set-up steps.
  const ObjectAddress address =
      make_address(bytes, is_shared_layout(type.layout_id) ? type.id : type.layout_id);
  const ConstantHandle handle{.id_high = address.id_high,
                              .id_low = address.id_low,
                              .chunk_count = static_cast<std::uint32_t>((bytes.size() / piece_bytes) + 1)};
  auto& collector = static_cast<WorkerAccess&>(caller.get_call_executor()).get_constant_collector();
  if (collector) {
    collector->agree_on_constant(handle);
  }
  if (create_chunks(caller, handle, bytes) && collector) {
    collector->add_constant(handle, bytes);
  }
  return handle;
}

ConstantReader::ConstantReader(Caller caller, ConstantHandle handle, Opcode opcode)
    : caller_(caller), handle_(handle), opcode_(opcode) {
  if (handle.chunk_count == 0) {
    throw_object_error(CallStatus::null_reference);
  }
}

// The argument of `read_constant` tells the node from where to fetch the chunk. A step of set-up code has
// none.
BytesView ConstantReader::read_chunk() {
  if (!futures_.empty()) {
    futures_.pop_front();
  }
  while (started_count_ < handle_.chunk_count && futures_.size() < max_pending_chunk_count) {
    Bytes argument = opcode_ == Opcode::read_constant ? encode(handle_.chunk_count) : Bytes();
    futures_.push_back(caller_.start_call<BytesView>(
        make_chunk_call(handle_, started_count_++, opcode_, std::move(argument)), &get_call_result));
  }
  return futures_.empty() ? BytesView() : futures_.front().get_result();
}

Bytes ConstantReader::read_remainder() {
  Bytes bytes;
  bytes.reserve(handle_.chunk_count > 1 ? handle_.chunk_count * piece_bytes : 0);
  for (BytesView chunk = read_chunk(); !chunk.empty(); chunk = read_chunk()) {
    bytes.append(chunk);
  }
  return bytes;
}

CallPointer make_destruction_call(ConstantHandle handle) {
  return make_chunk_call(handle, 0, Opcode::destroy_group);
}

}  // namespace lifeline::detail
