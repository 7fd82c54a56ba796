#include "processes/object_proxy.hpp"

#include <algorithm>

#include "lifeline/objects/future.hpp"
#include "object_store/operation.hpp"
#include "wire/invariant.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_updated_cell_count = 4096;

/// ObjectAccess::load_bound takes a function without state.
thread_local const Bytes* current_empty_record = nullptr;

}  // namespace

std::optional<ProxyReply> ObjectProxy::serve_request(ObjectRequest request) {
  check_invariant(access_ != nullptr, "only a bag with a service uses objects");
  return std::visit(
      [this]<typename Request>(Request& content) -> std::optional<ProxyReply> {
        if constexpr (std::is_same_v<Request, StartCall>) {
          start_call(std::move(content));
          return std::nullopt;
        } else {
          try {
            return make_reply(content);
          } catch (const ObjectError& error) {  // These are the two errors of a cached record.
            const bool is_cancelled = error.get_name() == get_status_name(CallStatus::cancelled);
            return ProxyReply{.status = is_cancelled ? CallStatus::cancelled : CallStatus::type_mismatch};
          } catch (...) {
            return ProxyReply{.exception_message = describe_current_exception()};
          }
        }
      },
      request);
}

void ObjectProxy::start_call(StartCall request) {
  const CallPointer call = pending_calls_[request.call_id] = std::make_shared<Call>();
  call->key = request.key;
  call->type = request.type;
  call->opcode = request.opcode;
  call->is_read_only = request.is_read_only;
  call->is_guarded_read = request.is_guarded_read;
  call->home_node_id = request.home_node_id;
  call->set_up_step = request.set_up_step;
  call->argument = std::move(request.argument);
  running_task_ = std::move(request.running_task);
  has_changed_objects_ |= !request.is_read_only;
  try {
    access_->start_call(call, request.is_set_up);
  } catch (
      const std::runtime_error&) {  // The service refuses the calls of a task whose result does not count.
    complete_call(*call, CallStatus::cancelled);
  }
}

/// The reply also has the calls that are complete at the front, so a batch of calls needs few round trips.
ProxyReply ObjectProxy::make_reply(const AwaitCall& request) {
  ProxyReply reply;
  const auto take_if_done = [&](auto entry) {
    Call& call = *entry->second;
    if (call.is_done == 0) {
      return false;
    }
    update_cell_of(call.key.address);
    reply.calls.push_back({.call_id = entry->first, .status = call.status, .result = std::move(call.result)});
    pending_calls_.erase(entry);
    return true;
  };
  if (const Call& call = *pending_calls_.at(request.call_id); request.is_blocking && call.is_done == 0) {
    access_->wait_for_call(call);
  }
  take_if_done(pending_calls_.find(request.call_id));
  while (!pending_calls_.empty() && take_if_done(pending_calls_.begin())) {
  }
  return reply;
}

ProxyReply ObjectProxy::make_reply(const LoadBound& request) {
  current_empty_record = &request.empty_record;
  const BoundCell* const source =
      access_->load_bound(request.address, request.type, [] { return *current_empty_record; });
  const auto [entry, is_new] = cell_indices_.emplace(remove_home(request.address), source_cells_.size());
  if (is_new) {
    source_cells_.push_back(source);
  }
  update_cell(entry->second);
  return {.cell_index = entry->second};
}

ProxyReply ObjectProxy::make_reply(const ReadRecord& request) {
  Bytes record = access_->get_cached_record(request.address, request.scope);
  update_cell_of(request.address);
  return {.record = std::move(record)};
}

ProxyReply ObjectProxy::make_reply(const ProposeRecord& request) {
  has_changed_objects_ = true;
  access_->propose_record(request.address, request.type, request.record);
  update_cell_of(request.address);
  return {};
}

void ObjectProxy::update_cells() {
  for (std::size_t count = std::min(source_cells_.size(), max_updated_cell_count); count > 0; --count) {
    next_cell_index_ = (next_cell_index_ + 1) % source_cells_.size();
    update_cell(next_cell_index_);
  }
}

/// Relaxed: a bound carries no other data.
void ObjectProxy::update_cell(std::size_t index) {
  cells_->get_cell(index).store(source_cells_[index]->load(std::memory_order_relaxed),
                                std::memory_order_relaxed);
}

void ObjectProxy::update_cell_of(const ObjectAddress& address) {
  if (const auto entry = cell_indices_.find(remove_home(address)); entry != cell_indices_.end()) {
    update_cell(entry->second);
  }
}

void ObjectProxy::finish_calls() {
  for (const auto& [call_id, call] : std::exchange(pending_calls_, {})) {
    call->is_done.wait(0);
  }
}

}  // namespace lifeline::detail
