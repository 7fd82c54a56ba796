#include "objects/hedged_reader.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

constexpr Duration min_hedge_delay = std::chrono::milliseconds(10);
/// One of any two replicas is not the silent one.
constexpr std::size_t hedged_replica_count = 2;
constexpr std::size_t max_lookup_size = 1024;

/// Completes the call for which a proxy stands, unless a replica has done so.
struct ResultForwarder {
  CallPointer origin;

  void operator()(const Call& proxy) const {
    if (origin->is_done == 0) {
      complete_call(*origin, proxy.status, proxy.result);
    }
  }
};

CallPointer make_proxy(const CallPointer& call) {
  CallPointer proxy = make_call(call->key, call->type, call->opcode, call->argument);
  proxy->on_done = ResultForwarder{call};
  return proxy;
}

}  // namespace

HedgedReader::HedgedReader(MemberContext& context, Messenger& messenger, CallRouter& router,
                           const RequestLoad& load, PageFetcher& pages)
    : context_(context), messenger_(messenger), router_(router), load_(load), pages_(pages) {
  messenger.register_handler(this, &HedgedReader::on_entry_reply);
}

// A proxy copies the argument on the network thread.
bool HedgedReader::can_hedge(const Call& call) const {
  return is_entry_call(call) && call.argument.size() <= TablePage::max_entry_size &&
         (call.is_read_only || context_.get_time() >= insertion_hedge_time_) &&
         call.on_done.target<ResultForwarder>() == nullptr;
}

void HedgedReader::submit_call(CallPointer call) {
  if (can_hedge(*call)) {
    check_time_ = std::min(check_time_, context_.get_time() + min_hedge_delay);
    const std::optional<std::uint32_t> index =
        stall_times_.empty() ? std::nullopt : router_.get_routes().find_shard_index(call->key.address);
    if (const auto stall = index ? stall_times_.find(*index) : stall_times_.end();
        stall != stall_times_.end() && stall->second == router_.get_stall_time(*index)) {
      return unsent_calls_[*index].push_back(std::move(call));
    }
  }
  router_.submit_call(std::move(call));
}

// Beside a silent replica the others answer at once. If they are slow too, further requests only add load.
Duration HedgedReader::get_hedge_delay() const {
  const auto age_s = std::chrono::floor<std::chrono::seconds>(context_.get_time() - latency_time_).count();
  return min_hedge_delay + std::max(4 * latency_ / (1 + age_s), router_.get_tolerated_stall());
}

void HedgedReader::record_latency(Lookup& lookup) {
  if (!std::exchange(lookup.has_latency, true)) {
    latency_time_ = context_.get_time();
    latency_ = std::min(latency_time_ - lookup.send_time, context_.get_settings().get_retry_interval());
  }
}

void HedgedReader::check_stalls() {
  std::erase_if(stall_times_,
                [this](const auto& entry) { return entry.second != router_.get_stall_time(entry.first); });
  const Duration delay = get_hedge_delay();
  const Time latest_stall_time = context_.get_time() - delay;
  for (const std::uint32_t index : router_.get_busy_shard_indices()) {
    if (const Time stall_time = router_.get_stall_time(index);
        stall_time <= latest_stall_time && !stall_times_.contains(index)) {
      stall_times_[index] = stall_time;
      hedge_pending_calls(index);
    }
  }
  // The routes to both replicas may have one silent relay in common.
  for (auto& [request_id, lookup] : lookups_) {
    if (lookup.is_relayed && !lookup.has_latency && lookup.send_time <= latest_stall_time) {
      context_.trace_branch("hedged_read_bypasses_relays");
      lookup.is_relayed = false;
      send_request(request_id, lookup);
    }
  }
  check_time_ = router_.is_idle() && lookups_.empty()
                    ? never
                    : context_.schedule_after(std::max(min_hedge_delay / 2, delay / 8));
}

void HedgedReader::hedge_pending_calls(std::uint32_t shard_index) {
  std::vector<CallPointer> calls;
  router_.visit_calls(shard_index, [&](CallPointer& call) {
    if (can_hedge(*call)) {
      calls.push_back(std::exchange(call, make_proxy(call)));
    }
  });
  send_lookups(shard_index, calls, true);
}

