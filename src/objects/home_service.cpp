#include "objects/home_service.hpp"

#include <algorithm>
#include <new>
#include <utility>

#include "object_store/request_stream.hpp"
#include "objects/bound_spreader.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

// Senders repeat what these limits drop.
constexpr std::size_t max_request_byte_count = std::size_t{256} << 20U;
constexpr std::size_t max_held_byte_count = std::size_t{16} << 20U;

/// This many expiry intervals outlast the replacement of a silent primary.
constexpr int max_failed_interval_count = 4 / expiry_interval_lease_count;

/// R107: smaller requests are exempt from the limits that follow the node's memory.
constexpr std::size_t min_large_request_bytes = 4096;
constexpr std::uint64_t queued_bytes_per_uncommitted_byte = 4;

std::size_t get_size(const ObjectRequest& request) {
  return 1024 + request.operations.size();
}

bool is_command(const ObjectRequest& request) {
  return request.kind != ObjectRequest::Kind::read_only && request.kind != ObjectRequest::Kind::probe;
}

struct RequestProperties {
  bool needs_trial = false;
  std::uint32_t max_home_index = 0;
  bool updates_incumbent = false;
};

/// Returns nothing if `request` is malformed.
std::optional<RequestProperties> inspect_request(const ObjectRequest& request) {
  const ObjectAddress incumbent_address = make_address("incumbent");
  RequestProperties properties;
  try {
    visit_operations(request.operations.get_view(), [&](const Operation& operation) {
      properties.needs_trial |=
          needs_trial(operation.opcode) && request.kind == ObjectRequest::Kind::in_session;
      properties.updates_incumbent |=
          operation.opcode == Opcode::combine && operation.key.address == incumbent_address;
      if (operation.opcode == Opcode::bind) {
        properties.max_home_index =
            std::max(properties.max_home_index, decode<std::uint32_t>(operation.argument));
      }
    });
  } catch (const DecodeError&) {
    return std::nullopt;
  }
  if (request.kind >= ObjectRequest::Kind::expire_sessions || !request.failed_indices.empty() ||
      request.client) {
    return std::nullopt;
  }
  return properties;
}

/// Whether `request` only reads table entries, and `reply` has all of them.
bool has_only_entry_hits(const ObjectRequest& request, const ObjectReply& reply) {
  bool has_only_hits = true;
  Decoder results(reply.results.get_view());
  visit_operations(request.operations.get_view(), [&](const Operation& operation) {
    has_only_hits = has_only_hits && is_entry_call(operation) && !results.get_remainder().empty() &&
                    results.read<OperationResult>().status == CallStatus::ok;
  });
  return has_only_hits;
}

/// Closes the sessions of departed nodes too, so that the session count follows the member count at any rate
/// of churn.
Bytes encode_opening(ObjectRequest request, NodeId owner, const ObjectMachine& machine, const View& view) {
  SessionOpening opening{.owner = owner};
  if (machine.get_session_count() >= view.members.size()) {
    std::ranges::transform(view.members, std::back_inserter(opening.members), &Member::id);
  }
  request.operations = SharedBytes(encode(opening));
  return encode(request);
}

/// An uncommitted update also occupies memory in the messages to the backups, its result and its reply.
std::uint64_t get_uncommitted_limit(const MemberContext& context) {
  constexpr std::uint64_t limit_divisor = 32;
  constexpr std::uint64_t min_limit_bytes = std::uint64_t{4} << 20U;
  const Member* self = context.get_view().find_member(context.get_self());
  const std::uint64_t memory_bytes = self != nullptr ? self->process.memory_limit_bytes : 0;
  return std::max(memory_bytes / limit_divisor, min_limit_bytes);
}

std::uint64_t get_large_queue_limit(const MemberContext& context) {
  return std::min<std::uint64_t>(get_uncommitted_limit(context) * queued_bytes_per_uncommitted_byte,
                                 max_request_byte_count);
}

