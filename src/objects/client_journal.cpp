#include "objects/client_journal.hpp"

#include <algorithm>
#include <bit>
#include <deque>
#include <utility>

#include "lifeline/detail/state_traits.hpp"
#include "objects/provisional_update.hpp"
#include "objects/type_registry.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// Of a journal that no snapshot can empty.
constexpr std::uint64_t max_memory_bytes = std::uint64_t{512} << 10U;

/// The objects of one bucket count as created together.
constexpr std::uint32_t bucket_count = 256;
constexpr std::size_t max_creation_count = 128;
constexpr std::size_t max_creation_size = 128;

/// From this size on, the operands of a step are combined each time that their size doubles.
/// A user's `combine` may be slow, so one operation must not run it for many operands.
constexpr std::size_t min_combined_number_size = 4096;
constexpr std::size_t min_combined_size = 128;
/// Operands are combined with a first one of at most this many times their size, which bounds the cost of
/// each.
constexpr std::size_t max_combined_size_ratio = 8;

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

class JournalCapture final : public CopyableCapture<JournalCapture> {
 public:
  explicit JournalCapture(std::deque<SharedBytes> pieces) : pieces_(std::move(pieces)) {}

  std::optional<Bytes> read_piece() override {
    if (pieces_.empty()) {
      return std::nullopt;
    }
    Bytes piece(pieces_.front().get_view());
    pieces_.pop_front();
    return piece;
  }

 private:
  std::deque<SharedBytes> pieces_;
};

ObjectKey get_journal_key(const Operation& operation) {
  return {.address = remove_home(operation.key.address), .group = operation.key.group};
}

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

ObjectKey get_bucket_key(const ObjectKey& key) {
  const std::uint64_t hash = (key.group != 0 ? key.group : key.address.id_high) / 2;  // Both are odd.
  return {.address = {.id_low = static_cast<std::uint32_t>(hash % bucket_count)}};
}

bool is_read(Opcode opcode) {
  return opcode == Opcode::read || opcode == Opcode::read_constant || opcode == Opcode::describe ||
         opcode == Opcode::get_bound;
}

bool is_commutative(Opcode opcode) {
  return opcode == Opcode::combine || opcode == Opcode::update_min || opcode == Opcode::update_max;
}

/// Returns the size of `operands` without the first, which may be the combination of many.
std::size_t get_tail_size(BytesView operands) {
  Decoder decoder(operands);
  decoder.read<BytesView>();
  return decoder.get_remainder().size();
}

/// `previous_size` is that of `operands` without the last.
bool needs_combination(TypeId type, BytesView operands, std::size_t previous_size) {
  if (previous_size >= piece_bytes) {
    return get_tail_size(operands) >= std::max(piece_bytes, operands.size() / (max_combined_size_ratio + 1));
  }
  return previous_size >= (is_number_type(type) ? min_combined_number_size : min_combined_size)
             ? std::bit_width(operands.size()) > std::bit_width(previous_size)
             : get_tail_size(operands) >= piece_bytes;
}

/// R138: whether the journal keeps the state that the `combine` of `operation` produces.
bool keeps_result_state(const ObjectStore& store, const Operation& operation) {
  return operation.type != 0 && !is_integer_type(operation.type) && !is_record_type(operation.type) &&
         !store.has_large_state(operation.key);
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

/// R138: a record keeps the first of equal values, and the client's update has confirmed that witness.
/// Returns `operation` with the stored record as its operand, if both have the same value.
std::optional<Operation> adopt_stored_witness(ObjectStore& store, Operation operation) {
  if (is_record_type(operation.type)) {
    if (const BytesView record = read_state(store, operation.key).bytes;
        get_value_key(operation.type, record) == get_value_key(operation.type, operation.argument)) {
      operation.argument = record;
      return operation;
    }
  }
  return std::nullopt;
}

}  // namespace

