#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "lifeline/detail/codec.hpp"
#include "membership/view.hpp"
#include "replication/client_log.hpp"
#include "replication/saved_journal.hpp"
#include "wire/executor.hpp"

namespace lifeline::detail {

/// The size at which a message of the replication layer, or a piece of a capture, is closed.
inline constexpr std::size_t piece_bytes = std::size_t{256} << 10U;

/// Removes the first of `items`, and returns them as one piece.
template <typename Item>
SplicedBytes take_piece(std::deque<Item>& items) {
  Bytes piece;
  Splices splices;
  for (; !items.empty() && piece.size() < piece_bytes && splices.empty(); items.pop_front()) {
    Encoder(piece, &splices).write(items.front());
  }
  return {SharedBytes(std::move(piece)), std::move(splices)};
}

/// The state of a shard at one log index. Later entries do not change it.
class StateCapture {
 public:
  virtual ~StateCapture() = default;

  /// Whether read_piece() may be called. Once true, it stays true.
  [[nodiscard]] virtual bool is_ready() const { return true; }

  /// Returns the next piece, of about `piece_bytes` unless one item is larger, or nothing after the last.
  virtual std::optional<SplicedBytes> read_piece() = 0;

  /// Returns an independent reader of the remaining pieces. Must be quick, like ShardMachine::capture_state.
  [[nodiscard]] virtual std::unique_ptr<StateCapture> clone() const = 0;
};

/// Implements clone() with the copy constructor of `Capture`.
template <typename Capture>
class CopyableCapture : public StateCapture {  // NOLINT(bugprone-crtp-constructor-accessibility)
 public:
  [[nodiscard]] std::unique_ptr<StateCapture> clone() const final {
    return std::make_unique<Capture>(static_cast<const Capture&>(*this));
  }
};

/// Owns the capture of one part of a state. A copy clones it.
class NestedCapture {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): stands in for the pointer.
  NestedCapture(std::unique_ptr<StateCapture> capture) : capture_(std::move(capture)) {}
  NestedCapture(const NestedCapture& other) : capture_(other.capture_->clone()) {}
  NestedCapture(NestedCapture&&) = default;

  StateCapture* operator->() const { return capture_.get(); }

 private:
  std::unique_ptr<StateCapture> capture_;
};

/// What a manifest states about the contents of a shard.
struct ShardSize {
  std::uint64_t completed_task_count = 0;
  std::uint64_t overhead_bytes = 0;  ///< Estimates the memory of a replica, less the size of its capture.
};

/// Sends payloads that the target shard receives exactly once and in order, after the entry commits.
class ChannelWriter {
 public:
  virtual ~ChannelWriter() = default;
  virtual void send_payload(ShardId target, SplicedBytes payload) = 0;
};

/// The deterministic state machine of a shard. Every replica applies an entry when it appends it, so the
/// state may be ahead of the commit index; Primary::call_after_commit holds back what depends on it.
///
/// The network thread copies no large value: commands, payloads and pieces have it as a splice
/// (journal/large-values-by-reference.md).
class ShardMachine {
 public:
  virtual ~ShardMachine() = default;

  virtual void apply_command(const SplicedBytes& command, ChannelWriter& channels) = 0;
  virtual void apply_delivery(ShardId source, BytesView payload, ChannelWriter& channels) = 0;

  /// The shard `peer` is deleted, so no further payload comes from it.
  virtual void apply_closure(ShardId /*peer*/) {}

  /// Must be quick for any state size, since it runs on the network thread.
  [[nodiscard]] virtual std::unique_ptr<StateCapture> capture_state() const = 0;

  /// Must be as quick as capture_state().
  [[nodiscard]] virtual ShardSize get_size() const = 0;

  /// Estimates the size of a capture. Must be quick, and may differ between replicas.
  [[nodiscard]] virtual std::uint64_t get_content_bytes() const = 0;

  /// Called on a new machine with each piece of a capture, in order.
  virtual void restore_piece(BytesView piece) = 0;

  /// A machine that applies entries on the executor returns its strand. Replication then runs its
  /// completions, holds back commit callbacks until the earlier operations have finished, and applies back
  /// pressure while too many are pending.
  [[nodiscard]] virtual Strand* find_strand() { return nullptr; }

  // The machine of an object shard overrides these.

  /// The log has reached its capture for `snapshot`.
  virtual void apply_capture(SnapshotId /*snapshot*/) {}

  /// What a learner gets. Unlike a snapshot, it may depend on this build, and hold state of this run.
  [[nodiscard]] virtual std::unique_ptr<StateCapture> capture_copy() const { return capture_state(); }

  /// Like restore_piece(), for capture_copy(). It may finish on the strand.
  virtual void restore_copy_piece(const SharedBytes& piece) { restore_piece(piece.get_view()); }

  /// R205: called after the last piece of `snapshot`, with the records in order of number. Once the strand
  /// has finished, `mismatch_count` has grown by the replies that may have been sent and now differ.
  virtual void replay_records(const std::vector<ClientLogRecord>& /*records*/, SnapshotId /*snapshot*/,
                              const std::shared_ptr<std::uint64_t>& /*mismatch_count*/) {}

  /// Called after the last piece of a snapshot of phase `phase_index`. The result is valid once the strand
  /// has finished.
  virtual std::shared_ptr<const ReplayCounts> replay_client_journals(
      const std::vector<SavedJournal>& /*journals*/, std::uint64_t /*phase_index*/) {
    return nullptr;
  }

  // The machine of a pool shard overrides these, which must be as quick as capture_state(). It may get
  // payloads for the whole range that it had before a split, and must ignore what lies outside its own.

  /// The primary seals the shard only while this is true.
  [[nodiscard]] virtual bool can_split() const { return false; }

  /// Returns a machine with the part of the state that lies in `range`.
  [[nodiscard]] virtual std::unique_ptr<ShardMachine> clone_range(HashRange /*range*/) { return nullptr; }

  /// Removes the state outside `range`. A new machine gets its range this way, before the first piece.
  virtual void narrow_range(HashRange /*range*/) {}
};

/// Returns the initial state of a shard.
using MachineFactory = std::function<std::unique_ptr<ShardMachine>(ShardKind)>;

}  // namespace lifeline::detail
