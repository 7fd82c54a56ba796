#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "object_store/object_machine.hpp"
#include "objects/client_transfers.hpp"
#include "objects/reply_gate.hpp"
#include "objects/update_pacer.hpp"
#include "replication/poll_budget.hpp"
#include "replication/replication.hpp"

namespace lifeline::detail {

/// The origin of a request.
struct Requester {
  NodeId node = NodeId::none;  ///< `none` for an external client.
  Epoch epoch = 0;
  Address address;
  bool is_monitor = false;
  bool is_relayed = false;  ///< The request took two hops, and so does the reply.

  [[nodiscard]] bool needs_durable_replies() const { return node == NodeId::none && !is_monitor; }
};

/// Executes requests on the object shards of which this node is primary, and replies after the commit.
class HomeService {
 public:
  struct Hooks {
    std::function<void(const Address& client)> send_routes;
    std::function<void(std::uint64_t phase_index, std::vector<BoundUpdate>)> announce_bounds;
  };

  HomeService(MemberContext& context, Messenger& messenger, Replication& replication,
              const RoutingTable& table, ClientLog& log, Hooks hooks)
      : context_(context),
        messenger_(messenger),
        replication_(replication),
        table_(table),
        hooks_(std::move(hooks)),
        log_writer_(context, log),
        reply_gate_(context, messenger, log_writer_),
        transfers_(context, messenger) {}

  void on_view();

  [[nodiscard]] bool has_held_replies() const { return reply_gate_.has_replies(); }

  /// While it is true, the clients' updates of the object `incumbent` wait. See FinalIncumbent.
  void set_holding_proposals(bool is_holding) {
    if (std::exchange(is_holding_proposals_, is_holding) && !is_holding) {
      context_.wake_at(context_.get_time());
    }
  }

  /// Queues the request for the next poll.
  void on_request(Requester requester, ObjectRequest request);

  /// A client that connects again repeats its requests.
  void on_connection_lost(const Address& client);

  /// Returns the cause if a deferred update has failed.
  std::optional<std::string> poll();

  /// Whether, at the last poll, a shard had yet to apply updates that an earlier primary may have
  /// acknowledged. One of them may fail (R47).
  [[nodiscard]] bool is_applying_earlier_terms() const { return is_applying_earlier_terms_; }

  /// R243: whether a finished round has left a provisional value, which no task will confirm.
  [[nodiscard]] bool has_abandoned_marks() const;

  /// Whether a snapshot should start before the end of the interval.
  [[nodiscard]] bool needs_snapshot() const {
    return reply_gate_.needs_snapshot() || log_writer_.needs_snapshot();
  }

  [[nodiscard]] ReplyGate& get_reply_gate() { return reply_gate_; }

  [[nodiscard]] std::uint64_t get_object_count() const;
  [[nodiscard]] std::optional<std::string> describe_provisional_read() const;
  /// Whether a shard of which this node is the primary has logged a client's request, in any run.
  [[nodiscard]] bool has_logged_requests() const;

  /// Returns the JSON value of the object `incumbent`, if this node is its home and the value is a number.
  [[nodiscard]] std::optional<std::string> get_display_value() const;

 private:
  struct QueuedRequest {
    Requester requester;
    ObjectRequest request;
    std::uint64_t trial_id = 0;        ///< Unique, or 0 if the request needs no trial.
    std::uint64_t stream_hash = 0;     ///< Of a client's address and the shard index.
    std::uint64_t arrival_index = 0;   ///< The sort key of `requests_`.
    std::uint32_t max_home_index = 0;  ///< Of the request's `bind` operations.
    bool updates_incumbent = false;
  };

  enum class Admission : std::uint8_t { hold, drop, answer };

  /// It is valid until its shard executes another session's batch, or begins another term.
  struct ShardTrial {
    std::uint64_t id = 0;
    Term term = 0;
    ObjectMachine::Trial trial;
  };

  /// Returns false if the request must wait for a view, or for its primary to serve.
  bool try_request(const QueuedRequest& queued);
  /// For a client's request while clients must wait.
  Admission decide_admission(const QueuedRequest& queued);
  bool awaits_replies(Primary& primary, const QueuedRequest& queued);
  /// Returns ObjectRequest::failed_indices, or nothing while the trial runs.
  std::optional<std::vector<std::uint32_t>> poll_trial(Primary& primary, const QueuedRequest& queued);
  void execute_request(Primary& primary, const Requester& requester, const ObjectRequest& request);
  void execute_client_request(Primary& primary, const Address& client, const ObjectRequest& request);
  ObjectMachine::Result<Execution> submit_request(Primary& primary, const ObjectRequest& request,
                                                  NodeId owner, Urgency urgency);
  void send_reply(const Requester& requester, ObjectReply reply);
  void release_set_up_steps(Primary& primary);
  void erase_abandoned_marks();
  void expire_sessions();
  /// Called once per expiry interval. Throws std::bad_alloc.
  void check_failed_replicas();

  MemberContext& context_;
  Messenger& messenger_;
  Replication& replication_;
  const RoutingTable& table_;
  Hooks hooks_;
  ClientLogWriter log_writer_;
  ReplyGate reply_gate_;
  ClientTransfers transfers_;
  bool are_clients_held_ = false;
  bool is_holding_proposals_ = false;
  std::vector<QueuedRequest> requests_;
  std::uint64_t last_arrival_index_ = 0;
  /// By `stream_hash`, the `arrival_index` of a dropped request, which the next batch inherits.
  std::map<std::uint64_t, std::uint64_t> dropped_arrival_indices_;
  std::vector<std::uint64_t> held_stream_hashes_;  ///< Of the batches that this poll has held.
  std::size_t request_byte_count_ = 0;
  std::size_t held_byte_count_ = 0;             ///< Of the client requests that this poll has held.
  std::map<std::uint32_t, ShardTrial> trials_;  ///< By shard index.
  /// In this poll, their later requests wait behind one that is tried or paced.
  std::set<std::uint32_t> tried_shard_indices_;
  /// R143: in this poll, their later requests wait behind a delayed batch.
  std::set<std::uint64_t> delayed_stream_hashes_;
  std::uint64_t last_trial_id_ = 0;
  PollBudget budget_;
  UpdatePacer pacer_;
  bool is_applying_earlier_terms_ = false;
  Time mark_erasure_time_{};
  Time expiry_time_ = never;
  Epoch expiry_epoch_ = 0;
  int failed_interval_count_ = 0;
};

}  // namespace lifeline::detail
