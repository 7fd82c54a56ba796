#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "object_store/object_state.hpp"

namespace lifeline::detail {

/// Runs an ObjectState on the executor. A command is an encoded ObjectRequest, and a channel payload is a
/// batch of deferred updates. A brief operation without user code runs at once if none is pending, which
/// spares a blocked task two thread switches (journal/executor.md).
class ObjectMachine final : public ShardMachine {
 public:
  /// Holds its value once the strand has finished the operation, as in Primary::call_after_commit.
  template <typename Value>
  using Result = std::shared_ptr<const Value>;

  explicit ObjectMachine(Executor& executor);

  void apply_command(const SplicedBytes& command, ChannelWriter& channels) override;
  void apply_delivery(ShardId source, BytesView payload, ChannelWriter& channels) override;
  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const override;
  [[nodiscard]] ShardSize get_size() const override { return {.overhead_bytes = shared_->overhead_bytes}; }
  [[nodiscard]] std::uint64_t get_content_bytes() const override { return shared_->content_bytes; }
  void restore_piece(BytesView piece) override;
  [[nodiscard]] Strand* find_strand() override { return &strand_; }
  [[nodiscard]] bool can_split() const override { return true; }
  [[nodiscard]] std::unique_ptr<ShardMachine> clone_range(HashRange range) override;
  void narrow_range(HashRange range) override;
  void apply_capture(SnapshotId snapshot) override;
  [[nodiscard]] std::unique_ptr<StateCapture> capture_copy() const override;
  void restore_copy_piece(const SharedBytes& piece) override;
  void replay_records(const std::vector<ClientLogRecord>& records, SnapshotId snapshot,
                      const std::shared_ptr<std::uint64_t>& mismatch_count) override;
  Result<ReplayCounts> replay_client_journals(const std::vector<SavedJournal>& journals,
                                              std::uint64_t phase_index) override;

  /// Returns ShardLog::get_kept_records after the pending operations.
  Result<std::deque<ClientLogRecord>> list_kept_records();

  /// Returns the result of ObjectState::execute_request for the last command.
  Result<Execution> take_execution() { return std::move(execution_); }

  /// A request that is not a command of the log must be of kind `read_only`.
  Result<Execution> execute_request(ObjectRequest request);

  /// `value` is valid once has_finished(ticket).
  template <typename Value>
  struct PendingResult {
    Result<Value> value;
    Strand::Ticket ticket = 0;
  };
  using Trial = PendingResult<std::vector<std::uint32_t>>;

  /// Starts ObjectState::run_trial behind the pending operations.
  Trial start_trial(ObjectRequest request);
  /// Starts ObjectStore::list_held_updates behind the pending operations.
  PendingResult<Bytes> list_held_updates();
  [[nodiscard]] bool has_finished(Strand::Ticket ticket) const { return strand_.has_finished(ticket); }

  /// Calls `read` on the executor, behind the pending operations. It counts as `byte_count` of them.
  void read_store(std::size_t byte_count, std::function<void(const ObjectStore&)> read);

  /// Returns null if no watched record has changed since the last call.
  Result<std::vector<BoundUpdate>> take_bound_updates();

  /// Starts to compute get_display_value() if that is outdated.
  void update_display_value();

  // These describe the state after the latest finished operation.

  [[nodiscard]] std::uint64_t get_object_count() const { return shared_->object_count; }
  [[nodiscard]] bool has_tables() const { return shared_->has_tables; }
  [[nodiscard]] std::size_t get_session_count() const { return shared_->session_count; }
  [[nodiscard]] bool has_kept_records() const { return shared_->has_kept_records; }
  [[nodiscard]] bool has_logged_requests() const { return shared_->has_logged_requests; }
  [[nodiscard]] bool has_held_updates() const { return shared_->has_held_updates; }
  /// Also true while a request of a task is pending.
  [[nodiscard]] bool has_marks() const {
    return !strand_.has_finished(marking_ticket_) || shared_->has_marks;
  }
  /// False once a `release_set_up_steps` command for `phase_index` is pending.
  [[nodiscard]] bool has_large_set_up_before(std::uint64_t phase_index) const {
    return std::max(shared_->large_set_up_phase_index.load(), released_phase_index_) < phase_index;
  }
  [[nodiscard]] bool may_lack_update() const { return shared_->may_lack_update; }
  [[nodiscard]] std::optional<std::string> get_failure() const;
  [[nodiscard]] std::optional<std::string> describe_provisional_read() const;
  [[nodiscard]] std::optional<std::string> get_display_value() const;

  /// For checkers. Requires that the strand is idle.
  [[nodiscard]] ObjectState& get_state();

 private:
  /// The state, and copies of what the network thread reads while an operation runs.
  struct Shared {
    explicit Shared(Disposer dispose) : state(std::move(dispose)) {}
    void publish_status();

    ObjectState state;
    std::atomic<std::uint64_t> content_bytes = 0;
    std::atomic<std::uint64_t> overhead_bytes = 0;
    std::atomic<std::uint64_t> object_count = 0;
    std::atomic<std::uint64_t> large_set_up_phase_index = UINT64_MAX;
    std::atomic<std::size_t> session_count = 0;
    std::atomic<bool> has_tables = false;
    std::atomic<bool> has_bound_updates = false;
    std::atomic<bool> has_kept_records = false;
    std::atomic<bool> has_logged_requests = false;
    std::atomic<bool> has_held_updates = false;
    std::atomic<bool> has_marks = false;
    std::atomic<bool> may_lack_update = false;
    std::atomic<bool> has_display_change = false;
    std::atomic<bool> has_error_text = false;  ///< `failure` or `provisional_read` has a value.
    std::mutex text_mutex;
    std::optional<std::string> failure;
    std::optional<std::string> provisional_read;
    std::optional<std::string> display_value;
  };

  /// `is_brief` is called with the state, and only while the strand is idle.
  template <typename Predicate, typename Function>
  void run_operation(const Predicate& is_brief, std::size_t byte_count, Function operation) const;

  std::shared_ptr<Shared> shared_;
  mutable Strand strand_;  ///< A capture is an operation too.
  Result<Execution> execution_;
  std::uint64_t released_phase_index_ = 0;
  Strand::Ticket marking_ticket_ = 0;  ///< Of the latest request that may store a mark.
  Strand::Ticket bound_ticket_ = 0;    ///< Of the latest take_bound_updates().
  Strand::Ticket display_ticket_ = 0;  ///< Of the latest update_display_value().
};

class Primary;

/// Requires the primary of an object shard.
ObjectMachine& get_object_machine(const Primary& primary);

}  // namespace lifeline::detail
