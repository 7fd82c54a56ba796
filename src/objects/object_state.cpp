#include "objects/object_state.hpp"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "objects/packed_updates.hpp"
#include "objects/request_stream.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint32_t format_version = 1;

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

/// The header, then pieces with sessions, then the pieces of the store.
class ObjectStateCapture final : public CopyableCapture<ObjectStateCapture> {
 public:
  ObjectStateCapture(Bytes header, std::vector<SessionEntry> sessions, NestedCapture store)
      : header_(std::move(header)), sessions_(std::move(sessions)), store_(std::move(store)) {}

  std::optional<Bytes> read_piece() override {
    if (header_) {
      return std::exchange(header_, std::nullopt);
    }
    if (sessions_.empty()) {
      return store_->read_piece();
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
  NestedCapture store_;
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
    reply_bytes_ -= is_erased ? count_bytes(entry.second.replies) : 0;
    return is_erased;
  });
}

std::optional<ObjectReply> ObjectState::execute_request(const ObjectRequest& request) {
  if (store_.may_lack_update()) {  // R104: as a primary, this replica only fails the job.
    return std::nullopt;
  }
  switch (request.kind) {
    case ObjectRequest::Kind::read_only:
      return make_reply(request, execute_batch(request).sent);
    case ObjectRequest::Kind::open_session:
      return open_session(request);
    case ObjectRequest::Kind::in_session:
      return apply_session_batch(request);
    case ObjectRequest::Kind::probe:
      break;
    case ObjectRequest::Kind::acknowledgement:
      if (const auto entry = sessions_.find(request.session); entry != sessions_.end()) {
        entry->second.idle_interval_count = 0;
        release_replies(entry->second, request.lowest_outstanding);
      }
      break;
    case ObjectRequest::Kind::forward_updates:
      for (const auto& [home, batch] : decode<ForwardedUpdates>(request.operations.get_view())) {
        store_.remove_held_updates(unpack_updates(batch.get_view()));
      }
      break;
    case ObjectRequest::Kind::expire_sessions:
      for (auto& [id, session] : sessions_) {
        ++session.idle_interval_count;
      }
      close_sessions(
          [is_full = reply_bytes_ >= max_kept_reply_bytes](SessionId /*id*/, const Session& session) {
            const bool delays_updates = is_full && count_bytes(session.replies) >= large_reply_size;
            return session.idle_interval_count >
                   (delays_updates ? max_delaying_interval_count : max_idle_interval_count);
          });
      break;
    case ObjectRequest::Kind::release_set_up_steps:
      store_.advance_set_up_phase(request.phase_index);
      break;
  }
  return std::nullopt;
}

bool ObjectState::is_brief_request(const ObjectRequest& request) const {
  return request.kind == ObjectRequest::Kind::open_session ||
         (request.kind != ObjectRequest::Kind::forward_updates &&
          store_.is_brief_batch(request.operations.get_view()));
}

ObjectReply ObjectState::open_session(const ObjectRequest& request) {
  const auto opening = decode<SessionOpening>(request.operations.get_view());
  if (!opening.members.empty()) {
    close_sessions([&](SessionId id, const Session& /*session*/) {
      const NodeId owner{static_cast<std::uint32_t>(id >> session_owner_shift)};
      return owner != NodeId::none && !std::ranges::binary_search(opening.members, owner);
    });
  }
  const SessionId session = (SessionId{to_number(opening.owner)} << session_owner_shift) | ++last_session_;
  sessions_[session] = {};
  return make_reply(request, SharedBytes(encode(session)));
}

