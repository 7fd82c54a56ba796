#include "objects/client_journal.hpp"

#include <algorithm>
#include <bit>
#include <deque>
#include <utility>

#include "objects/provisional_update.hpp"
#include "objects/type_registry.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// Beyond this size a journal drops its reads, or else everything until the next snapshot.
constexpr std::uint64_t max_memory_bytes = std::uint64_t{512} << 10U;

/// The objects of one bucket count as updated together.
constexpr std::uint32_t bucket_count = 256;
constexpr std::size_t max_creation_count = 128;
constexpr std::size_t max_creation_size = 128;

/// From this size on, the operands of a step are combined each time that their size doubles.
/// A user's `combine` may be slow, so one operation must not run it for many operands.
constexpr std::size_t min_combined_number_size = 4096;
constexpr std::size_t min_combined_size = 128;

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

bool has_home(ObjectStore& store, const ObjectKey& key, BytesView home_index) {
  const OperationResult state = read_state(store, key);
  return state.status == CallStatus::has_home && state.bytes == home_index;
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

/// Whether a task's repetition of `opcode` could undo a later update of a client, or be suppressed by it.
/// `combine` commutes with all that a client can do to its object, and a client that inserts an entry reads
/// it.
bool is_ordered_update(Opcode opcode) {
  return opcode == Opcode::create || opcode == Opcode::update_min || opcode == Opcode::update_max ||
         opcode >= Opcode::first_user_opcode;
}

bool apply_operands(ObjectStore& store, const ObjectKey& key, TypeId type, BytesView operands) {
  bool has_succeeded = true;
  for (Decoder decoder(operands); !decoder.get_remainder().empty();) {
    const Operation operation{{.key = key, .type = type, .opcode = Opcode::combine},
                              decoder.read<BytesView>()};
    has_succeeded &= is_success(store.execute_unreplicated(operation).status);
  }
  return has_succeeded;
}

}  // namespace

void ClientJournal::record_operation(ObjectStore& store, const Operation& operation, SnapshotId snapshot,
                                     const std::function<CallStatus()>& execute) {
  if (snapshot < first_snapshot_) {
    execute();
    return;
  }
  const ObjectKey key = get_journal_key(operation);
  adopt_set_up_creation(key, store);
  // `combine` returns nothing and commutes with the tasks' updates, so its operand is all that matters.
  const bool is_combination = operation.opcode == Opcode::combine;
  const std::uint64_t previous_hash = is_combination ? 0 : hash_state(read_state(store, operation.key));
  const CallStatus status = execute();
  if (!is_combination) {
    record_access(store, operation, snapshot, previous_hash, status);
  } else if (status == CallStatus::has_home) {
    record_access(store, operation, snapshot, hash_state(read_state(store, operation.key)), status);
  } else if (is_success(status)) {
    record_operand(operation, snapshot);
  }
  mark_conflict(key, snapshot);
  limit_memory(snapshot);
}

void ClientJournal::limit_memory(SnapshotId snapshot) {
  if (get_memory_bytes() <= max_memory_bytes) {
    return;
  }
  // Without the reads no replay is proven, but `lifeline restart` still restores the updates.
  erase_steps([](const ObjectKey& /*key*/, const Step& step) { return step.opcode == Opcode::read; });
  add_step({}, {.snapshot = snapshot, .conflict_snapshot = snapshot});
  for (SnapshotId first = snapshot; get_memory_bytes() > max_memory_bytes * 7 / 8; ++first) {
    discard_steps_before(first);
  }
}