void ClientJournal::record_operation(ObjectStore& store, const Operation& operation, JournalPosition position,
                                     const std::function<CallStatus()>& execute) {
  if (position.snapshot < first_snapshot_) {
    execute();
    return;
  }
  adopt_job_creation(get_journal_key(operation));
  // `combine` returns nothing and commutes with the tasks' updates, so its operand is all that matters.
  const bool is_combination = operation.opcode == Opcode::combine;
  const bool is_rounded = is_combination && keeps_result_state(store, operation);
  const std::uint64_t previous_hash = (is_combination && !is_rounded) || is_read(operation.opcode)
                                          ? 0
                                          : hash_state(read_state(store, operation.key));
  const std::optional<SnapshotId> creation_snapshot = find_creation_snapshot(store, operation);
  const CallStatus status = execute();
  if (status == CallStatus::has_home || operation.opcode == Opcode::bind) {
    return record_home(store, operation, position.snapshot);
  }
  if (!is_success(status) || is_read(operation.opcode)) {
    return;
  }
  const bool is_in_set_up = store.find_set_up_phase(1) == position.phase_index;
  Step step{.snapshot = position.snapshot,
            .min_phase_index = position.phase_index + (is_in_set_up ? 1 : 0),
            .type = operation.type,
            .creation_snapshot = creation_snapshot};
  if (is_combination) {
    record_summand(store, operation, std::move(step),
                   is_rounded ? std::optional(previous_hash) : std::nullopt);
  } else {
    record_access(store, operation, std::move(step), previous_hash);
  }
}

// An operand that creates its object depends on no initial state.
std::optional<SnapshotId> ClientJournal::find_creation_snapshot(const ObjectStore& store,
                                                                const Operation& operation) const {
  if (operation.opcode != Opcode::combine) {
    return std::nullopt;
  }
  std::optional<SnapshotId> snapshot;
  if (const auto bucket = job_updates_.find(get_bucket_key(operation.key)); bucket != job_updates_.end()) {
    snapshot = bucket->second.snapshot;
  }
  if (const auto entry = steps_.find(get_journal_key(operation)); entry != steps_.end()) {
    for (const Step& step : entry->second) {
      if (step.opcode == Opcode::create) {
        snapshot = std::max(snapshot.value_or(0), step.snapshot);
      }
    }
  }
  return snapshot && store.has_object(operation.key) ? snapshot : std::nullopt;
}

// R91: a client reaches a chosen home only through the shard of the name (R86), and so must the next run.
// A binding changes no value, so it needs no `min_phase_index`.
void ClientJournal::record_home(ObjectStore& store, const Operation& operation, SnapshotId snapshot) {
  const ObjectKey key = get_journal_key(operation);
  const Step* last_step = find_last_step(key, snapshot);
  if (const OperationResult state = read_state(store, key);
      state.status == CallStatus::has_home && (last_step == nullptr || last_step->opcode != Opcode::bind)) {
    add_step(key, {.snapshot = snapshot,
                   .opcode = Opcode::bind,
                   .expected_hash = hash_state({CallStatus::not_found}),
                   .bytes = Bytes(state.bytes)});
  }
}

void ClientJournal::limit_memory(SnapshotId snapshot) {
  for (SnapshotId first = snapshot; get_memory_bytes() > max_memory_bytes; ++first) {
    discard_steps_before(first);
  }
}

void ClientJournal::record_job_operation(const Operation& operation, CallStatus status,
                                         JournalPosition position) {
  if (!is_success(status)) {
    return;
  }
  const Opcode opcode = operation.opcode == Opcode::provisional_update
                            ? decode<ProvisionalUpdate>(operation.argument).opcode
                            : operation.opcode;
  if (opcode == Opcode::destroy) {
    job_updates_.erase(get_journal_key(operation));
  }
  if (opcode != Opcode::create) {
    return;
  }
  // Only the replay of a `combine` can create an object without its initial state.
  const bool has_combine = find_operation(operation.type, Opcode::combine) != nullptr;
  const bool is_replayable = operation.set_up_step != 0 ? position.phase_index == 0 : has_combine;
  bool is_kept = false;
  if (is_replayable && operation.opcode == Opcode::create && operation.key.group == 0 &&
      operation.argument.size() <= max_creation_size && job_updates_.size() <= max_creation_count) {
    Step step{.snapshot = position.snapshot,
              .min_phase_index = position.phase_index,
              .opcode = Opcode::create,
              .type = operation.type,
              .is_job_update = true,
              .bytes = Bytes(operation.argument)};
    is_kept = job_updates_.try_emplace(get_journal_key(operation), std::move(step)).second;
  }
  if (has_combine && !is_kept) {
    job_updates_[get_bucket_key(operation.key)] = {
        .snapshot = position.snapshot, .opcode = Opcode::write, .is_job_update = true};
  }
}

