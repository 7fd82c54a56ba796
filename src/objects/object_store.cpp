#include "objects/object_store.hpp"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "membership/messenger.hpp"
#include "objects/constant_references.hpp"
#include "wire/hash.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

/// The type of the record that stands for an object with a chosen home. Its state is the home index.
constexpr TypeId home_record_type = 1;

/// Restoring an object costs far more than copying its bytes, and requests queue behind a piece.
constexpr std::size_t max_piece_object_count = 1024;

struct GroupPage {
  std::uint64_t group = 0;
  std::shared_ptr<const ObjectTable::Page> page;
};

struct CapturedObject {
  std::uint64_t group = 0;
  std::uint64_t id_high = 0;
  std::uint32_t id_low = 0;
  bool is_watched = false;
  TypeId type = 0;
  BytesView state;
};

template <typename T>
void dispose_value(const Disposer& dispose, T value) {
  if (dispose) {
    dispose(std::make_shared<T>(std::move(value)));
  }
}

/// The first piece is the summary, and each other is a sequence of CapturedObject.
class StoreCapture final : public CopyableCapture<StoreCapture> {
 public:
  StoreCapture(Bytes summary, std::vector<GroupPage> pages, Disposer dispose)
      : summary_(std::move(summary)), pages_(std::move(pages)), dispose_(std::move(dispose)) {}
  StoreCapture(const StoreCapture&) = default;
  StoreCapture& operator=(const StoreCapture&) = delete;

  ~StoreCapture() override {
    if (!pages_.empty()) {
      dispose_value(dispose_, std::move(pages_));
    }
  }

  std::optional<Bytes> read_piece() override {
    if (summary_ || pages_.empty()) {
      return std::exchange(summary_, std::nullopt);
    }
    Bytes piece;
    piece.reserve(piece_bytes + (piece_bytes / 8));
    for (std::size_t object_count = 0;
         !pages_.empty() && piece.size() < piece_bytes && object_count < max_piece_object_count;) {
      const auto& [group, page] = pages_.back();
      if (const StoredObject& object = page->slots[slot_index_]; object.id_high != 0) {
        ++object_count;
        Encoder(piece).write(CapturedObject{group, object.id_high, object.id_low, object.is_watched,
                                            object.type, object.state.get_view()});
      }
      if (++slot_index_ == page->slots.size()) {
        slot_index_ = 0;
        pages_.pop_back();
      }
    }
    if (piece.size() < piece_bytes / 2) {
      piece.shrink_to_fit();
    }
    return piece;
  }

 private:
  std::optional<Bytes> summary_;
  std::vector<GroupPage> pages_;
  std::size_t slot_index_ = 0;
  Disposer dispose_;
};

bool are_states_equal(TypeId type, BytesView left, BytesView right) {
  const OperationFunction encode_key = left == right ? nullptr : find_operation(type, Opcode::encode_key);
  if (encode_key == nullptr) {
    return left == right;
  }
  Bytes unused_state;
  Bytes left_key;
  Bytes right_key;
  try {
    const UserCodeScope scope;
    encode_key(&left, {}, unused_state, left_key);
    encode_key(&right, {}, unused_state, right_key);
  } catch (const std::domain_error&) {
    return false;  // One state contains a NaN.
  }
  return left_key == right_key;
}

bool is_registered(Opcode opcode) {
  return opcode >= Opcode::describe;
}

}  // namespace

ObjectStore::~ObjectStore() {
  if (!groups_.empty()) {
    dispose_value(dispose_, std::move(groups_));
  }
}

const StoredObject* ObjectStore::find_object(const ObjectKey& key) const {
  const auto group = groups_.find(key.group);
  return group == groups_.end() ? nullptr : group->second.find_object(key.address);
}

void ObjectStore::prefetch_objects(BytesView batch) const {
  visit_operations(batch, [this](const Operation& operation) {
    if (const auto group = groups_.find(operation.key.group); group != groups_.end()) {
      group->second.prefetch_object(operation.key.address);
    }
  });
}

CallStatus ObjectStore::store_state(const ObjectKey& key, TypeId type, BytesView state) {
  if (state.size() > max_object_size) {
    return CallStatus::too_large;
  }
  StoredObject& object = groups_[key.group].upsert_object(key.address);
  if (key.group == 0 && object.state.get_view() != state) {
    if (object.is_watched) {
      changed_records_.insert(key.address);
    }
    erase_mark(key.address);
  }
  object.type = type;
  groups_[key.group].assign_state(object, state);
  return CallStatus::ok;
}

