#include "object_store/journal_replay.hpp"

#include <utility>

#include "object_store/type_registry.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// Consecutive operations on one object.
struct Step {
  SnapshotId snapshot = 0;
  /// Between a snapshot of this phase or a later one and this step, only tasks of one round have run.
  std::uint64_t min_phase_index = 0;
  /// `write`, `bind` or `destroy` with the new state; `read` for updates that changed nothing; `combine`,
  /// `update_min` or `update_max` with a sequence of operands; or `create` with the
  /// initial state that set-up code or a task has given the object.
  Opcode opcode = Opcode::read;
  TypeId type = 0;
  std::optional<std::uint64_t> expected_hash;  ///< Of the state on which the results depend.
  std::optional<std::uint64_t> result_hash;
  bool is_overwritten = false;  ///< The new state does not depend on the expected one.
  bool is_state_omitted = false;
  bool is_job_update = false;
  /// The job may have created the object after the capture of this snapshot.
  std::optional<SnapshotId> creation_snapshot;
  Bytes bytes;
  /// The state after the operands. Empty if it is large, or if another update has come between them.
  Bytes result_state;
};
using Entry = std::pair<ObjectKey, Step>;

/// The layout of a step in a piece with the tag 2^64 - 2.
struct StepWithoutPhase {
  SnapshotId snapshot = 0;
  Opcode opcode = Opcode::read;
  TypeId type = 0;
  std::optional<std::uint64_t> expected_hash;
  std::uint64_t result_hash = 0;
  bool is_overwritten = false;
  bool is_state_omitted = false;
  bool is_job_update = false;
  std::optional<SnapshotId> conflict_snapshot;
  Bytes bytes;
};

OperationResult read_state(ObjectStore& store, const ObjectKey& key) {
  return store.execute_operation({{.key = key, .opcode = Opcode::read}, {}}, true);
}

/// Creates the object if it is missing. Returns whether `state` was stored.
bool write_state(ObjectStore& store, const ObjectKey& key, TypeId type, BytesView state) {
  const Opcode opcode =
      read_state(store, key).status == CallStatus::not_found ? Opcode::create : Opcode::write;
  return is_success(store.execute_operation({{.key = key, .type = type, .opcode = opcode}, state}).status);
}

std::uint64_t hash_state(const OperationResult& state) {
  return hash_pair(hash_bytes(state.bytes), is_success(state.status) ? 0 : to_number(state.status));
}

/// A key without `id_high` belongs to both halves of a split.
bool is_in_range(const ObjectKey& key, HashRange range) {
  return key.address.id_high == 0 || range.contains(key.address.id_high);
}

bool is_commutative(Opcode opcode) {
  return opcode == Opcode::combine || opcode == Opcode::update_min || opcode == Opcode::update_max;
}

bool apply_operands(ObjectStore& store, const ObjectKey& key, TypeId type, Opcode opcode,
                    BytesView operands) {
  bool has_succeeded = true;
  for (Decoder decoder(operands); !decoder.get_remainder().empty();) {
    const Operation operation{{.key = key, .type = type, .opcode = opcode}, decoder.read<BytesView>()};
    has_succeeded &= is_success(store.execute_unreplicated(operation).status);
  }
  return has_succeeded;
}

Entry read_entry_without_phase(Decoder& decoder) {
  auto [key, step] = decoder.read<std::pair<ObjectKey, StepWithoutPhase>>();
  return {key,
          Step{.snapshot = step.snapshot,
               .min_phase_index = step.opcode == Opcode::create ? 0 : UINT64_MAX,
               .opcode = step.opcode,
               .type = step.type,
               .expected_hash = step.expected_hash,
               .is_overwritten = step.is_overwritten,
               .creation_snapshot = step.opcode == Opcode::combine ? step.conflict_snapshot : std::nullopt,
               .bytes = std::move(step.bytes)}};
}

bool replay_step(const ObjectKey& key, const Step& step, bool is_same_round, ObjectStore& store) {
  if (!step.result_state.empty() && step.expected_hash == hash_state(read_state(store, key))) {
    return write_state(store, key, resolve_layout_id(step.type), step.result_state);
  }
  if (is_commutative(step.opcode)) {
    return apply_operands(store, key, step.type, step.opcode, step.bytes);
  }
  if (step.opcode == Opcode::create) {
    const CallStatus status =
        store.execute_operation({{.key = key, .type = step.type, .opcode = Opcode::create}, step.bytes})
            .status;
    return status == CallStatus::ok || status == CallStatus::already_exists;
  }
  const OperationResult state = read_state(store, key);
  if (step.opcode == Opcode::bind && state.status == CallStatus::has_home) {
    return state.bytes == step.bytes;
  }
  // A `write` has shown its client that the object exists.
  const bool is_expected =
      step.expected_hash == hash_state(state) || (step.is_overwritten && is_success(state.status));
  // The state holds updates of tasks that run again, as after a crash. Only their `add` would count
  // twice.
  const bool is_forced =
      is_same_round && step.opcode == Opcode::write && find_operation(step.type, Opcode::combine) == nullptr;
  if (step.opcode == Opcode::read || !(is_expected || is_forced)) {
    return is_expected;
  }
  if (step.opcode == Opcode::write) {
    return write_state(store, key, step.type, step.bytes);
  }
  return is_success(
      store.execute_operation({{.key = key, .type = step.type, .opcode = step.opcode}, step.bytes}).status);
}

}  // namespace

void replay_journal(const SavedJournal& journal, std::uint64_t phase_index, ObjectStore& store,
                    ReplayCounts& counts) {
  for (const Bytes& piece : journal.pieces) {
    Decoder decoder(piece);
    const bool has_phases = decoder.read<JournalPieceHeader>().tag == JournalPieceHeader().tag;
    while (!decoder.get_remainder().empty()) {
      const auto [key, step] = has_phases ? decoder.read<Entry>() : read_entry_without_phase(decoder);
      if (step.snapshot < journal.first_snapshot || !is_in_range(key, journal.range)) {
        continue;
      }
      const bool is_same_round = step.min_phase_index <= phase_index;
      if (step.opcode == Opcode::create && !is_same_round) {
        continue;  // An earlier round may create the object with another state.
      }
      // Operands must not create an object whose initial state the job has yet to store.
      const bool precedes_creation = step.creation_snapshot >= journal.first_snapshot &&
                                     read_state(store, key).status == CallStatus::not_found;
      if (precedes_creation || !replay_step(key, step, is_same_round, store)) {
        ++counts.skipped_count;
        continue;
      }
      counts.early_count += is_same_round || step.opcode == Opcode::read ? 0 : 1;
    }
  }
}

}  // namespace lifeline::detail
