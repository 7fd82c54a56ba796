// The stored form of an object shard after its channel records, in the notation of docs/snapshot-format.md.
//
// Records, in order:
// - One: Version 2 (32), the last session id, the count of sessions, the count of the shard's log records,
//   the list of sessions that wait with a large result, and whether the first was overtaken (8). Formats
//   before 4 have version 1, without the last three fields.
// - Until that count is reached: A sequence of: session id, last batch number, expiry commands since its last
//   use (8), a list of replies (bytes).
// - One: The phase whose set-up steps are recorded, the count of objects with a chosen home, the error of a
//   deferred update (bytes).
// - Any number: A sequence of: group, object id (64 and 32), whether nodes cache its bound (8), type id,
//   state (bytes).
//
// The group is 0 for a named object, 2 for the result of a set-up step, 4 for the mark of a provisional
// update, 6 for a read of it, 8 for the operand bytes that a large accumulator accepts before its size is
// checked, 10 for the deferred updates that wait to go to the object's chosen home, 12 for its listed
// uncommitted updates, 16 for the summaries of further ones, 14 for the list of clients whose calls on it are
// refused, 18 for the mark of an update whose task `finish` has abandoned, and the odd id of its table or
// constant for an entry.
//
// Listed updates are a sequence of: the hash of the task and the update, the id of the publication that
// confirms it, its proposer, opcode (32), operand (bytes). The summaries are a list of: opcode (32), count,
// extreme operand (bytes).
//
// The id of a set-up step is a hash of its number (set_up_step.hpp). Its state is its status and its result
// (bytes), followed by the leading 16 bits of its object's id unless the step is for all shards or from an
// earlier release. With the status `reply_full`, the result is the hash of a further record of group 2, which
// has the real status and result.
//
// A type id is a hash of the type's identity. Type 1 holds a chosen home's index. An id with the bit of value
// 2 is from version 1, covers only the structure of the encoding, and matches each id with the same upper 32
// bits.
//
// An unordered container starts with the bytes 0x80 and 0, its bucket count (32) and its maximum load factor
// (a `float`), and has its elements in reverse order. The factor is negated if the container has not computed
// its next rehash since the factor was set. Without that prefix, as in a key or for a default-constructed
// container, it is a plain list.
#include "object_store/object_machine.hpp"

#include <utility>

#include "object_store/journal_replay.hpp"
#include "object_store/packed_updates.hpp"
#include "replication/primary.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// Waits for the executor to take a capture, and then reads a clone of it.
class PendingCapture final : public StateCapture {
 public:
  struct Source {
    std::unique_ptr<const StateCapture> capture;
    std::atomic<bool> is_ready = false;
  };

  explicit PendingCapture(std::shared_ptr<const Source> source) : source_(std::move(source)) {}

  [[nodiscard]] bool is_ready() const override { return source_->is_ready; }

  std::optional<SplicedBytes> read_piece() override {
    if (!reader_) {
      check_invariant(is_ready(), "a capture is read only once it is ready");
      reader_ = source_->capture->clone();
    }
    return reader_->read_piece();
  }

  [[nodiscard]] std::unique_ptr<StateCapture> clone() const override {
    return reader_ ? reader_->clone() : std::make_unique<PendingCapture>(source_);
  }

 private:
  std::shared_ptr<const Source> source_;
  std::unique_ptr<StateCapture> reader_;
};

constexpr std::uint64_t min_large_set_up_bytes = std::uint64_t{64} << 10U;

/// Restoring this much takes as long as passing it to the executor.
constexpr std::size_t max_brief_piece_bytes = std::size_t{16} << 10U;

constexpr auto is_always_brief = [](const ObjectState& /*state*/) { return true; };
constexpr auto has_few_objects = [](const ObjectState& state) {
  return state.get_store().is_capture_brief();
};
constexpr auto has_few_stamps = [](const ObjectState& state) {
  return state.get_store().get_stamps().get_memory_bytes() <= piece_bytes;
};
constexpr auto is_never_brief = [](const ObjectState& /*state*/) { return false; };

}  // namespace

