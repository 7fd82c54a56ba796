// R82: An idle sender acknowledges large replies. Beyond 16 MiB in a shard's sessions, a result above 4 KiB
// is not kept if it is harmless to repeat. Beyond 32 MiB, any other such operation waits, unless it is the
// oldest and has been overtaken, and sessions with large replies expire after eight to ten idle leases. A
// waiting client renews its session, on the control lane. Without it, the sessions of exited clients exhaust
// all replicas; a retry repeats an update.
#include "object_store/object_state.hpp"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "object_store/packed_updates.hpp"
#include "object_store/page_capture.hpp"
#include "object_store/request_stream.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// In version 2, the count of log records follows the CaptureHeader.
constexpr std::uint32_t format_version = 2;

constexpr int max_idle_interval_count = session_lease_count / expiry_interval_lease_count;
static_assert(max_idle_interval_count < UINT8_MAX);

/// R82: replaces that limit for a session with large replies while updates wait for their memory. Eight
/// leases outlast the eviction of a silent replica.
constexpr int max_delaying_interval_count = 8 / expiry_interval_lease_count;

/// R81: once a reply has this size, the remaining operations of the batch are returned to the sender.
constexpr std::size_t max_reply_size = std::size_t{2} << 20U;

/// R82: while the sessions keep this much, a batch ends at `large_reply_size`. No larger result that is
/// harmless to repeat is kept beyond it, so readers leave the rest of `max_kept_reply_bytes` to updates.
constexpr std::uint64_t max_kept_read_bytes = std::uint64_t{16} << 20U;

/// While the sessions keep this much, an update with a result above `large_reply_size` waits.
constexpr std::uint64_t max_kept_reply_bytes = 2 * max_kept_read_bytes;

struct CaptureHeader {
  std::uint32_t version = format_version;
  SessionId last_session = 0;
  std::uint64_t session_count = 0;
};

using SessionEntry = std::pair<SessionId, ObjectState::Session>;

/// The header, then pieces with sessions.
class SessionCapture final : public CopyableCapture<SessionCapture> {
 public:
  SessionCapture(Bytes header, std::vector<SessionEntry> sessions)
      : header_(std::move(header)), sessions_(std::move(sessions)) {}

  std::optional<SplicedBytes> read_piece() override {
    if (header_ || sessions_.empty()) {
      return std::exchange(header_, std::nullopt);
    }
    Bytes piece;
    for (; !sessions_.empty() && piece.size() < piece_bytes; sessions_.pop_back()) {
      Encoder(piece).write(sessions_.back());
    }
    return piece;
  }

 private:
  std::optional<Bytes> header_;
  std::vector<SessionEntry> sessions_;
};

class ConcatenatedCapture final : public CopyableCapture<ConcatenatedCapture> {
 public:
  template <typename... Parts>
  explicit ConcatenatedCapture(std::unique_ptr<Parts>... parts) {
    (parts_.emplace_back(std::move(parts)), ...);
  }

  std::optional<SplicedBytes> read_piece() override {
    for (; !parts_.empty(); parts_.pop_front()) {
      if (std::optional<SplicedBytes> piece = parts_.front()->read_piece()) {
        return piece;
      }
    }
    return std::nullopt;
  }

 private:
  std::deque<NestedCapture> parts_;
};

std::uint64_t count_bytes(std::span<const SharedBytes> replies) {
  std::uint64_t byte_count = 0;
  for (const SharedBytes& reply : replies) {
    byte_count += reply.size();
  }
  return byte_count;
}

ObjectReply make_reply(const ObjectRequest& request, SharedBytes results) {
  return {
      .shard_index = request.shard_index, .request_id = request.request_id, .results = std::move(results)};
}

SharedBytes make_partial_results(BytesView results) {
  return SharedBytes(encode(OperationResult{CallStatus::reply_full}).append(results));
}

/// The last of `results` starts at `last_offset`.
BatchResults make_batch_results(Bytes results, std::size_t last_offset, const BatchExtent& extent) {
  const SharedBytes prefix = extent.is_last_result_kept
                                 ? SharedBytes()
                                 : make_partial_results(BytesView(results).substr(0, last_offset));
  const SharedBytes sent =
      extent.is_partial ? make_partial_results(results) : SharedBytes(std::move(results));
  return {.sent = sent, .kept = extent.is_last_result_kept ? sent : prefix, .extent = extent};
}