OperationResult ObjectStore::execute_operation(const Operation& operation, bool is_read_only) {
  if (operation.key.address.id_high == 0 || is_hidden_group(operation.key.group)) {
    return {CallStatus::null_reference};
  }
  if (operation.opcode == Opcode::find_references) {
    const std::optional<ReferenceScan> scan = try_decode<ReferenceScan>(operation.argument);
    result_ = scan ? encode(scan_objects(groups_, set_up_group, *scan)) : Bytes();
    return {scan ? CallStatus::ok : CallStatus::unknown_operation, result_};
  }
  const StoredObject* object = find_object(operation.key);
  if (operation.opcode == Opcode::bind && !is_read_only) {
    return bind_home(operation, object);
  }
  if (object != nullptr && object->type == home_record_type) {
    return {CallStatus::has_home, object->state.get_view()};
  }
  if (object != nullptr && operation.type != 0 && !is_same_type(operation.type, object->type)) {
    return {CallStatus::type_mismatch};
  }
  if (operation.opcode == Opcode::read || operation.opcode == Opcode::read_constant) {
    if (object == nullptr) {
      return {CallStatus::not_found};
    }
    return {get_read_status(operation.key), object->state.get_view()};
  }
  try {
    if (is_registered(operation.opcode)) {
      const OperationResult result = execute_registered(operation, object, is_read_only);
      if (operation.opcode == Opcode::combine && result.status == CallStatus::ok) {
        confirm_value(operation);
      }
      return result;
    }
    if (is_read_only || operation.type <= home_record_type) {
      return {CallStatus::unknown_operation};
    }
    return execute_update(operation, object);
  } catch (const std::bad_alloc&) {
    throw;  // It may affect this replica only, so it cannot be a result.
  } catch (const std::exception& error) {
    result_ = error.what();
  } catch (...) {
    result_ = "the exception is not derived from std::exception";
  }
  return {CallStatus::operation_failed, result_};
}

CallStatus ObjectStore::create_object(const Operation& operation, const StoredObject* object) {
  return object != nullptr ? CallStatus::already_exists
                           : store_state(operation.key, operation.type, operation.argument);
}

OperationResult ObjectStore::execute_update(const Operation& operation, const StoredObject* object) {
  const auto store = [&](BytesView state) { return store_state(operation.key, operation.type, state); };
  switch (operation.opcode) {
    case Opcode::create:
      return {create_object(operation, object)};
    case Opcode::write:
      return {object == nullptr ? CallStatus::not_found : store(operation.argument)};
    case Opcode::compare_exchange: {
      if (object == nullptr) {
        return {CallStatus::not_found};
      }
      result_ = object->state.get_view();
      Decoder argument(operation.argument);
      const bool is_equal = are_states_equal(operation.type, argument.read<BytesView>(), result_);
      return {is_equal ? store(argument.get_remainder()) : CallStatus::ok, result_};
    }
    case Opcode::get_or_insert:
      return object != nullptr ? OperationResult{CallStatus::ok, object->state.get_view()}
                               : OperationResult{store(operation.argument), operation.argument};
    case Opcode::watch: {
      StoredObject& record = groups_[operation.key.group].upsert_object(operation.key.address);
      if (object == nullptr) {
        record.type = operation.type;
        groups_[operation.key.group].assign_state(record, operation.argument);
      }
      record.is_watched = true;
      return {CallStatus::ok, get_committed_record(operation, record)};
    }
    case Opcode::provisional_update:
      return execute_provisional_update(operation, object);
    case Opcode::confirm_value:
      confirm_value(operation);
      return {};
    case Opcode::note_provisional_read:
      note_provisional_read(operation);
      return {};
    case Opcode::destroy:
      if (object != nullptr) {
        erase_mark(operation.key.address);
        groups_[operation.key.group].erase_object(operation.key.address);
      }
      return {};
    case Opcode::destroy_group:
      if (operation.key.group != 0) {
        destroy_group(operation.key.group);
      }
      return {};
    default:
      return {CallStatus::unknown_operation};
  }
}

OperationResult ObjectStore::execute_registered(const Operation& operation, const StoredObject* object,
                                                bool is_read_only) {
  const bool needs_object =
      operation.opcode != Opcode::combine && operation.opcode < Opcode::first_user_opcode;
  if (object == nullptr && needs_object) {
    return {CallStatus::not_found};
  }
  const TypeId type =
      resolve_layout_id(object != nullptr && operation.type == 0 ? object->type : operation.type);
  const OperationFunction function = find_operation(type, operation.opcode);
  if (function == nullptr) {
    return {CallStatus::unknown_operation};
  }
  new_state_.clear();
  result_.clear();
  const BytesView state = object != nullptr ? object->state.get_view() : BytesView();
  if (const UserCodeScope scope;
      !function(object != nullptr ? &state : nullptr, operation.argument, new_state_, result_)) {
    return {CallStatus::ok, result_};
  }
  const CallStatus status =
      is_read_only ? CallStatus::read_only : store_state(operation.key, type, new_state_);
  return {status, status == CallStatus::ok ? result_ : BytesView()};
}

