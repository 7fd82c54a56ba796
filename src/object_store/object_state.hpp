#pragma once

#include <map>
#include <optional>
#include <vector>

#include "object_store/messages.hpp"
#include "object_store/object_store.hpp"
#include "object_store/shard_log.hpp"

namespace lifeline::detail {

/// A primary submits an expiry command after each interval of this many leases for which it held the shard.
/// The interval is short and the count is replicated, so that sessions also expire while primaries change.
inline constexpr int expiry_interval_lease_count = 2;

struct BatchResults {
  SharedBytes sent;
  SharedBytes kept;  ///< Answers a repeated request. It may lack a last result that is harmless to repeat.
  BatchExtent extent;
  SnapshotId required_snapshot = 0;
};

/// What a request has produced.
struct Execution {
  std::optional<ObjectReply>
      reply;  ///< Absent if the request is ahead of its session's sequence, or obsolete.
  // These are set only for a request with a LogContext.
  std::optional<ClientLogRecord> record;  ///< Absent for a repeated request, which changes nothing.
  SnapshotId required_snapshot = 0;
};

/// The replicated state of an object shard: its objects, and the sessions that make requests take effect
/// once.
class ObjectState {
 public:
  explicit ObjectState(Disposer dispose = {}) : store_(std::move(dispose)) {}

  Execution execute_request(const ObjectRequest& request);

  /// R205: executes `record` if it is the next one, and `snapshot`, from which this state was restored, has
  /// reached its barrier. Returns false if a client may have received other results.
  bool replay_record(const ClientLogRecord& record, SnapshotId snapshot);

  /// R83: runs the user code of an `in_session` request on copies of its objects, and returns its
  /// ObjectRequest::failed_indices. The request must be the next one that changes these objects.
  [[nodiscard]] std::vector<std::uint32_t> run_trial(const ObjectRequest& request) const;

  /// Whether `request` takes microseconds, and runs no user code.
  [[nodiscard]] bool is_brief_request(const ObjectRequest& request) const;

  // See ShardMachine.
  void apply_capture(SnapshotId snapshot);
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state();
  [[nodiscard]] std::unique_ptr<StateCapture> capture_copy();
  void restore_copy_piece(BytesView piece);
  void restore_piece(BytesView piece);

  [[nodiscard]] const ObjectStore& get_store() const { return store_; }
  [[nodiscard]] ObjectStore& get_store() { return store_; }
  [[nodiscard]] const ShardLog& get_log() const { return log_; }
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }
  /// Of the replies that the sessions keep, which may hold large values.
  [[nodiscard]] std::uint64_t get_reply_bytes() const { return reply_bytes_; }

  struct Session {
    std::uint64_t last_sequence = 0;
    std::uint8_t idle_interval_count = 0;  ///< Expiry commands since the last use.
    std::vector<SharedBytes> replies;      ///< To the latest batches, up to `last_sequence`.
  };

 private:
  /// R82: the sessions whose next update waits for the memory of its result, oldest first. Senders only poll,
  /// so busy ones can take all memory that is freed. The first session may then exceed the limit.
  struct ReplyQueue {
    std::vector<SessionId> sessions;
    bool is_first_overtaken = false;

    [[nodiscard]] bool is_first(SessionId session) const {
      return !sessions.empty() && sessions.front() == session;
    }
    void add_session(SessionId session);
    void remove_session(SessionId session);
  };

  template <typename Predicate>
  void close_sessions(const Predicate& is_closed);
  /// Logs `logged` if `request` is a client's.
  Execution make_execution(const ObjectRequest& request, std::optional<ObjectReply> reply,
                           const std::optional<LoggedRequest>& logged = {}, SnapshotId required_snapshot = 0);
  Execution open_session(const ObjectRequest& request);
  Execution apply_session_batch(const ObjectRequest& request);
  Execution apply_acknowledgement(const ObjectRequest& request);
  [[nodiscard]] std::unique_ptr<StateCapture> capture_sessions() const;
  void expire_sessions();
  void keep_reply(Session& session, SharedBytes results);
  /// Frees the replies to the batches before `sequence`.
  void release_replies(Session& session, std::uint64_t sequence);
  BatchResults execute_batch(const ObjectRequest& request);
  OperationResult execute_operation(const ObjectRequest& request, Operation operation);
  BatchResults replay_batch(const LoggedRequest& request, const BatchExtent& extent);

  ObjectStore store_;
  ShardLog log_;
  std::map<SessionId, Session> sessions_;
  ReplyQueue reply_queue_;
  SessionId last_session_ = 0;
  std::uint64_t reply_bytes_ = 0;
  std::optional<std::uint64_t> unrestored_session_count_;
};

}  // namespace lifeline::detail