LoggedRequest make_logged_batch(const ObjectRequest& request, const BatchResults& results) {
  return {.session = request.session,
          .client_id = request.client_id.value_or(0),
          .lowest_outstanding = request.lowest_outstanding,
          .extent = results.extent,
          .failed_indices = request.failed_indices,
          .reply_hash = hash_bytes(results.sent.get_view()),
          .operations = results.extent.result_count > 0 ? request.operations : SharedBytes()};
}

/// R81: whether the next batch of `session` was sent before its sender knew that it must repeat operations.
bool follows_partial_reply(const ObjectState::Session& session, const ObjectRequest& request) {
  return request.lowest_outstanding < request.sequence && !session.replies.empty() &&
         is_partial_reply(session.replies.back().get_view());
}

}  // namespace

template <typename Predicate>
void ObjectState::close_sessions(const Predicate& is_closed) {
  std::erase_if(sessions_, [&](const auto& entry) {
    const bool is_erased = is_closed(entry.first, entry.second);
    if (is_erased) {
      reply_bytes_ -= count_bytes(entry.second.replies);
      log_.erase_session(entry.first);
      reply_queue_.remove_session(entry.first);
    }
    return is_erased;
  });
}

Execution ObjectState::execute_request(const ObjectRequest& request) {
  if (store_.may_lack_update()) {  // R104: as a primary, this replica only fails the job.
    return {};
  }
  if (request.client) {
    log_.release_records(request.client->durable_number);
  }
  switch (request.kind) {
    case ObjectRequest::Kind::read_only:
      return {.reply = make_reply(request, execute_batch(request).sent)};
    case ObjectRequest::Kind::open_session:
      return open_session(request);
    case ObjectRequest::Kind::in_session:
      return request.session == 0 && !request.client
                 ? Execution{.reply = make_reply(request, execute_batch(request).sent)}
                 : apply_session_batch(request);
    case ObjectRequest::Kind::acknowledgement:
      return apply_acknowledgement(request);
    case ObjectRequest::Kind::probe:
    case ObjectRequest::Kind::release_records:
      break;
    case ObjectRequest::Kind::forward_updates:
      for (const auto& [home, batch] : decode<ForwardedUpdates>(request.operations.get_view())) {
        store_.remove_held_updates(unpack_updates(batch.get_view()));
      }
      break;
    case ObjectRequest::Kind::expire_sessions:
      expire_sessions();
      break;
    case ObjectRequest::Kind::release_set_up_steps:
      store_.advance_set_up_phase(request.phase_index);
      break;
    case ObjectRequest::Kind::erase_marks:
      store_.erase_marks();
      break;
  }
  return {};
}

Execution ObjectState::make_execution(const ObjectRequest& request, std::optional<ObjectReply> reply,
                                      const std::optional<LoggedRequest>& logged,
                                      SnapshotId required_snapshot) {
  Execution execution{.reply = std::move(reply)};
  if (request.client) {
    execution.record = logged
                           ? std::optional(log_.append_request(*request.client, *logged, required_snapshot))
                           : std::nullopt;
    execution.required_snapshot = log_.get_required_snapshot(*request.client, request.session);
  }
  return execution;
}

bool ObjectState::replay_record(const ClientLogRecord& record, SnapshotId snapshot) {
  if (record.number <= log_.get_record_count() || record.barrier > snapshot) {
    return true;
  }
  Decoder decoder(record.payload.get_view());
  const auto request = decoder.read<LoggedRequest>();
  if (record.number != log_.get_record_count() + 1) {
    // A gap is harmless unless the missing record was durable.
    return decoder.get_remainder().empty() || decoder.read<std::uint64_t>() <= log_.get_record_count();
  }
  log_.set_record_count(record.number);
  Session& session = sessions_[request.session];
  session.idle_interval_count = 0;
  release_replies(session, request.lowest_outstanding);
  last_session_ = std::max(last_session_, request.session % (SessionId{1} << session_owner_shift));
  if (!request.extent) {
    return true;
  }
  const BatchResults results = replay_batch(request, *request.extent);
  keep_reply(session, results.kept);
  return record.required_snapshot > snapshot || hash_bytes(results.sent.get_view()) == request.reply_hash;
}