/// Returns the size of the queue from which `request` is dropped. R140: `held_byte_count` displaces nothing.
std::uint64_t get_queue_limit(const MemberContext& context, const ObjectRequest& request,
                              std::uint64_t held_byte_count) {
  if (request.operations.size() < min_large_request_bytes) {
    return max_request_byte_count;
  }
  return std::min<std::uint64_t>(get_large_queue_limit(context) + held_byte_count, max_request_byte_count);
}

std::uint64_t count_uncommitted_bytes(const Primary& primary) {
  const Replica& replica = primary.get_replica();
  return replica.count_bytes_between(replica.get_commit_index(), replica.get_last_index());
}

/// R107: whether the update `request` must wait for a commit of `primary`. It never waits for another shard,
/// whose backup may be silent.
bool awaits_commit(const MemberContext& context, const Replication& replication, const Primary& primary,
                   const ObjectRequest& request) {
  if (request.operations.size() < min_large_request_bytes || count_uncommitted_bytes(primary) == 0) {
    return false;
  }
  std::uint64_t byte_count = 0;
  for (const Primary* other : replication.get_primaries(ShardKind::objects)) {
    byte_count += count_uncommitted_bytes(*other);
  }
  return byte_count > get_uncommitted_limit(context);
}

}  // namespace

// R78, R79, R214: no snapshot could save the effect of a client's request, or none before its holders exit.
void HomeService::on_view() {
  const View& view = context_.get_view();
  are_clients_held_ = view.has_unloaded_shard() || view.is_vacating || view.is_private_run;
  log_writer_.on_view(table_);
  transfers_.on_view();
  pacer_.on_view(view, context_.get_self(), context_.get_time());
}

void HomeService::on_connection_lost(const Address& client) {
  reply_gate_.discard_replies(client);
  transfers_.remove_client(client);
}

void HomeService::on_request(Requester requester, ObjectRequest request) {
  if (requester.needs_durable_replies() && transfers_.on_request(requester.address, request)) {
    return;
  }
  const bool is_permitted = !requester.is_monitor || !is_command(request);
  const std::optional<RequestProperties> properties = inspect_request(request);
  if (!is_permitted || !properties ||
      request_byte_count_ >= get_queue_limit(context_, request, held_byte_count_) ||
      pacer_.is_backlogged(request_byte_count_, request.operations.size(), context_.get_time())) {
    messenger_.count_rejection();
    return;
  }
  request_byte_count_ += get_size(request);
  const std::uint64_t stream_hash =
      requester.needs_durable_replies() ? hash_pair(hash_bytes(requester.address), request.shard_index) : 0;
  std::uint64_t arrival_index = ++last_arrival_index_;
  if (const auto entry = dropped_arrival_indices_.find(stream_hash);
      entry != dropped_arrival_indices_.end() && request.kind != ObjectRequest::Kind::acknowledgement) {
    arrival_index = entry->second;
    if (request.kind != ObjectRequest::Kind::probe) {
      dropped_arrival_indices_.erase(entry);
    }
  }
  requests_.insert(std::ranges::upper_bound(requests_, arrival_index, {}, &QueuedRequest::arrival_index),
                   {.requester = std::move(requester),
                    .request = std::move(request),
                    .trial_id = properties->needs_trial ? ++last_trial_id_ : 0,
                    .stream_hash = stream_hash,
                    .arrival_index = arrival_index,
                    .max_home_index = properties->max_home_index,
                    .updates_incumbent = properties->updates_incumbent});
}

// R140: the wait has no bound, so it must leave the queue to tasks.
HomeService::Admission HomeService::decide_admission(const QueuedRequest& queued) {
  const ObjectRequest::Kind kind = queued.request.kind;
  const bool has_space = held_byte_count_ < max_held_byte_count;
  if (has_space && kind != ObjectRequest::Kind::probe) {
    held_byte_count_ += get_size(queued.request);
    if (kind != ObjectRequest::Kind::acknowledgement) {
      held_stream_hashes_.push_back(queued.stream_hash);
    }
    return Admission::hold;
  }
  if (kind == ObjectRequest::Kind::acknowledgement ||
      std::ranges::count(held_stream_hashes_, queued.stream_hash) > 0) {
    return Admission::drop;
  }
  if (!has_space) {
    dropped_arrival_indices_.try_emplace(queued.stream_hash, queued.arrival_index);
  }
  // The reply to a probe makes the client repeat its dropped requests.
  return has_space && !are_clients_held_ ? Admission::answer : Admission::drop;
}