void ClientJournal::record_job_operation(const Operation& operation, CallStatus status, SnapshotId snapshot,
                                         std::uint64_t phase_index) {
  const Opcode opcode = operation.opcode == Opcode::provisional_update && is_success(status)
                            ? decode<ProvisionalUpdate>(operation.argument).opcode
                            : operation.opcode;
  const bool may_record_creation = phase_index == 0 && status == CallStatus::ok && operation.key.group == 0 &&
                                   operation.argument.size() <= max_creation_size;
  // The `bind` that precedes a `create` with a chosen home is no step of the set-up code.
  if (opcode == Opcode::bind && may_record_creation && job_updates_.size() <= max_creation_count) {
    job_updates_.try_emplace(get_journal_key(operation),
                             Step{.snapshot = snapshot,
                                  .opcode = Opcode::bind,
                                  .expected_hash = hash_state({CallStatus::not_found}),
                                  .is_job_update = true,
                                  .bytes = Bytes(operation.argument)});
  }
  // Set-up code may decide on the result of any step.
  if (operation.set_up_step != 0 ? opcode == Opcode::combine
                                 : !(is_success(status) && is_ordered_update(opcode))) {
    return;
  }
  // A snapshot may hold the update of a task without the task's completion, so that update never expires.
  const bool expires = operation.set_up_step != 0 || opcode == Opcode::create;
  Step step{.snapshot = snapshot, .opcode = Opcode::write, .is_job_update = true};
  Step& bucket = job_updates_.try_emplace(get_bucket_key(operation.key), step).first->second;
  bucket.snapshot = std::max(bucket.snapshot, expires ? snapshot : UINT64_MAX);
  // Binds have their own limit. The first comparison spares most calls the count.
  const auto has_space = [this] {
    const auto is_counted = [](const auto& entry) { return entry.second.opcode != Opcode::bind; };
    return job_updates_.size() <= (2 * max_creation_count) + 1 &&
           std::cmp_less_equal(std::ranges::count_if(job_updates_, is_counted), max_creation_count);
  };
  if (opcode == Opcode::create && may_record_creation && operation.set_up_step != 0 && has_space()) {
    step.opcode = Opcode::create;
    step.type = operation.type;
    step.bytes = operation.argument;
    job_updates_.try_emplace(get_journal_key(operation), std::move(step));
  }
}

// No task precedes the first set-up code, and its repeated `create` does not change an object that exists. So
// `lifeline restart` may create the object in its place, and then restores the clients' updates to it.
void ClientJournal::adopt_set_up_creation(const ObjectKey& key, ObjectStore& store) {
  const auto entry = job_updates_.find(key);
  if (entry == job_updates_.end() || entry->second.opcode == Opcode::write) {
    return;
  }
  // A `bind` also succeeds, without an effect, if the name is in use.
  if (entry->second.opcode == Opcode::create || has_home(store, key, entry->second.bytes)) {
    Step& step = add_step(key, std::move(entry->second));
    step.is_job_update = false;
    step.conflict_snapshot = step.snapshot;
  }
  job_updates_.erase(entry);
}

void ClientJournal::mark_conflict(const ObjectKey& key, SnapshotId snapshot) {
  if (const auto update = job_updates_.find(get_bucket_key(key)); update != job_updates_.end()) {
    if (Step* step = find_last_step(key, snapshot); step != nullptr && step->opcode != Opcode::read) {
      step->conflict_snapshot = update->second.snapshot;
    }
  }
}

ClientJournal::Step& ClientJournal::add_step(const ObjectKey& key, Step step) {
  ++step_count_;
  byte_count_ += step.bytes.size();
  return steps_[key].emplace_back(std::move(step));
}

ClientJournal::Step* ClientJournal::find_last_step(const ObjectKey& key, SnapshotId snapshot) {
  const auto entry = steps_.find(key);
  return entry != steps_.end() && entry->second.back().snapshot == snapshot ? &entry->second.back() : nullptr;
}

void ClientJournal::record_operand(const Operation& operation, SnapshotId snapshot) {
  const ObjectKey key = get_journal_key(operation);
  Step* step = find_last_step(key, snapshot);
  if (step == nullptr || step->opcode != Opcode::combine || step->type != operation.type) {
    step = &add_step(key, {.snapshot = snapshot, .opcode = Opcode::combine, .type = operation.type});
  }
  const std::size_t previous_size = step->bytes.size();
  Encoder(step->bytes).write(operation.argument);
  if (previous_size >= (is_number_type(step->type) ? min_combined_number_size : min_combined_size) &&
      std::bit_width(step->bytes.size()) > std::bit_width(previous_size)) {
    if (ObjectStore sum; apply_operands(sum, key, step->type, step->bytes)) {
      step->bytes = encode(read_state(sum, key).bytes);
    }
  }
  byte_count_ += step->bytes.size() - previous_size;
}

