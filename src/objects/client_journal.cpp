#include "objects/client_journal.hpp"

#include <bit>
#include <deque>
#include <utility>

#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

// Beyond these limits a journal is dropped, and begins again with the next snapshot.
constexpr std::uint64_t max_step_count = 32768;
constexpr std::uint64_t max_byte_count = max_object_size + (std::uint64_t{4} << 20U);

/// From this size on, the operands of a step are combined each time that their size doubles.
constexpr std::size_t min_combined_size = 4096;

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

std::uint64_t hash_state(const OperationResult& state) {
  return hash_pair(hash_bytes(state.bytes), is_success(state.status) ? 0 : to_number(state.status));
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
  for (SnapshotId first = snapshot; step_count_ > max_step_count || byte_count_ > max_byte_count; ++first) {
    discard_steps_before(first);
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
  if (previous_size >= min_combined_size &&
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
  if (step == nullptr || step->opcode == Opcode::combine || step->result_hash != previous_hash) {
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
}

void ClientJournal::discard_steps_before(SnapshotId snapshot) {
  first_snapshot_ = std::max(first_snapshot_, snapshot);
  erase_steps([&](const ObjectKey& /*key*/, const Step& step) { return step.snapshot < snapshot; });
}

void ClientJournal::narrow_range(HashRange range) {
  erase_steps(
      [&](const ObjectKey& key, const Step& /*step*/) { return !range.contains(key.address.id_high); });
}

std::unique_ptr<StateCapture> ClientJournal::capture_steps(ObjectStore* store) const {
  std::deque<SharedBytes> pieces;
  const Bytes header = encode(JournalPieceHeader{.first_snapshot = first_snapshot_});
  Bytes piece = header;
  for (const auto& [key, steps] : steps_) {
    for (const Step& step : steps) {
      if (piece.size() >= piece_bytes) {
        pieces.emplace_back(std::exchange(piece, header));
      }
      Entry entry(key, step);
      if (store != nullptr && step.opcode == Opcode::write && read_state(*store, key).bytes == step.bytes) {
        entry.second.is_state_omitted = true;
        entry.second.bytes.clear();
      }
      Encoder(piece).write(entry);
    }
  }
  if (!steps_.empty() || first_snapshot_ > 0) {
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
    add_step(key, std::move(step));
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
          step.snapshot >= journal.first_snapshot && journal.range.contains(key.address.id_high)) {
        is_complete &= replay_step(key, step, store);
      }
    }
  }
  return is_complete;
}

bool ClientJournal::replay_step(const ObjectKey& key, const Step& step, ObjectStore& store) {
  if (step.opcode == Opcode::combine) {
    return apply_operands(store, key, step.type, step.bytes);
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
