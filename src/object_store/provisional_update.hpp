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
  Bytes committed_record;  ///< The best record that is not provisional. Empty if none, and for a register.

  friend bool operator==(const ProvisionalMark&, const ProvisionalMark&) = default;
};

/// The argument of Opcode::provisional_update.
struct ProvisionalUpdate {
  Proposer proposer;
  Opcode opcode = Opcode::combine;  ///< Or `create`, `update_min` or `update_max`.
  BytesView operand;
};

/// The argument of Opcode::note_provisional_read.
struct ProvisionalRead {
  std::uint64_t value_key = 0;
  std::string object_name;
};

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

/// Identifies the value of a register, or of a record whatever its witness.
std::uint64_t get_value_key(TypeId type, BytesView state);

/// The type of a deferred update whose operand is a batch of operations, which are not combined.
inline constexpr TypeId operation_batch_type = 2;

/// Appends any operation to a batch of deferred updates.
void append_deferred_operation(Bytes& batch, const Operation& operation);

/// Wraps the update of `call` in an Opcode::provisional_update.
void make_call_provisional(Call& call, const Proposer& proposer);

}  // namespace lifeline::detail
