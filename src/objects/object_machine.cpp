#include "objects/object_machine.hpp"

#include <utility>

#include "objects/packed_updates.hpp"
#include "objects/request_stream.hpp"

namespace lifeline::detail {
namespace {

constexpr std::uint32_t format_version = 1;

constexpr int max_idle_interval_count = session_lease_count / expiry_interval_lease_count;
static_assert(max_idle_interval_count < UINT8_MAX);

/// Once a reply has this size, the remaining reads of the batch are returned to the sender.
constexpr std::size_t max_reply_size = std::size_t{2} << 20U;

/// An object takes about 120 bytes of table slots, of which its encoding in a capture accounts for 30.
constexpr std::uint64_t overhead_bytes_per_object = 90;

struct CaptureHeader {
  std::uint32_t version = format_version;
  SessionId last_session = 0;
  std::uint64_t session_count = 0;
};

using SessionEntry = std::pair<SessionId, ObjectMachine::Session>;

/// The header, then pieces with sessions, then the pieces of the store.
class MachineCapture final : public CopyableCapture<MachineCapture> {
 public:
  MachineCapture(Bytes header, std::vector<SessionEntry> sessions, NestedCapture store)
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

ObjectReply make_reply(const ObjectRequest& request, SharedBytes results) {
  return {
      .shard_index = request.shard_index, .request_id = request.request_id, .results = std::move(results)};
}

}  // namespace

void ObjectMachine::apply_command(BytesView command, ChannelWriter& /*channels*/) {
  const auto request = decode<ObjectRequest>(command);
  reply_.reset();
  if (request.kind == ObjectRequest::Kind::open_session) {
    open_session(request);
  } else if (request.kind == ObjectRequest::Kind::in_session) {
    apply_session_batch(request);
  } else if (request.kind == ObjectRequest::Kind::expire_sessions) {
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      entry = ++entry->second.idle_interval_count > max_idle_interval_count ? sessions_.erase(entry)
                                                                            : std::next(entry);
    }
  }
}

void ObjectMachine::open_session(const ObjectRequest& request) {
  const auto opening = decode<SessionOpening>(request.operations.get_view());
  for (const SessionId session : opening.closed_sessions) {
    sessions_.erase(session);
  }
  const SessionId session = (SessionId{to_number(opening.owner)} << session_owner_shift) | ++last_session_;
  sessions_[session] = {};
  reply_ = make_reply(request, SharedBytes(encode(session)));
}

std::vector<SessionId> ObjectMachine::find_orphaned_sessions(const View& view) const {
  std::vector<SessionId> orphans;
  for (const auto& [id, session] : sessions_) {
    const NodeId owner{static_cast<std::uint32_t>(id >> session_owner_shift)};
    if (owner != NodeId::none && view.find_member(owner) == nullptr) {
      orphans.push_back(id);
    }
  }
  return orphans;
}

void ObjectMachine::apply_session_batch(const ObjectRequest& request) {
  const auto entry = sessions_.find(request.session);
  if (entry == sessions_.end()) {
    reply_ = make_reply(request, {});
    reply_->is_session_unknown = true;
    return;
  }
  Session& session = entry->second;
  std::vector<SharedBytes>& replies = session.replies;
  session.idle_interval_count = 0;
  if (request.sequence == session.last_sequence + 1) {
    const std::uint64_t needed_count =
        request.sequence - std::min(request.lowest_outstanding, request.sequence);
    if (replies.size() > needed_count) {
      replies.erase(replies.begin(), replies.end() - static_cast<std::ptrdiff_t>(needed_count));
    }
    replies.push_back(execute_batch(request));
    ++session.last_sequence;
  }
  if (request.sequence <= session.last_sequence &&
      session.last_sequence - request.sequence < replies.size()) {
    reply_ = make_reply(request, replies[replies.size() - 1 - (session.last_sequence - request.sequence)]);
  }
}

SharedBytes ObjectMachine::execute_batch(const ObjectRequest& request) {
  Bytes results;
  Encoder encoder(results);
  const bool is_read_only = request.kind == ObjectRequest::Kind::read_only;
  store_.prefetch_objects(request.operations.get_view());
  visit_operations(request.operations.get_view(), [&](const Operation& operation) {
    const bool is_read = operation.opcode == Opcode::read || operation.opcode == Opcode::read_constant;
    if (is_read && results.size() >= max_reply_size) {
      encoder.write(OperationResult{CallStatus::reply_full});
    } else if (operation.set_up_step != 0 && !is_read_only) {
      encoder.write(store_.execute_set_up_step(operation, request.phase_index));
    } else {
      encoder.write(store_.execute_operation(operation, is_read_only));
    }
  });
  return SharedBytes(std::move(results));
}

ObjectReply ObjectMachine::execute_reads(const ObjectRequest& request) {
  return make_reply(request, execute_batch(request));
}

void ObjectMachine::apply_delivery(ShardId /*source*/, BytesView payload, ChannelWriter& /*channels*/) {
  store_.apply_deferred_updates(unpack_updates(payload));
}

std::unique_ptr<StateCapture> ObjectMachine::capture_state() const {
  return std::make_unique<MachineCapture>(
      encode(CaptureHeader{.last_session = last_session_, .session_count = sessions_.size()}),
      std::vector<SessionEntry>(sessions_.begin(), sessions_.end()), store_.capture_state());
}

std::uint64_t ObjectMachine::get_content_bytes() const {
  constexpr std::uint64_t key_bytes = 32;
  return store_.get_state_bytes() + store_.get_object_count() * key_bytes;
}

ShardSize ObjectMachine::get_size() const {
  return {.overhead_bytes = store_.get_object_count() * overhead_bytes_per_object};
}

void ObjectMachine::restore_piece(BytesView piece) {
  if (!unrestored_session_count_) {
    const auto header = decode<CaptureHeader>(piece);
    if (header.version != format_version) {
      throw DecodeError("the object shard has an unknown format version");
    }
    last_session_ = header.last_session;
    unrestored_session_count_ = header.session_count;
  } else if (*unrestored_session_count_ > 0) {
    for (Decoder decoder(piece); !decoder.get_remainder().empty(); --*unrestored_session_count_) {
      sessions_.insert(decoder.read<SessionEntry>());
    }
  } else {
    store_.restore_piece(piece);
  }
}

}  // namespace lifeline::detail