// The log lacks expiries, so a replay may keep a session for longer.
void ObjectState::expire_sessions() {
  for (auto& [id, session] : sessions_) {
    // A sender that still waits has retried since the previous expiry.
    if (++session.idle_interval_count > 1) {
      reply_queue_.remove_session(id);
    }
  }
  close_sessions([is_full = reply_bytes_ >= max_kept_reply_bytes](SessionId /*id*/, const Session& session) {
    const bool delays_updates = is_full && count_bytes(session.replies) >= large_reply_size;
    return session.idle_interval_count >
           (delays_updates ? max_delaying_interval_count : max_idle_interval_count);
  });
}

bool ObjectState::is_brief_request(const ObjectRequest& request) const {
  return request.kind == ObjectRequest::Kind::open_session ||
         (request.kind != ObjectRequest::Kind::forward_updates &&
          request.kind != ObjectRequest::Kind::erase_marks &&
          store_.is_brief_batch(request.operations.get_view()));
}

Execution ObjectState::open_session(const ObjectRequest& request) {
  const auto opening = decode<SessionOpening>(request.operations.get_view());
  if (!opening.members.empty()) {
    close_sessions([&](SessionId id, const Session& /*session*/) {
      const NodeId owner{static_cast<std::uint32_t>(id >> session_owner_shift)};
      return owner != NodeId::none && to_number(owner) < min_client_owner &&
             !std::ranges::binary_search(opening.members, owner);
    });
  }
  const SessionId session = (SessionId{to_number(opening.owner)} << session_owner_shift) | ++last_session_;
  sessions_[session] = {};
  return make_execution(request, make_reply(request, SharedBytes(encode(session))),
                        LoggedRequest{.session = session});
}

Execution ObjectState::apply_session_batch(const ObjectRequest& request) {
  const auto entry = sessions_.find(request.session);
  // After `lifeline restart`, a session may lack batches that its client has seen answered.
  if (entry == sessions_.end() || request.lowest_outstanding > entry->second.last_sequence + 1) {
    ObjectReply reply = make_reply(request, {});
    reply.is_session_unknown = true;
    return make_execution(request, std::move(reply));
  }
  Session& session = entry->second;
  const std::vector<SharedBytes>& replies = session.replies;
  session.idle_interval_count = 0;
  if (request.sequence == session.last_sequence + 1) {
    release_replies(session, request.lowest_outstanding);
    const BatchResults results = follows_partial_reply(session, request)
                                     ? make_batch_results({}, 0, {.is_partial = true})
                                     : execute_batch(request);
    keep_reply(session, results.kept);
    return make_execution(request, make_reply(request, results.sent),
                          request.client ? std::optional(make_logged_batch(request, results)) : std::nullopt,
                          results.required_snapshot);
  }
  if (request.sequence <= session.last_sequence &&
      session.last_sequence - request.sequence < replies.size()) {
    return make_execution(
        request,
        make_reply(request, replies[replies.size() - 1 - (session.last_sequence - request.sequence)]));
  }
  return {};
}

// A replay without the acknowledgements would keep every large reply. It needs no mere renewal.
Execution ObjectState::apply_acknowledgement(const ObjectRequest& request) {
  const auto entry = sessions_.find(request.session);
  if (entry == sessions_.end()) {
    return {};
  }
  entry->second.idle_interval_count = 0;
  if (request.lowest_outstanding == 0) {
    return {};
  }
  release_replies(entry->second, request.lowest_outstanding);
  return make_execution(
      request, std::nullopt,
      LoggedRequest{.session = request.session, .lowest_outstanding = request.lowest_outstanding});
}

void ObjectState::keep_reply(Session& session, SharedBytes results) {
  reply_bytes_ += session.replies.emplace_back(std::move(results)).size();
  ++session.last_sequence;
}

