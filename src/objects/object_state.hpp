#pragma once

#include <map>
#include <optional>
#include <vector>

#include "objects/client_journal.hpp"
#include "objects/messages.hpp"
#include "objects/object_store.hpp"

namespace lifeline::detail {

/// A primary submits an expiry command after each interval of this many leases for which it held the shard.
/// The interval is short and the count is replicated, so that sessions also expire while primaries change.
inline constexpr int expiry_interval_lease_count = 2;

/// The replicated state of an object shard: its objects, and the sessions that make requests take effect
/// once.
class ObjectState {
 public:
  explicit ObjectState(Disposer dispose = {}) : store_(std::move(dispose)) {}

  /// Returns the reply; nothing if `request` is ahead of its session's sequence, or obsolete.
  std::optional<ObjectReply> execute_request(const ObjectRequest& request);

  /// R83: runs the user code of an `in_session` request on copies of its objects, and returns its
  /// ObjectRequest::failed_indices. The request must be the next one that changes these objects.
  [[nodiscard]] std::vector<std::uint32_t> run_trial(const ObjectRequest& request) const;

  /// Whether `request` takes microseconds, and runs no user code.
  [[nodiscard]] bool is_brief_request(const ObjectRequest& request) const;

  [[nodiscard]] std::unique_ptr<StateCapture> capture_state();
  void restore_piece(BytesView piece);

  [[nodiscard]] const ObjectStore& get_store() const { return store_; }
  [[nodiscard]] ObjectStore& get_store() { return store_; }
  [[nodiscard]] const ClientJournal& get_journal() const { return journal_; }
  [[nodiscard]] ClientJournal& get_journal() { return journal_; }
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }
  /// Of the replies that the sessions keep, which may hold large values.
  [[nodiscard]] std::uint64_t get_reply_bytes() const { return reply_bytes_; }

  struct Session {
    std::uint64_t last_sequence = 0;
    std::uint8_t idle_interval_count = 0;  ///< Expiry commands since the last use.
    std::vector<SharedBytes> replies;      ///< To the latest batches, up to `last_sequence`.
  };

 private:
  struct BatchResults {
    SharedBytes sent;
    SharedBytes kept;  ///< Answers a repeated request. It may lack a last result that is harmless to repeat.
  };

  template <typename Predicate>
  void close_sessions(const Predicate& is_closed);
  ObjectReply open_session(const ObjectRequest& request);
  std::optional<ObjectReply> apply_session_batch(const ObjectRequest& request);
  /// Frees the replies to the batches before `sequence`.
  void release_replies(Session& session, std::uint64_t sequence);
  BatchResults execute_batch(const ObjectRequest& request);

  ObjectStore store_;
  ClientJournal journal_;
  std::map<SessionId, Session> sessions_;
  SessionId last_session_ = 0;
  std::uint64_t reply_bytes_ = 0;
  std::optional<std::uint64_t> unrestored_session_count_;
};

}  // namespace lifeline::detail