bool HomeService::try_request(const QueuedRequest& queued) {
  const Requester& requester = queued.requester;
  const ObjectRequest& request = queued.request;
  const View& view = context_.get_view();
  const bool is_client = requester.node == NodeId::none;
  // R20: the next run would take back the effect of a request that follows the final capture. Tasks
  // that a further snapshot awaits may go on, since their updates are taken back only together with them.
  const bool is_exempt = is_client ? requester.is_monitor : view.snapshot_origin.has_finishing_leaver;
  if (requester.epoch > view.epoch || (view.has_started_final_snapshot() && !is_exempt)) {
    return false;
  }
  if (requester.needs_durable_replies() && (are_clients_held_ || log_writer_.is_congested() ||
                                            (is_holding_proposals_ && queued.updates_incumbent))) {
    context_.trace_branch("client_request_held");
    if (const Admission admission = decide_admission(queued); admission != Admission::answer) {
      return admission == Admission::drop;
    }
  }
  if (!is_client &&
      (request.phase_index != view.phase.index || view.find_member(requester.node) == nullptr)) {
    context_.trace_branch("rolled_back_request_dropped");
  } else if (!is_client && view.is_round_finished && request.kind == ObjectRequest::Kind::in_session) {
    // R243: the last wave may have passed, and nothing would then confirm a provisional value.
    context_.trace_branch("abandoned_request_dropped");
  } else if (request.shard_index < table_.routes.size() &&
             table_.routes[request.shard_index].primary == context_.get_self()) {
    Primary* primary = replication_.find_serving_primary(table_.routes[request.shard_index].shard);
    if (primary == nullptr || primary->is_congested() || tried_shard_indices_.contains(request.shard_index) ||
        (requester.needs_durable_replies() && awaits_replies(*primary, queued))) {
      return false;
    }
    const bool is_update = request.kind == ObjectRequest::Kind::in_session;
    const bool is_paced = is_update && (!context_.is_due(pacer_.get_resume_time()) ||
                                        awaits_commit(context_, replication_, *primary, request));
    std::optional<std::vector<std::uint32_t>> failed_indices =
        is_paced ? std::nullopt : poll_trial(*primary, queued);
    if (!failed_indices) {
      tried_shard_indices_.insert(request.shard_index);
      return false;
    }
    pacer_.add_update(is_update ? request.operations.size() : 0, context_.get_time());
    ObjectRequest tried_request = request;
    tried_request.failed_indices = std::move(*failed_indices);
    tried_request.phase_index = view.phase.index;
    tried_request.proposer = is_client ? Proposer() : get_proposer(context_, requester.node);
    if (requester.needs_durable_replies() && is_command(request)) {
      tried_request.client = log_writer_.prepare_request(*primary, queued.max_home_index);
      execute_client_request(*primary, requester.address, tried_request);
    } else {
      execute_request(*primary, requester, tried_request);
    }
  } else if (is_client) {
    messenger_.count_rejection();
    hooks_.send_routes(requester.address);
  } else if (requester.is_relayed) {
    // The bundles of the relays make the sender catch up. A rejection would need a connection of its own.
    messenger_.count_rejection();
  } else {
    messenger_.reject_outdated(
        {.id = requester.node, .epoch = requester.epoch, .address = requester.address});
  }
  return true;
}