void HedgedReader::send_lookups(std::uint32_t shard_index, const std::vector<CallPointer>& calls,
                                bool is_routed) {
  for (std::size_t first = 0; first < calls.size(); first += max_lookup_size) {
    const auto part = calls | std::views::drop(first) | std::views::take(max_lookup_size);
    Lookup lookup{.shard_index = shard_index,
                  .calls = {part.begin(), part.end()},
                  .is_relayed = load_.allows_relays(),
                  .is_routed = is_routed,
                  .send_time = context_.get_time()};
    if (send_request(++last_request_id_, lookup)) {
      lookups_[last_request_id_] = std::move(lookup);
    } else {
      route_incomplete_calls(lookup);
    }
  }
}

bool HedgedReader::send_request(std::uint64_t request_id, const Lookup& lookup) {
  const Route& route = router_.get_routes().routes[lookup.shard_index];
  EntryRequest request{
      .phase_index = context_.get_view().phase.index, .request_id = request_id, .shard = route.shard};
  for (const CallPointer& call : lookup.calls) {
    request.names.push_back({call->key, call->type});
  }
  // A leaver needs its link for its copies, and so does the only replica, which has the calls already.
  std::vector<NodeId> replicas = route.backups.empty() ? std::vector<NodeId>() : route.list_replicas();
  std::erase_if(replicas, [this](NodeId id) { return context_.get_view().find_member(id)->is_leaving; });
  for (const NodeId replica : replicas | std::views::take(hedged_replica_count)) {
    lookup.is_relayed ? messenger_.send_indirectly(replica, request) : messenger_.send(replica, request);
  }
  return !replicas.empty();
}

void HedgedReader::route_incomplete_calls(Lookup& lookup) {
  if (!std::exchange(lookup.is_routed, true)) {
    for (const CallPointer& call : lookup.calls) {
      if (call->is_done == 0) {
        router_.submit_call(make_proxy(call));
      }
    }
  }
}

// Only the primary can tell that an entry is absent.
void HedgedReader::on_entry_reply(const Sender& sender, const EntryReply& reply) {
  const auto entry = lookups_.find(reply.request_id);
  if (entry == lookups_.end()) {
    return;
  }
  Lookup& lookup = entry->second;
  record_latency(lookup);
  for (std::size_t index = 0; index < std::min(lookup.calls.size(), reply.entries.size()); ++index) {
    Call& call = *lookup.calls[index];
    if (const std::optional<Bytes>& value = reply.entries[index]; value && call.is_done == 0) {
      context_.trace_branch("entry_read_from_any_replica");
      if (call.opcode == Opcode::read) {
        pages_.on_remote_hit(call, value->size(), sender.id);
      }
      complete_call(call, CallStatus::ok, *value);
    } else if (!value && !call.is_read_only) {
      insertion_hedge_time_ = context_.get_time() + context_.get_settings().lease;
    }
  }
  route_incomplete_calls(lookup);
  if (std::ranges::all_of(lookup.calls, [](const CallPointer& call) { return call->is_done != 0; })) {
    lookups_.erase(entry);
  }
}

void HedgedReader::poll() {
  for (const auto& [shard_index, calls] : std::exchange(unsent_calls_, {})) {
    send_lookups(shard_index, calls, false);
  }
  const Duration timeout = context_.get_settings().get_retry_interval() + (2 * router_.get_tolerated_stall());
  for (; !lookups_.empty() && context_.is_due(lookups_.begin()->second.send_time + timeout);
       lookups_.erase(lookups_.begin())) {
    record_latency(lookups_.begin()->second);
    route_incomplete_calls(lookups_.begin()->second);
  }
  if (context_.is_due(check_time_)) {
    check_stalls();
  }
}

void HedgedReader::cancel_calls() {
  const auto cancel_all = [](const std::vector<CallPointer>& calls) {
    for (const CallPointer& call : calls) {
      if (call->is_done == 0) {
        complete_call(*call, CallStatus::cancelled);
      }
    }
  };
  for (const auto& [shard_index, calls] : std::exchange(unsent_calls_, {})) {
    cancel_all(calls);
  }
  for (const auto& [request_id, lookup] : std::exchange(lookups_, {})) {
    cancel_all(lookup.calls);
  }
}

}  // namespace lifeline::detail
