#pragma once

#include <deque>
#include <map>
#include <vector>

#include "object_store/messages.hpp"
#include "replication/client_log.hpp"

namespace lifeline::detail {

/// How much of a batch was executed. That depends on the sessions of tasks too (R81, R82), so a replay cannot
/// compute it again.
struct BatchExtent {
  std::uint32_t result_count = 0;
  bool is_partial = false;
  bool is_last_result_kept = true;
};

/// The payload of a ClientLogRecord is this and, after release 0.4.0, LogContext::durable_number. Log files
/// store it.
struct LoggedRequest {
  SessionId session = 0;
  ClientId client_id = 0;
  std::uint64_t lowest_outstanding = 0;
  std::optional<BatchExtent> extent;  ///< Absent for the opening of a session, and for an acknowledgement.
  std::vector<std::uint32_t> failed_indices;
  std::uint64_t reply_hash = 0;
  SharedBytes operations;
};

/// The part of an object shard's replicated state that decides when a reply to a client is durable. A
/// snapshot holds only the record count, since the rest refers to the snapshots of one run.
class ShardLog {
 public:
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }
  void set_record_count(std::uint64_t record_count) { record_count_ = record_count; }

  void on_capture(SnapshotId snapshot);

  /// R200: numbers `request`, whose results depend on snapshot `required_snapshot`, and keeps it until it is
  /// durable.
  ClientLogRecord append_request(const LogContext& context, const LoggedRequest& request,
                                 SnapshotId required_snapshot);

  /// Returns the snapshot that must be saved before any reply of `session` leaves, a repeated one too.
  [[nodiscard]] SnapshotId get_required_snapshot(const LogContext& context, SessionId session) const;
  void erase_session(SessionId session) { snapshots_.required_by_session.erase(session); }

  /// Requires that the records up to `number` are durable.
  void release_records(std::uint64_t number);
  [[nodiscard]] const std::deque<ClientLogRecord>& get_kept_records() const { return kept_records_; }

  /// R203: returns the pieces that a learner needs after those of a snapshot.
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state(const ChangeStamps& stamps) const;
  /// Returns false, and does nothing, unless `piece` is from capture_state().
  bool restore_piece(BytesView piece, ChangeStamps& stamps);

 private:
  struct Snapshots {
    SnapshotId first_captured = 0;
    SnapshotId barrier = 0;  ///< Of the latest request.
    std::map<SessionId, SnapshotId> required_by_session;
  };

  [[nodiscard]] SnapshotId get_barrier(const LogContext& context) const;

  std::uint64_t record_count_ = 0;
  Snapshots snapshots_;
  std::deque<ClientLogRecord> kept_records_;  ///< The latest ones, in order. All others are durable.
  bool is_restoring_records_ = false;
};

/// R201: returns the snapshot without which a restart could change `result`, which `store` has just given to
/// a client's `operation`.
SnapshotId find_required_snapshot(const ObjectStore& store, const Operation& operation,
                                  const OperationResult& result, SnapshotId round_snapshot);

}  // namespace lifeline::detail