// R143: a probe must not overtake a batch, but a renewal keeps the session of a waiting client.
bool HomeService::awaits_replies(Primary& primary, const QueuedRequest& queued) {
  const ObjectRequest& request = queued.request;
  if (delayed_stream_hashes_.contains(queued.stream_hash)) {
    return request.kind != ObjectRequest::Kind::acknowledgement || request.lowest_outstanding != 0;
  }
  const bool is_delayed =
      request.kind == ObjectRequest::Kind::in_session &&
      transfers_.must_delay_batch(queued.requester.address, request.shard_index, get_object_machine(primary),
                                  get_uncommitted_limit(context_) * queued_bytes_per_uncommitted_byte);
  if (is_delayed) {
    delayed_stream_hashes_.insert(queued.stream_hash);
  }
  return is_delayed;
}

// R83: whether an allocation fails depends on the process, so the primary decides that for all replicas.
std::optional<std::vector<std::uint32_t>> HomeService::poll_trial(Primary& primary,
                                                                  const QueuedRequest& queued) {
  std::vector<std::uint32_t> failed_indices;
  if (queued.trial_id != 0) {
    ObjectMachine& machine = get_object_machine(primary);
    ShardTrial& current = trials_[queued.request.shard_index];
    if (const Term term = primary.get_config().term; current.id != queued.trial_id || current.term != term) {
      current = {.id = queued.trial_id, .term = term, .trial = machine.start_trial(queued.request)};
    }
    if (!machine.has_finished(current.trial.ticket)) {
      return std::nullopt;
    }
    failed_indices = *current.trial.value;
  }
  if (queued.request.kind == ObjectRequest::Kind::in_session) {
    trials_.erase(queued.request.shard_index);
  }
  return failed_indices;
}

void HomeService::execute_request(Primary& primary, const Requester& requester,
                                  const ObjectRequest& request) {
  ObjectMachine::Result<Execution> result;
  bool needs_confirmations = false;
  if (request.kind == ObjectRequest::Kind::probe) {
    result = std::make_shared<Execution>(Execution{.reply = ObjectReply{.shard_index = request.shard_index,
                                                                        .request_id = request.request_id,
                                                                        .is_probe = true}});
  } else if (request.kind == ObjectRequest::Kind::read_only) {
    ObjectMachine& machine = get_object_machine(primary);
    result = machine.execute_request(request);
    primary.count_request(request.operations.size());
    // A learner may have been promoted in a view that neither node knows, and the sender has not queried it.
    // Neither has it queried an evicted replica, which may have revived the shard.
    const ShardConfig& config = primary.get_config();
    const bool has_queried_replicas = request.queried_version != 0 &&
                                      request.queried_version == config.version && config.learners.empty() &&
                                      config.evicted_replicas.empty();
    // R280: a committed entry is valid even if this primary is deposed.
    const bool is_final = requester.node != NodeId::none && machine.find_strand()->is_idle() &&
                          result->reply && has_only_entry_hits(request, *result->reply);
    needs_confirmations = has_queried_replicas && !is_final;
    if (has_queried_replicas) {
      primary.release_entries();
    } else if (!is_final) {
      // The barrier commits only if this primary was not deposed when it executed the reads.
      primary.append_entry({.kind = LogEntry::Kind::barrier}, Urgency::deferred);
    }
  } else {
    result = submit_request(primary, request, requester.node,
                            requester.is_relayed ? Urgency::deferred : Urgency::immediate);
  }
  primary.call_after_commit([this, requester, needs_confirmations, result = std::move(result)] {
    if (std::optional<ObjectReply> reply = result->reply) {
      reply->needs_confirmations = needs_confirmations;
      send_reply(requester, std::move(*reply));
    }
  });
}

void HomeService::execute_client_request(Primary& primary, const Address& client,
                                         const ObjectRequest& request) {
  const View& view = context_.get_view();
  ObjectMachine::Result<Execution> result =
      submit_request(primary, request, get_client_owner(view.run_id), Urgency::immediate);
  if (request.kind == ObjectRequest::Kind::in_session) {
    transfers_.add_execution(client, request.shard_index, get_object_machine(primary), result);
  }
  primary.call_after_commit([this, client, shard = primary.get_config().id, shard_index = request.shard_index,
                             execution = std::move(result)] {
    transfers_.count_reply(shard_index, execution);
    if (execution->record) {
      log_writer_.queue_record(*execution->record);
    }
    if (execution->reply) {
      reply_gate_.add_reply(client, *execution->reply,
                            {.log_ticket = log_writer_.get_last_ticket(shard),
                             .required_snapshot = execution->required_snapshot});
    }
  });
}