void ObjectState::release_replies(Session& session, std::uint64_t sequence) {
  std::vector<SharedBytes>& replies = session.replies;
  const std::uint64_t needed_count =
      session.last_sequence + 1 - std::min(sequence, session.last_sequence + 1);
  if (replies.size() > needed_count) {
    reply_bytes_ -= count_bytes(std::span(replies).first(replies.size() - needed_count));
    replies.erase(replies.begin(), replies.end() - static_cast<std::ptrdiff_t>(needed_count));
  }
}

void ObjectState::ReplyQueue::add_session(SessionId session) {
  if (std::ranges::count(sessions, session) == 0) {
    sessions.push_back(session);
  }
}

void ObjectState::ReplyQueue::remove_session(SessionId session) {
  is_first_overtaken = is_first_overtaken && !is_first(session);
  std::erase(sessions, session);
}

OperationResult ObjectState::execute_operation(const ObjectRequest& request, Operation operation) {
  if (request.kind == ObjectRequest::Kind::read_only) {
    return store_.execute_unreplicated(operation, true);
  }
  if (operation.set_up_step != 0 && !request.client) {
    return store_.execute_set_up_step(operation, request.phase_index);
  }
  const bool is_overtaken = reply_queue_.is_first_overtaken && reply_queue_.is_first(request.session);
  operation.max_update_result_size =
      reply_bytes_ >= max_kept_reply_bytes && !is_overtaken ? large_reply_size : SIZE_MAX;
  const OperationResult result =
      request.client ? store_.execute_client_operation(operation, request.client_id.value_or(0))
                     : store_.execute_task_operation(operation, request.phase_index, request.proposer);
  if (result.status == CallStatus::reply_full) {
    reply_queue_.add_session(request.session);
  } else {
    reply_queue_.remove_session(request.session);
    reply_queue_.is_first_overtaken |= !reply_queue_.sessions.empty() &&
                                       result.bytes.size() > large_reply_size &&
                                       store_.has_result_of_update();
  }
  return result;
}

BatchResults ObjectState::execute_batch(const ObjectRequest& request) {
  if (request.range_depth != store_.get_range().depth) {
    return {};
  }
  const bool is_read_only = request.kind == ObjectRequest::Kind::read_only;
  const bool is_over_budget = !is_read_only && reply_bytes_ >= max_kept_read_bytes;
  Bytes results;
  std::size_t last_offset = 0;
  BatchExtent extent;
  SnapshotId required_snapshot = 0;
  store_.prefetch_objects(request.operations.get_view());
  visit_operations(request.operations.get_view(), [&](Operation operation) {
    extent.is_partial |=
        !extent.is_last_result_kept || results.size() >= (is_over_budget ? large_reply_size : max_reply_size);
    if (extent.is_partial) {
      return;
    }
    operation.has_failed_trial = std::ranges::binary_search(request.failed_indices, extent.result_count);
    const OperationResult result = execute_operation(request, operation);
    if (result.status == CallStatus::reply_full) {
      extent.is_partial = true;
      return;
    }
    extent.is_last_result_kept = is_read_only || result.bytes.size() <= large_reply_size ||
                                 reply_bytes_ + results.size() + result.bytes.size() <= max_kept_read_bytes ||
                                 (operation.set_up_step == 0 && store_.has_result_of_update());
    ++extent.result_count;
    last_offset = results.size();
    Encoder(results).write(result);
    if (request.client) {
      required_snapshot = std::max(required_snapshot, find_required_snapshot(store_, operation, result,
                                                                             request.client->round_snapshot));
    }
  });
  BatchResults batch = make_batch_results(std::move(results), last_offset, extent);
  batch.required_snapshot = required_snapshot;
  return batch;
}

// The range is not checked: the snapshot may lack a split that preceded the batch.
BatchResults ObjectState::replay_batch(const LoggedRequest& request, const BatchExtent& extent) {
  Bytes results;
  std::size_t last_offset = 0;
  std::uint32_t index = 0;
  store_.prefetch_objects(request.operations.get_view());
  visit_operations(request.operations.get_view(), [&](Operation operation) {
    if (index < extent.result_count) {
      operation.has_failed_trial = std::ranges::binary_search(request.failed_indices, index++);
      last_offset = results.size();
      Encoder(results).write(store_.execute_client_operation(operation, request.client_id));
    }
  });
  return make_batch_results(std::move(results), last_offset, extent);
}