void ObjectMachine::Shared::publish_status() {
  // Relaxed: the network thread needs the values of an operation only after the strand has reported its end.
  constexpr auto relaxed = std::memory_order_relaxed;
  const ObjectStore& store = state.get_store();
  const std::uint64_t capture_bytes = store.get_capture_bytes();
  content_bytes.store(capture_bytes + state.get_reply_bytes(), relaxed);
  overhead_bytes.store(store.get_memory_bytes() - std::min(capture_bytes, store.get_memory_bytes()) +
                           store.get_stamps().get_memory_bytes(),
                       relaxed);
  object_count.store(store.get_object_count(), relaxed);
  has_tables.store(store.has_tables(), relaxed);
  has_kept_records.store(!state.get_log().get_kept_records().empty(), relaxed);
  has_logged_requests.store(state.get_log().get_record_count() > 0, relaxed);
  large_set_up_phase_index.store(store.find_set_up_phase(min_large_set_up_bytes).value_or(UINT64_MAX),
                                 relaxed);
  session_count.store(state.get_session_count(), relaxed);
  has_bound_updates.store(store.has_bound_updates(), relaxed);
  has_held_updates.store(store.has_held_updates(), relaxed);
  has_marks.store(store.has_marks(), relaxed);
  may_lack_update.store(store.may_lack_update(), relaxed);
  has_display_change.store(store.has_display_change(), relaxed);
  std::optional<std::string> read_text = store.describe_provisional_read();
  if (const bool has_text = read_text || !store.get_failure().empty();
      has_text || has_error_text.load(relaxed)) {
    const std::scoped_lock lock(text_mutex);
    failure = store.get_failure().empty() ? std::nullopt : std::optional(store.get_failure());
    provisional_read = std::move(read_text);
    has_error_text.store(has_text, relaxed);
  }
}

ObjectMachine::ObjectMachine(Executor& executor)
    : shared_(std::make_shared<Shared>(
          [&executor](std::shared_ptr<void> value) { executor.dispose_value(std::move(value)); })),
      strand_(executor) {}

template <typename Predicate, typename Function>
void ObjectMachine::run_operation(const Predicate& is_brief, std::size_t byte_count,
                                  Function operation) const {
  if (strand_.is_idle() && is_brief(shared_->state)) {
    operation(*shared_);
    return shared_->publish_status();
  }
  strand_.post_operation(
      [shared = shared_, operation = std::move(operation)] {
        operation(*shared);
        shared->publish_status();
      },
      byte_count);
}

void ObjectMachine::apply_command(const SplicedBytes& command, ChannelWriter& channels) {
  auto request = decode<ObjectRequest>(command);
  if (request.kind == ObjectRequest::Kind::forward_updates) {
    for (auto& [home, batch] : decode<ForwardedUpdates>(request.operations.get_view())) {
      channels.send_payload(home, std::move(batch));
    }
  } else if (request.kind == ObjectRequest::Kind::release_set_up_steps) {
    released_phase_index_ = request.phase_index;
  }
  const bool may_store_marks = request.kind == ObjectRequest::Kind::in_session && !request.client;
  execution_ = execute_request(std::move(request));
  marking_ticket_ = may_store_marks ? strand_.get_last_ticket() : marking_ticket_;
}

ObjectMachine::Result<Execution> ObjectMachine::execute_request(ObjectRequest request) {
  auto execution = std::make_shared<Execution>();
  run_operation([&](const ObjectState& state) { return state.is_brief_request(request); },
                request.operations.size(),
                [execution, request](Shared& shared) { *execution = shared.state.execute_request(request); });
  return execution;
}

ObjectMachine::Trial ObjectMachine::start_trial(ObjectRequest request) {
  auto indices = std::make_shared<std::vector<std::uint32_t>>();
  const std::size_t byte_count = request.operations.size();
  run_operation(is_never_brief, byte_count, [indices, request = std::move(request)](Shared& shared) {
    *indices = shared.state.run_trial(request);
  });
  return {.value = indices, .ticket = strand_.get_last_ticket()};
}

ObjectMachine::PendingResult<Bytes> ObjectMachine::list_held_updates() {
  auto batch = std::make_shared<Bytes>();
  run_operation(is_never_brief, 0,
                [batch](Shared& shared) { *batch = shared.state.get_store().list_held_updates(); });
  return {.value = batch, .ticket = strand_.get_last_ticket()};
}

void ObjectMachine::read_store(std::size_t byte_count, std::function<void(const ObjectStore&)> read) {
  strand_.post_operation([shared = shared_, read = std::move(read)] { read(shared->state.get_store()); },
                         byte_count);
}

void ObjectMachine::apply_delivery(ShardId /*source*/, BytesView payload, ChannelWriter& /*channels*/) {
  run_operation(is_never_brief, payload.size(), [batch = SharedBytes::retain_range(payload)](Shared& shared) {
    shared.state.get_store().apply_deferred_updates(unpack_updates(batch.get_view()));
  });
}

std::unique_ptr<StateCapture> ObjectMachine::capture_state() const {
  const auto source = std::make_shared<PendingCapture::Source>();
  run_operation(has_few_objects, 0, [source](Shared& shared) {
    source->capture = shared.state.capture_state();
    source->is_ready = true;
  });
  return std::make_unique<PendingCapture>(source);
}

void ObjectMachine::apply_capture(SnapshotId snapshot) {
  run_operation(is_always_brief, 0, [snapshot](Shared& shared) { shared.state.apply_capture(snapshot); });
}