void ClientJournal::record_access(ObjectStore& store, const Operation& operation, SnapshotId snapshot,
                                  std::uint64_t previous_hash, CallStatus status) {
  const ObjectKey key = get_journal_key(operation);
  const bool is_overwritten = operation.opcode == Opcode::write && status == CallStatus::ok;
  Step* step = find_last_step(key, snapshot);
  if (step == nullptr || step->opcode == Opcode::combine || step->opcode == Opcode::create ||
      step->result_hash != previous_hash) {
    step = &add_step(key, {.snapshot = snapshot,
                           .expected_hash = is_overwritten ? std::nullopt : std::optional(previous_hash),
                           .result_hash = previous_hash});
  }
  if (operation.opcode == Opcode::read) {
    return;
  }
  const OperationResult state = read_state(store, key);
  step->result_hash = hash_state(state);
  if (step->result_hash == previous_hash && !is_overwritten) {
    return;
  }
  if (state.status == CallStatus::has_home) {
    step->opcode = Opcode::bind;
  } else {
    step->opcode = state.status == CallStatus::not_found ? Opcode::destroy : Opcode::write;
  }
  step->type = operation.type;
  step->is_overwritten |= is_overwritten;
  byte_count_ += state.bytes.size() - step->bytes.size();
  step->bytes = Bytes(state.bytes);
}

template <typename Predicate>
void ClientJournal::erase_steps(const Predicate& is_erased) {
  for (auto& entry : steps_) {
    step_count_ -= std::erase_if(entry.second, [&](const Step& step) {
      const bool must_erase = is_erased(entry.first, step);
      byte_count_ -= must_erase ? step.bytes.size() : 0;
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

bool ClientJournal::replay_steps(const SavedJournal& journal, ObjectStore& store) {
  bool is_complete = true;
  for (const Bytes& piece : journal.pieces) {
    Decoder decoder(piece);
    decoder.read<JournalPieceHeader>();
    while (!decoder.get_remainder().empty()) {
      if (const auto [key, step] = decoder.read<Entry>();
          step.snapshot >= journal.first_snapshot && is_in_range(key, journal.range)) {
        const bool has_conflict = step.conflict_snapshot >= journal.first_snapshot;
        // Operands must not create an object whose initial state the job has yet to store.
        const bool is_skipped = has_conflict && step.opcode == Opcode::combine &&
                                read_state(store, key).status == CallStatus::not_found;
        is_complete &= !is_skipped && replay_step(key, step, store) && !has_conflict;
      }
    }
  }
  return is_complete;
}

bool ClientJournal::replay_step(const ObjectKey& key, const Step& step, ObjectStore& store) {
  if (step.opcode == Opcode::combine) {
    return apply_operands(store, key, step.type, step.bytes);
  }
  if (step.opcode == Opcode::create) {
    const CallStatus status =
        store.execute_operation({{.key = key, .type = step.type, .opcode = Opcode::create}, step.bytes})
            .status;
    return status == CallStatus::ok || status == CallStatus::already_exists;
  }
  const OperationResult state = read_state(store, key);
  // A `write` has shown its client that the object exists.
  const bool is_expected =
      step.expected_hash ? *step.expected_hash == hash_state(state) : is_success(state.status);
  if (step.opcode == Opcode::read || !(is_expected || (step.is_overwritten && is_success(state.status)))) {
    return is_expected;
  }
  const bool is_creation = step.opcode == Opcode::write && state.status == CallStatus::not_found;
  const Operation update{
      {.key = key, .type = step.type, .opcode = is_creation ? Opcode::create : step.opcode}, step.bytes};
  return is_success(store.execute_operation(update).status) && is_expected;
}

}  // namespace lifeline::detail
