#include "processes/remote_access.hpp"

#include <algorithm>

#include "os/memory.hpp"

namespace lifeline::detail {

RemoteAccess::RemoteAccess(NodeConnection& connection, OwnedDescriptor bound_cells,
                           std::uint32_t worker_count)
    : WorkerAccess(std::make_shared<ObjectGateway>(), std::make_shared<NodeCaches>(read_allocatable_bytes)),
      connection_(&connection),
      cells_(std::move(bound_cells)),
      worker_count_(std::max(worker_count, 1U)) {}

void RemoteAccess::begin_phase(const Phase& phase) {
  get_gateway().begin_generation(phase.index);  // It drops the constants that are no longer used.
  WorkerAccess::begin_phase(phase);
  loaded_cells_.clear();
  sent_task_byte_count_ = 0;
}

void RemoteAccess::start_call(const CallPointer& call, bool is_set_up) {
  const std::uint64_t call_id = ++call_count_;
  pending_calls_[call_id] = call;
  call_ids_[call.get()] = call_id;
  try {
    connection_->send_message(StartCall{.call_id = call_id,
                                        .key = call->key,
                                        .type = call->type,
                                        .opcode = call->opcode,
                                        .is_read_only = call->is_read_only,
                                        .is_guarded_read = call->is_guarded_read,
                                        .is_set_up = is_set_up,
                                        .home_node_id = call->home_node_id,
                                        .set_up_step = call->set_up_step,
                                        .argument = call->argument,
                                        .running_task = is_set_up ? Bytes() : encode_updating_task(*call)});
  } catch (const ChannelClosed&) {
    connection_->exit_normally();
  }
}

Bytes RemoteAccess::encode_updating_task(const Call& call) {
  const bool is_listed_update = call.opcode == Opcode::update_min || call.opcode == Opcode::update_max ||
                                call.opcode >= Opcode::first_user_opcode;
  if (call.is_read_only || !is_listed_update || sent_task_byte_count_ >= max_hashed_byte_count) {
    return {};
  }
  Bytes task = encode_running_task();
  sent_task_byte_count_ += task.size();
  return task;
}

Bytes RemoteAccess::take_deferred_updates() {
  sent_task_byte_count_ = 0;
  return WorkerAccess::take_deferred_updates();
}

void RemoteAccess::await_call(const Call& call, bool is_blocking) {
  const auto call_id = call_ids_.find(&call);
  if (call_id == call_ids_.end()) {
    return;
  }
  for (CompletedCall& completed : ask_node(AwaitCall{call_id->second, is_blocking}).calls) {
    const CallPointer pending_call = std::move(pending_calls_.at(completed.call_id));
    pending_calls_.erase(completed.call_id);
    call_ids_.erase(pending_call.get());
    pending_call->status = completed.status;
    pending_call->result = std::move(completed.result);
    pending_call->is_done = 1;
  }
}

const BoundCell* RemoteAccess::load_bound(ObjectAddress address, TypeId type,
                                          Bytes (*encode_empty_record)()) {
  const BoundCell*& cell = loaded_cells_[{address, type}];
  if (cell == nullptr) {
    cell = &cells_.get_cell(ask_node(LoadBound{address, type, encode_empty_record()}).cell_index);
  }
  return cell;
}

Bytes RemoteAccess::get_cached_record(ObjectAddress address, RecordScope scope) {
  return ask_node(ReadRecord{address, scope}).record;
}

void RemoteAccess::propose_record(ObjectAddress address, TypeId type, BytesView record) {
  ask_node(ProposeRecord{address, type, Bytes(record)});
}

const CacheHandle* RemoteAccess::load_cache(ObjectAddress address, const void* type,
                                            const CacheLayout& layout) {
  CacheLayout own_layout = layout;
  own_layout.max_bytes /= worker_count_;
  own_layout.memory_divisor *= worker_count_;
  return WorkerAccess::load_cache(address, type, own_layout);
}

ProxyReply RemoteAccess::ask_node(ObjectRequest request) {
  ProxyReply reply;
  try {
    connection_->send_message(std::move(request));
    reply = connection_->get_channel().receive_message<ProxyReply>();
  } catch (
      const ChannelClosed&) {  // It must not unwind a task, which could catch it or wait in a destructor.
    connection_->exit_normally();
  }
  if (reply.exception_message) {
    throw std::runtime_error(*reply.exception_message);
  }
  if (reply.status != CallStatus::ok) {
    throw_object_error(reply.status);
  }
  return reply;
}

}  // namespace lifeline::detail