OperationResult ObjectStore::bind_home(const Operation& operation, const StoredObject* object) {
  constexpr BytesView no_home("\0\0\0\0", sizeof(ObjectAddress::home_index));
  if (object != nullptr) {
    return {CallStatus::ok, object->type == home_record_type ? object->state.get_view() : no_home};
  }
  if (operation.argument.size() != no_home.size() || operation.argument == no_home) {
    return {CallStatus::ok, no_home};
  }
  ++summary_.home_record_count;
  return {store_state(operation.key, home_record_type, operation.argument), operation.argument};
}

void ObjectStore::destroy_group(std::uint64_t group) {
  if (auto entry = groups_.extract(group)) {
    dispose_value(dispose_, std::move(entry.mapped()));
  }
}

std::uint64_t ObjectStore::hash_set_up_step(const ObjectAddress& address, Opcode opcode, BytesView argument) {
  return mix_hash(mix_hash(hash_bytes(argument), address.id_high), to_number(opcode));
}

OperationResult ObjectStore::execute_set_up_step(const Operation& operation, std::uint64_t phase_index) {
  if (phase_index < summary_.set_up_phase_index) {
    return {CallStatus::cancelled};
  }
  if (std::exchange(summary_.set_up_phase_index, phase_index) != phase_index) {
    destroy_group(set_up_group);
  }
  const ObjectAddress step = make_address(encode(operation.set_up_step));
  const std::uint64_t operation_hash =
      hash_set_up_step(operation.key.address, operation.opcode, operation.argument);
  if (const StoredObject* record = groups_[set_up_group].find_object(step)) {
    return record->type == operation_hash ? decode<OperationResult>(record->state.get_view())
                                          : OperationResult{CallStatus::nondeterministic_set_up};
  }
  const OperationResult result = execute_operation(operation);
  if (result.status != CallStatus::has_home) {
    StoredObject& record = groups_[set_up_group].upsert_object(step);
    record.type = operation_hash;
    groups_[set_up_group].assign_state(record, encode(result));
  }
  return result;
}

void ObjectStore::apply_deferred_updates(BytesView batch) {
  prefetch_objects(batch);
  visit_operations(batch, [this](const Operation& operation) {
    if (operation.type == operation_batch_type) {
      return apply_deferred_updates(operation.argument);
    }
    const OperationResult result = execute_operation(operation);
    if (is_success(result.status) || !summary_.failure.empty()) {
      return;
    }
    try {
      throw_object_error(result.status, result.status == CallStatus::operation_failed ? result.bytes : "");
    } catch (const ObjectError& error) {
      summary_.failure = std::string("a task's `add` or `propose` failed with ") + error.what();
    }
  });
}

std::uint64_t ObjectStore::get_state_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [group, table] : groups_) {
    byte_count += table.get_state_bytes();
  }
  return byte_count;
}

std::uint64_t ObjectStore::get_object_count() const {
  std::uint64_t object_count = 0;
  for (const auto& [group, table] : groups_) {
    object_count += is_hidden_group(group) ? 0 : table.size();
  }
  return object_count - summary_.home_record_count;
}

std::vector<BoundUpdate> ObjectStore::take_bound_updates() {
  std::vector<BoundUpdate> updates;
  for (const ObjectAddress& address : std::exchange(changed_records_, {})) {
    if (const StoredObject* record = find_object({.address = address})) {
      updates.push_back({.address = address,
                         .type = resolve_layout_id(record->type),
                         .record = Bytes(record->state.get_view()),
                         .mark = find_mark(address)});
    }
  }
  return updates;
}

std::unique_ptr<StateCapture> ObjectStore::capture_state() const {
  std::vector<GroupPage> pages;
  for (const auto& [group, table] : groups_) {
    for (const auto& page : table.get_pages()) {
      pages.push_back({.group = group, .page = page});
    }
  }
  return std::make_unique<StoreCapture>(encode(summary_), std::move(pages), dispose_);
}

void ObjectStore::restore_piece(BytesView piece) {
  if (!std::exchange(has_restored_summary_, true)) {
    summary_ = decode<Summary>(piece);
    return;
  }
  for (Decoder decoder(piece); !decoder.get_remainder().empty();) {
    const auto captured = decoder.read<CapturedObject>();
    StoredObject& object =
        groups_[captured.group].upsert_object({.id_high = captured.id_high, .id_low = captured.id_low});
    object.is_watched = captured.is_watched;
    object.type = captured.type;
    groups_[captured.group].assign_state(object, captured.state);
  }
}

}  // namespace lifeline::detail
