#include "object_store/request_stream.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

constexpr int query_pause_lease_count = 8;
constexpr int renewal_lease_count = 2;
/// R82: if its acknowledgement was lost, a session with large replies can expire after eight idle leases.
constexpr int acknowledged_session_lease_count = 4;
constexpr std::size_t max_batch_count = 4;
constexpr std::size_t max_batch_size = std::size_t{64} << 10U;

using Kind = ObjectRequest::Kind;

bool is_combinable_read(const Call& call) {
  return call.opcode == Opcode::read && call.set_up_step == 0;
}

}  // namespace

void RequestStream::form_batch(const StreamSettings& settings) {
  Batch& batch = batches_.emplace_back();
  bool needs_session = settings.is_client && !settings.is_monitor;
  bool has_insertion = false;
  std::size_t size = 0;
  for (; !queue_.empty() && size < max_batch_size; queue_.pop_front()) {
    const Call& call = *queue_.front();
    const bool is_insertion = !call.is_read_only && !settings.is_client && is_entry_call(call);
    has_insertion |= is_insertion;
    needs_session |= (!call.is_read_only && !is_insertion) || call.set_up_step != 0;
    size += sizeof(OperationHeader) + call.argument.size();
    batch.entries.push_back({.call = std::move(queue_.front())});
  }
  if (!settings.is_client) {
    // The calls of tasks are concurrent, so equal reads can become neighbors and share one operation.
    const auto reads = std::ranges::stable_partition(
        batch.entries, [](const Entry& entry) { return !is_combinable_read(*entry.call); });
    const auto get_target = [](const Entry& entry) { return std::tie(entry.call->key, entry.call->type); };
    std::ranges::sort(reads, {}, get_target);
    for (auto entry = reads.begin(); entry != reads.end(); ++entry) {
      entry->is_combined = entry != reads.begin() && get_target(*entry) == get_target(*(entry - 1));
    }
  }
  Bytes operations;
  operations.reserve(size);
  for (const Entry& entry : batch.entries) {
    if (!entry.is_combined) {
      append_call(operations, *entry.call);
    }
  }
  batch.is_ordered = settings.is_monitor && !needs_session;
  batch.needs_session = needs_session;
  batch.request = {.kind = needs_session || has_insertion ? Kind::in_session : Kind::read_only,
                   .shard_index = shard_index_,
                   .range_depth = range_.depth,
                   .phase_index = settings.phase_index,
                   .client_id = settings.client_id,
                   .operations = SharedBytes(std::move(operations))};
}

/// Returns false if the batch must wait for a session.
bool RequestStream::number_batch(Batch& batch) {
  if (batch.needs_session) {
    if (session_ == 0) {
      return false;
    }
    batch.request.session = session_;
    batch.request.sequence = ++last_sequence_;
  }
  batch.request.request_id = ++last_request_id_;
  return true;
}

// A shard that lacks room for a result may execute nothing for a long time, so such retries are spaced.
void RequestStream::requeue_refused_calls(Time now, Duration retry_interval) {
  if (refused_calls_.empty() || !batches_.empty() || has_shard_split_ ||
      (!has_new_result_ && now < requeue_time_ + retry_interval)) {
    return;
  }
  queue_.insert(queue_.begin(), refused_calls_.begin(), refused_calls_.end());
  refused_calls_.clear();
  has_new_result_ = false;
  requeue_time_ = now;
}

std::size_t RequestStream::count_calls() const {
  std::size_t call_count = refused_calls_.size() + queue_.size();
  for (const Batch& batch : batches_) {
    call_count += batch.entries.size();
  }
  return call_count;
}

std::uint64_t RequestStream::get_lowest_outstanding() const {
  if (!refused_calls_.empty() && range_.depth != earlier_run_depth) {
    return 0;  // R81: the shard must keep the partial reply, because of which it refuses the later batches.
  }
  const auto batch = std::ranges::find_if(batches_, &Batch::needs_session);
  return batch == batches_.end() ? 0 : batch->request.sequence;
}