// A repeated `create` does not change an object that exists. So `lifeline restart` may create the object for
// the first set-up code or a task of the snapshot's round, and then restores the clients' updates to it.
void ClientJournal::adopt_job_creation(const ObjectKey& key) {
  if (const auto entry = job_updates_.find(key);
      entry != job_updates_.end() && entry->second.opcode == Opcode::create) {
    add_step(key, std::move(entry->second)).is_job_update = false;
    job_updates_.erase(entry);
  }
}

ClientJournal::Step& ClientJournal::add_step(const ObjectKey& key, Step step) {
  ++step_count_;
  byte_count_ += step.bytes.size() + step.result_state.size();
  max_state_bytes_ = std::max<std::uint64_t>(max_state_bytes_, step.bytes.size());
  return steps_[key].emplace_back(std::move(step));
}

ClientJournal::Step* ClientJournal::find_last_step(const ObjectKey& key, SnapshotId snapshot) {
  const auto entry = steps_.find(key);
  return entry != steps_.end() && entry->second.back().snapshot == snapshot ? &entry->second.back() : nullptr;
}

ClientJournal::Step& ClientJournal::record_operand(const Operation& operation, Step new_step,
                                                   bool is_cumulative) {
  const ObjectKey key = get_journal_key(operation);
  Step* step = find_last_step(key, new_step.snapshot);
  // The operands of a record combine into one witness, so its step needs no size limit.
  if (step == nullptr || step->opcode != operation.opcode || step->type != operation.type ||
      step->min_phase_index != new_step.min_phase_index ||
      (!is_record_type(operation.type) && get_tail_size(step->bytes) >= piece_bytes)) {
    new_step.opcode = operation.opcode;
    step = &add_step(key, std::move(new_step));
  }
  const std::size_t previous_size = step->bytes.size();
  if (is_cumulative) {
    step->bytes.clear();
  }
  Encoder(step->bytes).write(operation.argument);
  if (step->opcode == Opcode::combine && needs_combination(step->type, step->bytes, previous_size)) {
    if (ObjectStore sum; apply_operands(sum, key, step->type, step->opcode, step->bytes)) {
      step->bytes = encode(read_state(sum, key).bytes);
    }
  }
  byte_count_ += step->bytes.size() - previous_size;
  return *step;
}

// R138: combined operands round differently, so the step also keeps the sum that they have produced.
void ClientJournal::record_summand(ObjectStore& store, const Operation& operation, Step new_step,
                                   std::optional<std::uint64_t> previous_hash) {
  new_step.expected_hash = new_step.result_hash = previous_hash;
  const std::optional<Operation> stored_record = adopt_stored_witness(store, operation);
  Step& step =
      record_operand(stored_record.value_or(operation), std::move(new_step), stored_record.has_value());
  byte_count_ -= step.result_state.size();
  if (previous_hash && step.result_hash == previous_hash && !store.has_large_state(operation.key)) {
    const OperationResult state = read_state(store, operation.key);
    step.result_hash = hash_state(state);
    step.result_state = state.bytes;
  } else {
    step.result_hash.reset();
    Bytes().swap(step.result_state);
  }
  byte_count_ += step.result_state.size();
}

void ClientJournal::record_access(ObjectStore& store, const Operation& operation, Step new_step,
                                  std::uint64_t previous_hash) {
  const ObjectKey key = get_journal_key(operation);
  const OperationResult state = read_state(store, key);
  const std::uint64_t result_hash = hash_state(state);
  const bool is_overwritten = operation.opcode == Opcode::write;
  const bool has_effect = result_hash != previous_hash || is_overwritten;
  Step* step = find_last_step(key, new_step.snapshot);
  const bool extends_step =
      step != nullptr && step->opcode != Opcode::combine && step->result_hash == previous_hash;
  // The state may be a provisional one of a task, which this update has not confirmed.
  if (!has_effect && is_commutative(operation.opcode) && !(extends_step && step->opcode == Opcode::write)) {
    record_operand(operation, std::move(new_step));
    return;
  }
  const std::uint64_t min_phase_index = new_step.min_phase_index;
  if (!extends_step) {
    new_step.expected_hash = is_overwritten ? std::nullopt : std::optional(previous_hash);
    step = &add_step(key, std::move(new_step));
  }
  step->result_hash = result_hash;
  if (!has_effect) {
    return;
  }
  step->opcode = state.status == CallStatus::not_found ? Opcode::destroy : Opcode::write;
  step->min_phase_index = min_phase_index;
  step->type = operation.type;
  step->is_overwritten |= is_overwritten;
  byte_count_ += state.bytes.size() - step->bytes.size();
  max_state_bytes_ = std::max<std::uint64_t>(max_state_bytes_, state.bytes.size());
  step->bytes = Bytes(state.bytes);
}

