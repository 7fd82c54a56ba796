#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "membership/messages.hpp"
#include "membership/messenger.hpp"
#include "replication/copy_sender.hpp"
#include "replication/messages.hpp"
#include "replication/replica.hpp"

namespace lifeline::detail {

enum class Urgency : std::uint8_t {
  immediate,  ///< Replicated in this poll.
  deferred,   ///< Replicated with the next immediate entry, once they fill a message, or after a delay.
  lazy,       ///< Like `deferred`, but no node waits for the entry, so the delay may be long.
};

/// The primary of one shard for one term. An entry commits when every backup and counted learner has it.
class Primary {
 public:
  Primary(MemberContext& context, Messenger& messenger, Replica& replica, const ShardConfig& config);

  /// Applies a later configuration of the same term.
  void apply_config(const ShardConfig& config);

  /// Whether every backup has reported its log, this primary has adopted the longest, and the shard is not
  /// pending (R57).
  [[nodiscard]] bool is_serving() const { return is_serving_; }

  /// Applies `entry` to the local replica and starts its replication. Requires is_serving().
  void append_entry(LogEntry entry, Urgency urgency);
  void submit_command(SplicedBytes command, Urgency urgency);

  /// Makes the deferred entries immediate.
  void release_entries();

  /// Calls `callback` from a later poll, once all entries so far are committed, and the machine has finished
  /// its operations so far. Drops it if the term ends first.
  void call_after_commit(std::function<void()> callback);

  /// Whether requests of other shards and nodes must be put off, because the shard is sealed, too many
  /// callbacks or operations are pending, or it is throttled and has exceeded its rate.
  [[nodiscard]] bool is_congested() const;

  /// R53: a throttled shard shares a node with an urgent copy, and accepts requests only at a low and falling
  /// byte rate. It shares that rate with the others of `shard_count` throttled shards. A count of 0 ends the
  /// throttle.
  void set_throttled(std::size_t shard_count);
  [[nodiscard]] bool is_throttled() const { return throttled_shard_count_ > 0; }
  /// Lets a throttled shard accept its share of `byte_count` further bytes.
  void add_throttle_credit(std::size_t byte_count);

  /// Whether the machine has applied the entries that this replica received as a follower.
  [[nodiscard]] bool has_applied_earlier_terms() const { return has_finished(first_ticket_); }

  [[nodiscard]] bool is_fully_committed() const;
  /// Like is_fully_committed(), apart from acknowledgements. The loss of one only repeats a payload that its
  /// receiver ignores.
  [[nodiscard]] bool has_committed_effects() const;
  [[nodiscard]] const ShardConfig& get_config() const { return config_; }
  [[nodiscard]] Replica& get_replica() const { return replica_; }
  [[nodiscard]] bool is_copying() const;
  /// Counts the learners whose copies are running or have not started. The copy to a silent learner uses no
  /// bandwidth, so it counts neither here nor toward the `max_copy_count` of poll().
  [[nodiscard]] std::size_t count_unfinished_copies() const;

  void on_sync_reply(NodeId sender, SyncReply reply);
  void on_append_reply(NodeId sender, const AppendReply& reply);
  /// Returns the size of the pieces that `reply` newly acknowledges.
  std::size_t on_copy_reply(NodeId sender, const CopyReply& reply);

  /// Advances the commit index and runs the callbacks that it releases.
  void update_commit_index();

  /// Sends what is due. Each copy keeps up to `copy_window_piece_count` pieces in transit. A further
  /// one starts only while fewer than `max_copy_count` are running.
  void poll(std::size_t copy_window_piece_count, PollBudget& copy_budget,
            std::size_t max_copy_count = SIZE_MAX);

  /// Counts toward ShardConfig::request_bytes_per_second, as each appended entry does.
  void count_request(std::size_t byte_count);
  [[nodiscard]] std::uint64_t get_request_bytes() const { return request_bytes_; }

  void add_promotions(std::vector<Promotion>& promotions) const;

 private:
  static constexpr std::size_t max_callback_count = 16384;

  /// The fixed cost of a request equals that of about this many bytes.
  static constexpr std::size_t bytes_per_request = 512;

  struct Follower {
    Epoch learner_since = 0;  ///< 0 for a backup.
    /// A backup has reported its log, or a learner's copy has begun. `window` has no meaning before.
    bool is_started = false;
    bool is_counted = false;
    LogIndex copy_index = 0;
    Time lag_deadline = never;  ///< From then on, a counted learner's promotion names the lagging holders.
    /// For a learner that is not yet counted: the bytes that may still commit without it. It earns half of
    /// what it acknowledges, so it catches up at any write rate, and the log retained for it is bounded.
    std::int64_t commit_credit = 0;
    std::optional<CopySender> copy;
    SendWindow window;

    [[nodiscard]] LogIndex get_acknowledged_index() const { return LogIndex(window.get_acknowledged()); }
    [[nodiscard]] LogIndex get_sent_index() const { return LogIndex(window.get_sent()); }
  };

  struct CommitCallback {
    LogIndex index = 0;
    Strand::Ticket ticket = 0;
    std::function<void()> callback;
  };

  [[nodiscard]] ShardTerm get_term() const { return {.shard = config_.id, .term = config_.term}; }
  [[nodiscard]] Duration get_release_delay(Urgency urgency) const;
  [[nodiscard]] Strand::Ticket get_last_ticket() const {
    return strand_ != nullptr ? strand_->get_last_ticket() : 0;
  }
  [[nodiscard]] bool has_finished(Strand::Ticket ticket) const {
    return ticket == 0 || strand_->has_finished(ticket);
  }
  void schedule_release(Urgency urgency);
  void update_serving();
  [[nodiscard]] std::optional<Promotion> make_promotion(NodeId learner) const;
  void request_logs();
  [[nodiscard]] Duration get_throttled_time(std::size_t byte_count) const;
  void start_copies(std::size_t max_copy_count);
  void poll_learner(NodeId node, Follower& learner, std::size_t copy_window_piece_count,
                    PollBudget& copy_budget);
  void send_entries(NodeId node, Follower& follower);
  void send_append(NodeId node, Follower& follower, std::vector<LogEntry> entries);

  MemberContext& context_;
  Messenger& messenger_;
  Replica& replica_;
  Strand* strand_ = replica_.get_machine().find_strand();
  Strand::Ticket first_ticket_ = get_last_ticket();
  ShardConfig config_;
  std::map<NodeId, Follower> followers_;
  std::deque<CommitCallback> callbacks_;
  std::uint64_t request_bytes_ = 0;
  bool is_serving_ = false;
  std::uint32_t throttled_shard_count_ = 0;
  Time throttle_time_{};  ///< When the throttled requests so far would have ended at the permitted rate.
  Time throttle_start_time_{};
  Time sync_time_{};
  LogIndex last_effective_index_ = 0;  ///< Only acknowledgements follow.
  LogIndex released_index_ = 0;        ///< Entries up to here are sent as soon as a follower's window allows.
  Time release_time_ = never;
  Time last_release_time_{};
  Time replacement_deadline_ = never;  ///< R98: from then on, commits may resume with one replica missing.
};

}  // namespace lifeline::detail