std::optional<ObjectReply> ObjectState::apply_session_batch(const ObjectRequest& request) {
  const auto entry = sessions_.find(request.session);
  if (entry == sessions_.end()) {
    ObjectReply reply = make_reply(request, {});
    reply.is_session_unknown = true;
    return reply;
  }
  Session& session = entry->second;
  std::vector<SharedBytes>& replies = session.replies;
  session.idle_interval_count = 0;
  if (request.sequence == session.last_sequence + 1) {
    release_replies(session, request.lowest_outstanding);
    BatchResults results = follows_partial_reply(session, request)
                               ? BatchResults{make_partial_results({}), make_partial_results({})}
                               : execute_batch(request);
    reply_bytes_ += replies.emplace_back(std::move(results.kept)).size();
    ++session.last_sequence;
    return make_reply(request, std::move(results.sent));
  }
  if (request.sequence <= session.last_sequence &&
      session.last_sequence - request.sequence < replies.size()) {
    return make_reply(request, replies[replies.size() - 1 - (session.last_sequence - request.sequence)]);
  }
  return std::nullopt;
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

ObjectState::BatchResults ObjectState::execute_batch(const ObjectRequest& request) {
  if (request.range_depth != store_.get_range().depth) {
    return {};
  }
  const bool is_read_only = request.kind == ObjectRequest::Kind::read_only;
  const bool is_over_budget = !is_read_only && reply_bytes_ >= max_kept_read_bytes;
  Bytes results;
  Encoder encoder(results);
  std::optional<SharedBytes> kept_results;
  bool is_partial = false;
  std::uint32_t index = 0;
  store_.prefetch_objects(request.operations.get_view());
  const auto execute_operation = [&](Operation operation) {
    operation.has_failed_trial = std::ranges::binary_search(request.failed_indices, index++);
    OperationResult result;
    if (is_read_only) {
      result = store_.execute_unreplicated(operation, true);
    } else if (operation.set_up_step != 0) {
      result = store_.execute_set_up_step(operation, request.phase_index);
    } else {
      operation.max_update_result_size = reply_bytes_ >= max_kept_reply_bytes ? large_reply_size : SIZE_MAX;
      result = store_.execute_operation(operation);
    }
    is_partial = result.status == CallStatus::reply_full;
    if (!is_read_only && result.bytes.size() > large_reply_size &&
        reply_bytes_ + results.size() + result.bytes.size() > max_kept_read_bytes &&
        (operation.set_up_step != 0 || !store_.has_result_of_update())) {
      kept_results = make_partial_results(results);
    }
    if (!is_partial) {
      encoder.write(result);
    }
    return result.status;
  };
  const JournalPosition position{.snapshot = request.started_snapshot, .phase_index = request.phase_index};
  visit_operations(request.operations.get_view(), [&](const Operation& operation) {
    is_partial |=
        kept_results.has_value() || results.size() >= (is_over_budget ? large_reply_size : max_reply_size);
    if (is_partial) {
      return;
    }
    if (request.is_journaled) {
      journal_.record_operation(store_, operation, position, [&] { return execute_operation(operation); });
      if (request.may_drop_journal) {
        journal_.limit_memory(position.snapshot);
      }
    } else {
      const bool is_new =
          operation.set_up_step == 0 || store_.is_new_set_up_step(operation, request.phase_index);
      if (const CallStatus status = execute_operation(operation); is_new && !is_read_only) {
        journal_.record_job_operation(operation, status, position);
      }
    }
  });
  const SharedBytes sent = is_partial ? make_partial_results(results) : SharedBytes(std::move(results));
  return {.sent = sent, .kept = kept_results.value_or(sent)};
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

std::unique_ptr<StateCapture> ObjectState::capture_state() {
  return std::make_unique<ObjectStateCapture>(
      encode(CaptureHeader{.last_session = last_session_, .session_count = sessions_.size()}),
      std::vector<SessionEntry>(sessions_.begin(), sessions_.end()), store_.capture_state());
}

void ObjectState::restore_piece(BytesView piece) {
  if (journal_.restore_piece(piece, store_)) {
    return;
  }
  if (!unrestored_session_count_) {
    const auto header = decode<CaptureHeader>(piece);
    if (header.version != format_version) {
      throw DecodeError("the object shard has an unknown format version");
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
