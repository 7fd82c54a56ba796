#include "object_store/shard_log.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {
namespace {

/// Starts the first piece of a ShardLog. A piece with objects starts with a group, and none has this number.
constexpr std::uint64_t first_piece_tag = UINT64_MAX - 3;

/// The first piece, and then pieces with records.
class ShardLogCapture final : public CopyableCapture<ShardLogCapture> {
 public:
  ShardLogCapture(Bytes first_piece, std::deque<ClientLogRecord> records)
      : first_piece_(std::move(first_piece)), records_(std::move(records)) {}

  std::optional<SplicedBytes> read_piece() override {
    if (first_piece_ || records_.empty()) {
      return std::exchange(first_piece_, std::nullopt);
    }
    return take_piece(records_);
  }

 private:
  std::optional<Bytes> first_piece_;
  std::deque<ClientLogRecord> records_;
};

bool is_read(const ObjectStore& store, Opcode opcode) {
  switch (opcode) {
    case Opcode::read:
    case Opcode::read_constant:
    case Opcode::describe:
    case Opcode::get_bound:
    case Opcode::get_provisional_bound:
      return true;
    default:
      return opcode >= Opcode::first_user_opcode && !store.has_result_of_update();
  }
}

}  // namespace

void ShardLog::on_capture(SnapshotId snapshot) {
  if (snapshots_.first_captured == 0) {
    snapshots_.first_captured = snapshot;
  }
}

// R202. By R14, a shard without a capture is in no snapshot that has started.
SnapshotId ShardLog::get_barrier(const LogContext& context) const {
  return std::max({snapshots_.barrier, context.home_barrier,
                   snapshots_.first_captured != 0 ? snapshots_.first_captured : context.next_snapshot});
}

ClientLogRecord ShardLog::append_request(const LogContext& context, const LoggedRequest& request,
                                         SnapshotId required_snapshot) {
  snapshots_.barrier = get_barrier(context);
  required_snapshot = std::max(required_snapshot, get_required_snapshot(context, request.session));
  snapshots_.required_by_session[request.session] = required_snapshot;
  return kept_records_.emplace_back(
      ClientLogRecord{.shard = context.shard,
                      .number = ++record_count_,
                      .covering_snapshot = context.next_snapshot,
                      .barrier = snapshots_.barrier,
                      .required_snapshot = required_snapshot,
                      .payload = SharedBytes(encode(request, context.durable_number))});
}

SnapshotId ShardLog::get_required_snapshot(const LogContext& context, SessionId session) const {
  const auto entry = snapshots_.required_by_session.find(session);
  return std::max(get_barrier(context), entry == snapshots_.required_by_session.end() ? 0 : entry->second);
}

void ShardLog::release_records(std::uint64_t number) {
  while (!kept_records_.empty() && kept_records_.front().number <= number) {
    kept_records_.pop_front();
  }
}

std::unique_ptr<StateCapture> ShardLog::capture_state(const ChangeStamps& stamps) const {
  return std::make_unique<ShardLogCapture>(encode(first_piece_tag, snapshots_, stamps), kept_records_);
}

bool ShardLog::restore_piece(BytesView piece, ChangeStamps& stamps) {
  Decoder decoder(piece);
  if (is_restoring_records_) {
    while (!decoder.get_remainder().empty()) {
      kept_records_.push_back(decoder.read<ClientLogRecord>());
    }
  } else if (piece.starts_with(encode(first_piece_tag))) {
    decoder.read<std::uint64_t>();
    decoder.read_into(snapshots_);
    decoder.read_into(stamps);
    is_restoring_records_ = true;
  }
  return is_restoring_records_;
}

SnapshotId find_required_snapshot(const ObjectStore& store, const Operation& operation,
                                  const OperationResult& result, SnapshotId round_snapshot) {
  const ChangeStamps::Stamps stamps = store.get_stamps().get_stamps(operation.key);
  if (result.status == CallStatus::has_home || is_read(store, operation.opcode)) {
    return stamps.value;
  }
  const bool is_independent_of_value =
      operation.opcode == Opcode::combine && result.status == CallStatus::ok && result.bytes.empty();
  // A client may have learned of the round from `status` or a file. An earlier round must not see its update.
  return std::max(is_independent_of_value ? stamps.existence : stamps.value, round_snapshot);
}

}  // namespace lifeline::detail