ObjectMachine::Result<Execution> HomeService::submit_request(Primary& primary, const ObjectRequest& request,
                                                             NodeId owner, Urgency urgency) {
  ObjectMachine& machine = get_object_machine(primary);
  primary.submit_command(request.kind == ObjectRequest::Kind::open_session
                             ? encode_opening(request, owner, machine, context_.get_view())
                             : encode_spliced(request),
                         urgency);
  return machine.take_execution();
}

void HomeService::send_reply(const Requester& requester, ObjectReply reply) {
  if (requester.is_relayed) {
    messenger_.send_indirectly(requester.node, reply);
  } else if (requester.node != NodeId::none) {
    messenger_.send(requester.node, reply);
  } else if (requester.is_monitor) {
    messenger_.reply(Sender{.address = requester.address}, reply);
  } else {
    reply_gate_.add_reply(requester.address, std::move(reply), {});
  }
}

std::optional<std::string> HomeService::poll() {
  log_writer_.poll();
  reply_gate_.poll();
  tried_shard_indices_.clear();
  delayed_stream_hashes_.clear();
  held_byte_count_ = 0;
  held_stream_hashes_.clear();
  // Thousands of requests can wait for shards that are congested or not yet serving, and each poll passes all
  // of them.
  std::vector<std::uint8_t> is_shard_blocked(requests_.empty() ? 0 : table_.routes.size());
  std::erase_if(requests_, [&](const QueuedRequest& queued) {
    const std::uint32_t index = queued.request.shard_index;
    const bool is_from_task = queued.requester.node != NodeId::none && index < is_shard_blocked.size();
    if ((is_from_task && is_shard_blocked[index] != 0) || budget_.is_exhausted(context_)) {
      return false;
    }
    if (!try_request(queued)) {
      if (is_from_task) {
        const Primary* primary = replication_.find_serving_primary(table_.routes[index].shard);
        is_shard_blocked[index] = primary == nullptr || primary->is_congested() ? 1 : 0;
      }
      return false;
    }
    budget_.add_bytes(get_size(queued.request));
    request_byte_count_ -= get_size(queued.request);
    return true;
  });
  // The last permit may exceed this half of the queue, and the queue accepts one request beyond its limit.
  transfers_.grant_permits(request_byte_count_, get_large_queue_limit(context_) / 2);
  expire_sessions();
  erase_abandoned_marks();
  std::optional<std::string> failure;
  is_applying_earlier_terms_ = false;
  for (Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    ObjectMachine& machine = get_object_machine(*primary);
    is_applying_earlier_terms_ |= !primary->has_applied_earlier_terms();
    if (std::optional<std::string> cause = machine.get_failure()) {
      failure = std::move(cause);
    }
    machine.update_display_value();
    release_set_up_steps(*primary);
    if (auto updates =
            primary->is_serving() && !primary->is_congested() ? machine.take_bound_updates() : nullptr) {
      // R11: a bound spreads only once its witness is committed.
      primary->call_after_commit(
          [this, phase_index = context_.get_view().phase.index, updates = std::move(updates)] {
            hooks_.announce_bounds(phase_index, *updates);
          });
    }
  }
  return failure;
}

// R105: the records would otherwise stay for the whole round. Small ones are not worth an entry.
void HomeService::release_set_up_steps(Primary& primary) {
  const View& view = context_.get_view();
  if (get_object_machine(primary).has_large_set_up_before(view.phase.index) && primary.is_serving() &&
      !primary.is_congested() && !view.has_started_final_snapshot()) {
    primary.submit_command(encode(ObjectRequest{.kind = ObjectRequest::Kind::release_set_up_steps,
                                                .phase_index = view.phase.index}),
                           Urgency::deferred);
  }
}