std::vector<std::uint32_t> ObjectState::run_trial(const ObjectRequest& request) const {
  std::vector<std::uint32_t> failed_indices;
  // User code never runs on a state that the request itself would not meet.
  const auto entry = sessions_.find(request.session);
  if (entry == sessions_.end() || request.sequence != entry->second.last_sequence + 1 ||
      follows_partial_reply(entry->second, request) || request.range_depth != store_.get_range().depth) {
    return failed_indices;
  }
  ObjectStore copies;
  std::set<ObjectKey> keys;
  const auto get_key = [](const Operation& operation) {
    return ObjectKey{remove_home(operation.key.address), operation.key.group};
  };
  visit_operations(request.operations.get_view(), [&](const Operation& operation) {
    if (needs_trial(operation.opcode)) {
      keys.insert(get_key(operation));
    }
  });
  std::set<ObjectKey> copied_keys;
  std::size_t result_bytes = 0;
  std::uint32_t next_index = 0;
  visit_operations(request.operations.get_view(), [&](const Operation& operation) {
    const std::uint32_t index = next_index++;
    if (result_bytes >= max_reply_size || !keys.contains(get_key(operation)) ||
        (operation.set_up_step != 0 && !store_.is_new_set_up_step(operation, request.phase_index))) {
      return;
    }
    if (copied_keys.insert(get_key(operation)).second) {
      store_.copy_for_trial(operation, copies);
    }
    const OperationResult result = copies.execute_unreplicated(operation);
    result_bytes += result.bytes.size();
    if (result.status == allocation_failure.status && result.bytes == allocation_failure.bytes) {
      failed_indices.push_back(index);
    }
  });
  return failed_indices;
}

void ObjectState::apply_capture(SnapshotId snapshot) {
  store_.get_stamps().on_capture(snapshot);
  log_.on_capture(snapshot);
}

std::unique_ptr<StateCapture> ObjectState::capture_sessions() const {
  return std::make_unique<SessionCapture>(
      encode(CaptureHeader{.last_session = last_session_, .session_count = sessions_.size()},
             log_.get_record_count(), reply_queue_),
      std::vector<SessionEntry>(sessions_.begin(), sessions_.end()));
}

std::unique_ptr<StateCapture> ObjectState::capture_state() {
  return std::make_unique<ConcatenatedCapture>(capture_sessions(), store_.capture_state());
}

std::unique_ptr<StateCapture> ObjectState::capture_copy() {
  auto [pages, other_objects] = store_.capture_copy();
  return std::make_unique<ConcatenatedCapture>(capture_sessions(), std::move(pages), std::move(other_objects),
                                               log_.capture_state(store_.get_stamps()));
}

void ObjectState::restore_copy_piece(BytesView piece) {
  is_page_piece(piece) ? store_.restore_pages(piece) : restore_piece(piece);
}

void ObjectState::restore_piece(BytesView piece) {
  if (log_.restore_piece(piece, store_.get_stamps())) {
    return;
  }
  if (!unrestored_session_count_) {
    Decoder decoder(piece);
    const auto header = decoder.read<CaptureHeader>();
    if (header.version == 0 || header.version > format_version) {
      throw DecodeError("the object shard has an unknown format version");
    }
    if (header.version > 1) {
      log_.set_record_count(decoder.read<std::uint64_t>());
      reply_queue_ = decoder.read<ReplyQueue>();
    }
    last_session_ = header.last_session;
    unrestored_session_count_ = header.session_count;
  } else if (*unrestored_session_count_ > 0) {
    for (Decoder decoder(piece); !decoder.get_remainder().empty(); --*unrestored_session_count_) {
      reply_bytes_ += count_bytes(sessions_.insert(decoder.read<SessionEntry>()).first->second.replies);
    }
  } else {
    store_.restore_piece(piece);
  }
}

}  // namespace lifeline::detail