Time RequestStream::poll(Time now, const Route& route, const StreamSettings& settings, RequestSender& sender,
                         bool may_form_batch) {
  const Duration retry_interval = settings.lease / 16;
  const Duration stall_timeout = std::max(retry_interval, settings.tolerated_stall);
  const int max_idle_lease_count =
      has_unconfirmed_acknowledgement_ ? acknowledged_session_lease_count : session_lease_count / 2;
  if (batches_.empty() && now - session_use_time_ > settings.lease * max_idle_lease_count) {
    session_ = 0;
  }
  const bool is_new_term = std::exchange(term_, route.term) != route.term;
  if (std::exchange(has_progressed_, false) || batches_.empty() || is_new_term) {
    progress_time_ = now;
    probe_time_ = now + stall_timeout;
  }
  requeue_refused_calls(now, retry_interval);
  while (may_form_batch && !queue_.empty() && batches_.size() < max_batch_count && refused_calls_.empty() &&
         route.range == range_) {
    form_batch(settings);
  }
  if (route.primary == NodeId::none) {
    return never;
  }
  // R82: a client that receives its results slowly must not look like a killed one.
  const bool needs_renewal = settings.is_client && session_ != 0 && !batches_.empty() &&
                             batches_.front().request.request_id != 0 &&
                             now - session_use_time_ >= settings.lease * renewal_lease_count;
  if (needs_renewal || needs_acknowledgement()) {
    session_use_time_ = now;
    has_unconfirmed_acknowledgement_ |= !needs_renewal;
    unacknowledged_bytes_ = needs_renewal ? unacknowledged_bytes_ : 0;
    sender.send_request(route, {.kind = Kind::acknowledgement,
                                .shard_index = shard_index_,
                                .session = session_,
                                .lowest_outstanding = needs_renewal ? 0 : last_sequence_ + 1,
                                .phase_index = settings.phase_index});
  }
  const bool is_new_version = std::exchange(version_, route.version) != route.version;
  const bool is_probe_due = now >= probe_time_;
  if (now - progress_time_ >= stall_timeout) {
    sender.on_stall(route);
  }
  permit_request_time_ = is_new_term ? now : permit_request_time_;
  bool has_repeated_batch = false;
  bool has_withheld_batch = false;
  for (Batch& batch : batches_) {
    if (has_repeated_batch && batch.is_ordered) {
      // Without a session, only a new execution orders these reads after the repeated ones.
      batch.request.request_id = 0;
      batch.results.reset();
    }
    const bool is_new = batch.request.request_id == 0;
    if (is_new && !number_batch(batch)) {
      if (opening_request_id_ == 0 || is_new_term || opening_preceding_id_ < answered_probe_id_) {
        opening_request_id_ = opening_request_id_ == 0 ? ++last_request_id_ : opening_request_id_;
        opening_preceding_id_ = last_request_id_;
        sender.send_request(route, {.kind = Kind::open_session,
                                    .shard_index = shard_index_,
                                    .request_id = opening_request_id_,
                                    .phase_index = settings.phase_index});
      }
      break;
    }
    const bool has_outdated_query = is_new_version && !batch.unconfirmed_backups.empty();
    const bool is_lost = batch.preceding_id < answered_probe_id_;
    if (is_new || (!batch.results && (batch.is_withheld || is_new_term || has_outdated_query || is_lost))) {
      has_withheld_batch = has_withheld_batch || !poll_permit(now, batch, route, settings, sender);
      batch.is_withheld = has_withheld_batch;
      if (batch.is_withheld) {
        continue;
      }
      has_repeated_batch |= !is_new;
      batch.request.lowest_outstanding = get_lowest_outstanding();
      if (batch.needs_session) {
        session_use_time_ = now;
        unacknowledged_bytes_ = batch.request.lowest_outstanding == 0 ? unacknowledged_bytes_ : 0;
      }
      if (batch.unconfirmed_results && !has_outdated_query) {
        query_resume_time_ = now + (settings.lease * query_pause_lease_count);
      }
      send_batch(
          batch,
          is_new && !settings.is_client && batch.request.kind == Kind::read_only && now >= query_resume_time_,
          route, sender);
    }
  }
  if (is_probe_due) {
    probe_time_ = now + std::min(now - progress_time_, settings.lease / 2);
    sender.send_request(route, {.kind = Kind::probe,
                                .shard_index = shard_index_,
                                .request_id = ++last_request_id_,
                                .phase_index = settings.phase_index});
  }
  return std::min(probe_time_, now + retry_interval);
}

/// Returns whether `batch` may be sent now. The home forgets a request for a permit after a lease.
bool RequestStream::poll_permit(Time now, const Batch& batch, const Route& route,
                                const StreamSettings& settings, RequestSender& sender) {
  const std::size_t size = batch.request.operations.size();
  if (!settings.is_client || !batch.needs_session || size < min_bulk_transfer_size ||
      std::exchange(has_permit_, false)) {
    return true;
  }
  if (permit_request_id_ == 0 || now >= permit_request_time_) {
    permit_request_id_ = permit_request_id_ == 0 ? ++last_request_id_ : permit_request_id_;
    permit_request_time_ = now + (settings.lease / 4);
    sender.send_request(route, {.kind = Kind::probe,
                                .shard_index = shard_index_,
                                .request_id = permit_request_id_,
                                .sequence = size,
                                .phase_index = settings.phase_index});
  }
  return false;
}