template <typename Predicate>
void ClientJournal::erase_steps(const Predicate& is_erased) {
  max_state_bytes_ = 0;
  for (auto& entry : steps_) {
    step_count_ -= std::erase_if(entry.second, [&](const Step& step) {
      const bool must_erase = is_erased(entry.first, step);
      byte_count_ -= must_erase ? step.bytes.size() + step.result_state.size() : 0;
      max_state_bytes_ = std::max<std::uint64_t>(max_state_bytes_, must_erase ? 0 : step.bytes.size());
      return must_erase;
    });
  }
  std::erase_if(steps_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(job_updates_, [&](const auto& entry) { return is_erased(entry.first, entry.second); });
}

void ClientJournal::discard_steps_before(SnapshotId snapshot) {
  first_snapshot_ = std::max(first_snapshot_, snapshot);
  erase_steps([&](const ObjectKey& /*key*/, const Step& step) { return step.snapshot < snapshot; });
}

void ClientJournal::narrow_range(HashRange range) {
  erase_steps([&](const ObjectKey& key, const Step& /*step*/) { return !is_in_range(key, range); });
}

std::unique_ptr<StateCapture> ClientJournal::capture_steps(ObjectStore* store) const {
  std::deque<SharedBytes> pieces;
  const Bytes header = encode(JournalPieceHeader{.first_snapshot = first_snapshot_});
  Bytes piece = header;
  const auto append_step = [&](const ObjectKey& key, const Step& step) {
    if (piece.size() >= piece_bytes) {
      pieces.emplace_back(std::exchange(piece, header));
    }
    Entry entry(key, step);
    if (store != nullptr && !step.is_job_update && step.opcode == Opcode::write &&
        read_state(*store, key).bytes == step.bytes) {
      entry.second.is_state_omitted = true;
      entry.second.bytes.clear();
    }
    Encoder(piece).write(entry);
  };
  for (const auto& [key, steps] : steps_) {
    for (const Step& step : steps) {
      append_step(key, step);
    }
  }
  if (store != nullptr) {
    for (const auto& [key, step] : job_updates_) {
      append_step(key, step);
    }
  }
  if (piece.size() > header.size() || first_snapshot_ > 0) {
    pieces.emplace_back(std::move(piece));
  }
  return std::make_unique<JournalCapture>(std::move(pieces));
}

bool ClientJournal::restore_piece(BytesView piece, ObjectStore& store) {
  if (!piece.starts_with(encode(JournalPieceHeader().tag))) {
    return false;
  }
  Decoder decoder(piece);
  first_snapshot_ = decoder.read<JournalPieceHeader>().first_snapshot;
  while (!decoder.get_remainder().empty()) {
    auto [key, step] = decoder.read<Entry>();
    if (std::exchange(step.is_state_omitted, false)) {
      step.bytes = read_state(store, key).bytes;
    }
    if (step.is_job_update) {
      job_updates_[key] = std::move(step);
    } else {
      add_step(key, std::move(step));
    }
  }
  return true;
}

ClientJournal::Entry ClientJournal::read_entry_without_phase(Decoder& decoder) {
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

void ClientJournal::replay_steps(const SavedJournal& journal, std::uint64_t phase_index, ObjectStore& store,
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

bool ClientJournal::replay_step(const ObjectKey& key, const Step& step, bool is_same_round,
                                ObjectStore& store) {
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
  // R137: the state holds updates of tasks that run again, as after a crash. Only their `add` would count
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

}  // namespace lifeline::detail
