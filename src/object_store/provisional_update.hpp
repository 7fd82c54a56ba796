// A task's update of a record or a register takes effect at once, but the task's result commits only with a
// later checkpoint. Until then the update is *provisional* (journal/repeated-tasks.md).
#pragma once

#include <compare>
#include <functional>
#include <optional>

#include "object_store/operation.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// The workers of one node between two rollbacks.
struct Proposer {
  std::uint32_t run_number = 0;  ///< 0 while the node has no active task shard.
  Term term = 0;
  ShardId shard = ShardId::none;

  friend auto operator<=>(const Proposer&, const Proposer&) = default;
};

/// Stands for the tasks of a snapshot of version 1, which has no marks. It is always rolled back.
inline constexpr Proposer version_1_proposer{.term = 1};

/// Stands for the tasks whose results `finish` has discarded. It is always rolled back.
inline constexpr Proposer abandoned_proposer{.term = 2};

using ProposerPredicate = std::function<bool(const Proposer&)>;

/// States that no task that has stored an object's value has committed yet. It outlasts its round, because
/// the tasks of a later one may have to find that value again.
struct ProvisionalMark {
  Proposer proposer;
  /// The best record that is not provisional; empty if none. For a register, the best such value if it has a
  /// ValueHistory::opcode.
  Bytes committed_record;

  friend bool operator==(const ProvisionalMark&, const ProvisionalMark&) = default;
};

/// Decides whether guarded reads of an object with a ProvisionalMark can omit an abandoned value. Snapshots
/// store this.
struct ValueHistory {
  /// Orders the values. Empty for a register that is no number, or that has had different kinds of update.
  std::optional<Opcode> opcode;
  Bytes best_read_value;           ///< Of committed tasks and set-up code, from extract_value().
  bool has_omitted_value = false;  ///< A read has lacked the current, abandoned value.

  friend bool operator==(const ValueHistory&, const ValueHistory&) = default;
};

/// The argument of a task's Opcode::read if Call::is_guarded_read. An empty result then stands for an absent
/// record.
inline constexpr BytesView guarded_read_argument = "g";

/// The argument of Opcode::provisional_update.
struct ProvisionalUpdate {
  Proposer proposer;
  Opcode opcode = Opcode::combine;  ///< Or `create`, `update_min` or `update_max`.
  BytesView operand;
};

/// The argument of Opcode::note_provisional_read. The result of extract_value() follows it, except in the
/// snapshots of earlier releases.
struct ProvisionalRead {
  std::uint64_t value_key = 0;
  std::string object_name;
};

/// The argument of Opcode::note_witness_read. Snapshots store this.
struct WitnessRead {
  std::uint64_t value_key = 0;
  std::uint64_t phase_index = 0;
  std::string object_name;
};

/// Whether this result of ObjectStore::describe_provisional_read() is for a WitnessRead. It then fails a job
/// only in the last phase, since set-up code can still read the record.
bool is_witness_read_error(std::string_view error);

/// Returns one of two results of ObjectStore::describe_provisional_read(), preferring one that fails a round.
std::optional<std::string> merge_read_errors(std::optional<std::string> left,
                                             std::optional<std::string> right);

/// The state of a record, as its home announces it.
struct BoundUpdate {
  ObjectAddress address;
  TypeId type = 0;
  Bytes record;
  std::optional<ProvisionalMark> mark;

  /// Combines `other` into this. Returns whether that has changed anything.
  bool merge(const BoundUpdate& other);

  /// Replaces a provisional record by the committed one if its proposer `is_rolled_back` (R28). Returns
  /// whether it has.
  bool discard_provisional_record(const ProposerPredicate& is_rolled_back);

  /// Returns the best record that is not provisional, which may be empty.
  [[nodiscard]] BytesView get_committed_record() const;

  /// Returns the contents of a BoundCell. Only its proposer may prune by a provisional value (R27).
  [[nodiscard]] std::uint64_t get_bound_bits() const;
};

bool is_record_type(TypeId type);

/// Returns the better record, without decoding a witness. Empty bytes stand for an absent record.
Bytes combine_records(TypeId type, BytesView record, BytesView other);

/// Like combine_records(), and also for the `update_min` or `update_max` of a register that holds a number.
Bytes combine_values(TypeId type, Opcode opcode, BytesView state, BytesView operand);

/// Returns the part of `state` that combine_values() compares. Empty if it does not support `type`.
Bytes extract_value(TypeId type, BytesView state);

/// Identifies the value of a register, or of a record whatever its witness.
std::uint64_t get_value_key(TypeId type, BytesView state);

/// The type of a deferred update whose operand is a batch of operations, which are not combined.
inline constexpr TypeId operation_batch_type = 2;

/// Appends any operation to a batch of deferred updates.
void append_deferred_operation(Bytes& batch, const Operation& operation);

/// Wraps the update of `call` in an Opcode::provisional_update.
void make_call_provisional(Call& call, const Proposer& proposer);

}  // namespace lifeline::detail