std::unique_ptr<StateCapture> ObjectMachine::capture_copy() const {
  const auto source = std::make_shared<PendingCapture::Source>();
  run_operation([](const ObjectState& state) { return has_few_objects(state) && has_few_stamps(state); }, 0,
                [source](Shared& shared) {
                  source->capture = shared.state.capture_copy();
                  source->is_ready = true;
                });
  return std::make_unique<PendingCapture>(source);
}

void ObjectMachine::restore_copy_piece(const SharedBytes& piece) {
  run_operation([&](const ObjectState& /*state*/) { return piece.size() <= max_brief_piece_bytes; },
                piece.size(), [piece](Shared& shared) { shared.state.restore_copy_piece(piece.get_view()); });
}

ObjectMachine::Result<ReplayCounts> ObjectMachine::replay_client_journals(
    const std::vector<SavedJournal>& journals, std::uint64_t phase_index) {
  auto counts = std::make_shared<ReplayCounts>();
  run_operation(is_never_brief, 0, [counts, journals, phase_index](Shared& shared) {
    for (const SavedJournal& journal : journals) {
      replay_journal(journal, phase_index, shared.state.get_store(), *counts);
    }
  });
  return counts;
}

void ObjectMachine::replay_records(const std::vector<ClientLogRecord>& records, SnapshotId snapshot,
                                   const std::shared_ptr<std::uint64_t>& mismatch_count) {
  std::size_t byte_count = 0;
  for (const ClientLogRecord& record : records) {
    byte_count += record.payload.size();
  }
  run_operation(is_never_brief, byte_count, [records, snapshot, mismatch_count](Shared& shared) {
    for (const ClientLogRecord& record : records) {
      *mismatch_count += shared.state.replay_record(record, snapshot) ? 0 : 1;
    }
  });
}

ObjectMachine::Result<std::deque<ClientLogRecord>> ObjectMachine::list_kept_records() {
  auto records = std::make_shared<std::deque<ClientLogRecord>>();
  run_operation(is_always_brief, 0,
                [records](Shared& shared) { *records = shared.state.get_log().get_kept_records(); });
  return records;
}

std::unique_ptr<ShardMachine> ObjectMachine::clone_range(HashRange range) {
  auto child = std::make_unique<ObjectMachine>(strand_.get_executor());
  run_operation(is_never_brief, 0, [target = child->shared_, range](Shared& shared) {
    target->state.get_store().clone_objects(shared.state.get_store());
    target->state.get_store().narrow_range(range);
    target->publish_status();
  });
  child->strand_ = strand_.fork_strand();
  return child;
}

void ObjectMachine::narrow_range(HashRange range) {
  run_operation(has_few_objects, 0,
                [range](Shared& shared) { shared.state.get_store().narrow_range(range); });
}

// A piece has a bounded count of objects, and their states stay encoded.
void ObjectMachine::restore_piece(BytesView piece) {
  get_state().restore_piece(piece);
  shared_->publish_status();
}

ObjectMachine::Result<std::vector<BoundUpdate>> ObjectMachine::take_bound_updates() {
  if (!shared_->has_bound_updates || !strand_.has_finished(bound_ticket_)) {
    return nullptr;
  }
  auto updates = std::make_shared<std::vector<BoundUpdate>>();
  run_operation(is_always_brief, 0,
                [updates](Shared& shared) { *updates = shared.state.get_store().take_bound_updates(); });
  bound_ticket_ = strand_.get_last_ticket();
  return updates;
}

void ObjectMachine::update_display_value() {
  if (shared_->has_display_change && strand_.has_finished(display_ticket_)) {
    run_operation(is_never_brief, 0, [](Shared& shared) {
      std::optional<std::string> value = shared.state.get_store().read_display_value();
      const std::scoped_lock lock(shared.text_mutex);
      shared.display_value = std::move(value);
    });
    display_ticket_ = strand_.get_last_ticket();
  }
}

std::optional<std::string> ObjectMachine::get_failure() const {
  if (!shared_->has_error_text) {
    return std::nullopt;
  }
  const std::scoped_lock lock(shared_->text_mutex);
  return shared_->failure;
}

std::optional<std::string> ObjectMachine::describe_provisional_read() const {
  if (!shared_->has_error_text) {
    return std::nullopt;
  }
  const std::scoped_lock lock(shared_->text_mutex);
  return shared_->provisional_read;
}

std::optional<std::string> ObjectMachine::get_display_value() const {
  const std::scoped_lock lock(shared_->text_mutex);
  return shared_->display_value;
}

ObjectState& ObjectMachine::get_state() {
  check_invariant(strand_.is_idle(), "the state of a shard belongs to its pending operations");
  return shared_->state;
}

ObjectMachine& get_object_machine(const Primary& primary) {
  return static_cast<ObjectMachine&>(primary.get_replica().get_machine());
}

}  // namespace lifeline::detail