/// A repeated request never queries, so all confirmations of a request id belong to one version.
void RequestStream::send_batch(Batch& batch, bool queries_backups, const Route& route,
                               RequestSender& sender) {
  batch.request.queried_version = queries_backups ? route.version : 0;
  batch.preceding_id = last_request_id_;
  if (queries_backups) {
    batch.unconfirmed_backups = route.backups;
  }
  sender.send_request(route, batch.request);
}

void RequestStream::on_confirmation(NodeId backup, std::uint64_t request_id, const ResultHandler& on_result) {
  for (Batch& batch : batches_) {
    if (batch.request.request_id == request_id && std::erase(batch.unconfirmed_backups, backup) > 0 &&
        batch.unconfirmed_backups.empty() && batch.unconfirmed_results && !batch.results) {
      batch.results = batch.unconfirmed_results;
      has_progressed_ = true;
    }
  }
  complete_batches(on_result);
}

void RequestStream::on_reply(ObjectReply reply, const StreamSettings& settings,
                             const ResultHandler& on_result) {
  if (reply.request_id == 0) {
    return;
  }
  if (reply.request_id == permit_request_id_) {
    permit_request_id_ = 0;
    has_permit_ = true;
    return;
  }
  if (reply.is_probe) {
    answered_probe_id_ = std::max(answered_probe_id_, reply.request_id);
    return;
  }
  if (reply.request_id == opening_request_id_) {
    session_ = decode<SessionId>(reply.results.get_view());
    opening_request_id_ = last_sequence_ = 0;
    has_progressed_ = true;
    return;
  }
  const auto batch = std::ranges::find(batches_, reply.request_id,
                                       [](const Batch& other) { return other.request.request_id; });
  if (batch == batches_.end() || batch->results) {
    return;
  }
  if (reply.needs_confirmations && !batch->unconfirmed_backups.empty()) {
    batch->unconfirmed_results = std::move(reply.results);
    return;
  }
  has_progressed_ = true;
  batch->results = std::move(reply.results);
  if (reply.is_session_unknown) {
    batch->results.reset();
    on_unknown_session(settings, on_result);
  }
  complete_batches(on_result);
}

void RequestStream::complete_batches(const ResultHandler& on_result) {
  while (!batches_.empty() && batches_.front().results) {
    const Batch answered = std::move(batches_.front());
    batches_.pop_front();
    has_unconfirmed_acknowledgement_ &= !answered.needs_session || answered.request.lowest_outstanding == 0;
    has_shard_split_ |= answered.results->empty();
    unacknowledged_bytes_ += answered.needs_session ? answered.results->size() : 0;
    const BytesView results =
        answered.is_ordered && !refused_calls_.empty() ? BytesView() : answered.results->get_view();
    Decoder decoder(results);
    if (is_partial_reply(results)) {
      decoder.read<OperationResult>();
    }
    std::optional<OperationResult> result;
    for (const Entry& entry : answered.entries) {
      if (!entry.is_combined) {
        result =
            decoder.get_remainder().empty() ? std::nullopt : std::optional(decoder.read<OperationResult>());
      }
      if (result) {
        has_new_result_ = true;
        on_result(entry.call, *result);
      } else {
        refused_calls_.push_back(entry.call);
      }
    }
  }
}

void RequestStream::on_unknown_session(const StreamSettings& settings, const ResultHandler& on_result) {
  std::vector<CallPointer> calls;
  take_calls(calls, true);
  for (CallPointer& call : calls) {
    settings.is_client ? on_result(call, {CallStatus::unknown_session}) : push_call(std::move(call));
  }
}

void RequestStream::begin_run() {
  range_.depth = earlier_run_depth;
  term_ = 0;
  for (Batch& batch : batches_) {
    batch.request.range_depth = earlier_run_depth;
    batch.request.operations = {};
  }
}

std::vector<CallPointer> RequestStream::change_range(HashRange range) {
  range_ = range;
  std::vector<CallPointer> calls;
  take_calls(calls, false);
  return calls;
}

void RequestStream::visit_calls(const std::function<void(CallPointer&)>& visit) {
  std::ranges::for_each(refused_calls_, visit);
  for (Batch& batch : batches_) {
    std::ranges::for_each(batch.entries, visit, &Entry::call);
  }
  std::ranges::for_each(queue_, visit);
}

void RequestStream::take_calls(std::vector<CallPointer>& calls, bool ends_session) {
  if (ends_session || !batches_.empty()) {
    session_ = opening_request_id_ = 0;
    term_ = 0;
  }
  std::ranges::move(refused_calls_, std::back_inserter(calls));
  refused_calls_.clear();
  has_shard_split_ = false;
  for (; !batches_.empty(); batches_.pop_front()) {
    Batch& batch = batches_.front();
    for (Entry& entry : batch.entries) {
      calls.push_back(std::move(entry.call));
    }
  }
  std::ranges::move(queue_, std::back_inserter(calls));
  queue_.clear();
}

}  // namespace lifeline::detail
