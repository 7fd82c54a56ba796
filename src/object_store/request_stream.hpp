#pragma once

#include <deque>
#include <vector>

#include "object_store/messages.hpp"

namespace lifeline::detail {

/// A shard expires the sessions that were unused for this many leases, or up to twice as many.
inline constexpr int session_lease_count = 150;

/// What a member and an external client do differently with their requests.
class RequestSender {
 public:
  virtual ~RequestSender() = default;
  virtual void send_request(const Route& route, const ObjectRequest& request) = 0;

  /// Called in each poll of a stream while its request to `route` is unanswered for longer than the retry
  /// interval. The polls are at most that interval apart.
  virtual void on_stall(const Route& route) = 0;

  /// Precedes the completion of a `read` that has found a table entry of `entry_size` bytes.
  virtual void on_entry_read(const Call& /*call*/, std::size_t /*entry_size*/) {}
};

struct StreamSettings {
  /// The calls take effect in the order in which they started, and fail if their session is lost. Otherwise
  /// they are those of tasks and set-up code, which are harmless to repeat in a new session.
  bool is_client = false;
  bool is_monitor = false;
  Duration lease{};
  std::uint64_t phase_index = 0;
  std::optional<ClientId> client_id;
  Duration update_timeout{};   ///< See UpdateRetrier.
  Duration tolerated_stall{};  ///< Postpones the probes and RequestSender::on_stall(), if that is longer.
};

/// R143: a client's batch of this size needs a permit, and a reply of this size counts toward a limit.
inline constexpr std::size_t min_bulk_transfer_size = std::size_t{1} << 20U;

/// A probe with a `sequence` asks for the permit to send that many bytes. Returns 0 for any other request.
inline std::uint64_t get_announced_size(const ObjectRequest& request) {
  return request.kind == ObjectRequest::Kind::probe ? request.sequence : 0;
}

/// The calls of one sender to one shard. It batches them, and pipelines the batches. Calls complete in order.
///
/// A timeout sends only a probe. A batch is sent again to a new primary, or if the reply to a later probe
/// arrives before its own. So a slow connection is never loaded with duplicates.
///
/// After a split or a partial reply, the shard refuses the batches that are already on their way. Their calls
/// are sent again, in order, once all of them are answered.
class RequestStream {
 public:
  /// Receives each answered call.
  using ResultHandler = std::function<void(const CallPointer&, OperationResult)>;

  RequestStream(std::uint32_t shard_index, HashRange range) : shard_index_(shard_index), range_(range) {}

  void push_call(CallPointer call) { queue_.push_back(std::move(call)); }
  [[nodiscard]] bool is_idle() const { return queue_.empty() && batches_.empty() && refused_calls_.empty(); }

  [[nodiscard]] std::size_t count_calls() const;

  /// Whether the session keeps large replies that no later batch will release (R82).
  [[nodiscard]] bool needs_acknowledgement() const {
    return unacknowledged_bytes_ >= large_reply_size && session_ != 0 && is_idle();
  }

  /// The range for which the calls were routed. While the route has another, no new batch is sent.
  [[nodiscard]] const HashRange& get_range() const { return range_; }
  [[nodiscard]] bool has_batch() const { return !batches_.empty(); }

  /// Returns the time since which no batch was answered, or `never` if none waits.
  [[nodiscard]] Time get_stall_time() const {
    return batches_.empty() || has_progressed_ ? never : progress_time_;
  }

  /// `visit` may replace a call by one with the same operation.
  void visit_calls(const std::function<void(CallPointer&)>& visit);

  /// Whether a shard may have executed a batch whose results are missing.
  [[nodiscard]] bool has_unresolved_batch() const {
    return !batches_.empty() && batches_.front().request.session != 0;
  }

  /// R207: the job has started another run. Until change_range(), the stream only asks for the results of its
  /// unresolved batches.
  void begin_run();

  /// Removes the calls, none of which has taken effect, in order. Requires that there is no batch.
  std::vector<CallPointer> change_range(HashRange range);

  /// Sends what is due, and returns the time of the next call. Unless `may_form_batch`, new calls stay
  /// queued.
  Time poll(Time now, const Route& route, const StreamSettings& settings, RequestSender& sender,
            bool may_form_batch = true);

  /// Throws DecodeError.
  void on_reply(ObjectReply reply, const StreamSettings& settings, const ResultHandler& on_result);

  void on_confirmation(NodeId backup, std::uint64_t request_id, const ResultHandler& on_result);

  /// Removes all calls. Abandons the session if one of them may have reached it, or if `ends_session`.
  void take_calls(std::vector<CallPointer>& calls, bool ends_session);

 private:
  struct Entry {
    CallPointer call;
    bool is_combined = false;  ///< Shares the result of the call before it.
  };

  struct Batch {
    ObjectRequest request;           ///< Its id is 0 until it is sent.
    std::uint64_t preceding_id = 0;  ///< Probes with higher ids were sent after its latest transmission.
    std::vector<Entry> entries;
    bool needs_session = false;
    bool is_withheld = false;  ///< It is due, but it or an earlier one has no permit.
    bool is_ordered = false;   ///< Its results are void if an earlier call was refused or is repeated.
    std::optional<SharedBytes> results;
    std::optional<SharedBytes> unconfirmed_results;
    std::vector<NodeId> unconfirmed_backups;
  };

  void form_batch(const StreamSettings& settings);
  void send_batch(Batch& batch, bool queries_backups, const Route& route, RequestSender& sender);
  bool poll_permit(Time now, const Batch& batch, const Route& route, const StreamSettings& settings,
                   RequestSender& sender);
  void complete_batches(const ResultHandler& on_result);
  void requeue_refused_calls(Time now, Duration retry_interval);
  bool number_batch(Batch& batch);
  [[nodiscard]] std::uint64_t get_lowest_outstanding() const;
  void on_unknown_session(const StreamSettings& settings, const ResultHandler& on_result);

  std::uint32_t shard_index_;
  HashRange range_;
  std::vector<CallPointer> refused_calls_;  ///< They were not executed, and precede those of `batches_`.
  bool has_shard_split_ = false;            ///< The refused calls wait for change_range().
  bool has_new_result_ = false;             ///< Since calls were last requeued.
  Time requeue_time_{};
  std::size_t unacknowledged_bytes_ = 0;
  bool has_unconfirmed_acknowledgement_ = false;  ///< Until a later batch of a session is answered.
  std::deque<CallPointer> queue_;
  std::deque<Batch> batches_;
  std::uint64_t last_request_id_ = 0;
  SessionId session_ = 0;
  std::uint64_t opening_request_id_ = 0;
  std::uint64_t opening_preceding_id_ = 0;  ///< Like Batch::preceding_id.
  std::uint64_t answered_probe_id_ = 0;
  std::uint64_t permit_request_id_ = 0;
  Time permit_request_time_{};  ///< Of the next repetition.
  bool has_permit_ = false;
  std::uint64_t last_sequence_ = 0;
  Term term_ = 0;
  Epoch version_ = 0;
  Time query_resume_time_{};  ///< After a backup has missed a query, reads use the barrier until then.
  bool has_progressed_ = true;
  Time progress_time_{};  ///< Of the last reply, or of the first request after a pause.
  Time probe_time_ = never;
  Time session_use_time_{};
};

}  // namespace lifeline::detail