bool HomeService::has_abandoned_marks() const {
  return context_.get_view().is_round_finished &&
         std::ranges::any_of(replication_.get_primaries(ShardKind::objects),
                             [](const Primary* primary) { return get_object_machine(*primary).has_marks(); });
}

void HomeService::erase_abandoned_marks() {
  if (!has_abandoned_marks() || !context_.is_due(mark_erasure_time_)) {
    return;
  }
  mark_erasure_time_ = context_.schedule_after(std::chrono::milliseconds(20));
  for (Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    if (primary->is_serving() && !primary->is_congested() && get_object_machine(*primary).has_marks()) {
      primary->submit_command(encode(ObjectRequest{.kind = ObjectRequest::Kind::erase_marks}),
                              Urgency::immediate);
    }
  }
}

void HomeService::expire_sessions() {
  if (table_.routes.empty() || (expiry_time_ != never && !context_.is_due(expiry_time_))) {
    return;
  }
  const bool is_first = expiry_time_ == never;
  const Duration interval = context_.get_settings().lease * expiry_interval_lease_count;
  expiry_time_ = context_.schedule_after(interval);
  // A client cannot renew its session while its requests wait, or the reply that opens the session does.
  const bool are_clients_waiting = are_clients_held_ || log_writer_.is_congested() ||
                                   reply_gate_.has_reply_since(context_.get_time() - interval);
  for (Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    // A shard that has just arrived may have had an expiry on its previous primary.
    const bool is_settled = primary->get_config().term <= make_term(expiry_epoch_);
    if (is_first || !is_settled || are_clients_waiting || context_.get_view().has_started_final_snapshot() ||
        !primary->is_serving()) {
      continue;
    }
    log_writer_.release_records(*primary);
    if (get_object_machine(*primary).get_session_count() > 0) {
      primary->submit_command(encode(ObjectRequest{.kind = ObjectRequest::Kind::expire_sessions}),
                              Urgency::deferred);
    }
  }
  if (held_byte_count_ == 0) {
    dropped_arrival_indices_.clear();  // Those of exited clients would remain.
  }
  expiry_epoch_ = context_.get_view().epoch;
  check_failed_replicas();
}

// R104: a primary with such a failure ends the job. If the job runs on, the allocation has failed on this
// node only, which exits so that its replica is replaced.
void HomeService::check_failed_replicas() {
  const View& view = context_.get_view();
  const bool has_failed_replica = std::ranges::any_of(replication_.get_replicas(), [&](const auto& entry) {
    const ShardConfig* config = view.find_shard(entry.first);
    return config != nullptr && config->kind == ShardKind::objects &&
           static_cast<const ObjectMachine&>(entry.second->get_machine()).may_lack_update();
  });
  failed_interval_count_ = has_failed_replica && !view.has_ended() ? failed_interval_count_ + 1 : 0;
  if (failed_interval_count_ > max_failed_interval_count) {
    throw std::bad_alloc();
  }
}

std::uint64_t HomeService::get_object_count() const {
  std::uint64_t object_count = 0;
  for (const Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    object_count += get_object_machine(*primary).get_object_count();
  }
  return object_count;
}

std::optional<std::string> HomeService::describe_provisional_read() const {
  std::optional<std::string> error;
  for (const Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    error = merge_read_errors(std::move(error), get_object_machine(*primary).describe_provisional_read());
  }
  return error;
}

bool HomeService::has_logged_requests() const {
  return std::ranges::any_of(replication_.get_primaries(ShardKind::objects), [](const Primary* primary) {
    return get_object_machine(*primary).has_logged_requests();
  });
}

std::optional<std::string> HomeService::get_display_value() const {
  for (const Primary* primary : replication_.get_primaries(ShardKind::objects)) {
    if (std::optional<std::string> value = get_object_machine(*primary).get_display_value()) {
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace lifeline::detail
