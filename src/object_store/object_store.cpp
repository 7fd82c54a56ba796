#include "object_store/object_store.hpp"

#include <algorithm>
#include <new>
#include <ranges>
#include <stdexcept>
#include <utility>

#include "membership/messenger.hpp"
#include "object_store/page_capture.hpp"
#include "wire/error_text.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

/// The type of the record that stands for an object with a chosen home. Its state is the home index.
constexpr TypeId home_record_type = 1;

/// Restoring an object costs far more than copying its bytes, and requests queue behind a piece.
constexpr std::size_t max_piece_object_count = 1024;

/// Of the requests and the objects with which the network thread works itself.
constexpr std::size_t max_brief_size = 4096;

constexpr std::string_view deferred_allocation_failure =
    "a task's `add` or `propose` failed with operation_failed: std::bad_alloc while its operand was combined";

struct GroupPages {
  std::uint64_t group = 0;
  std::vector<ObjectTable::PagePointer> pages;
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

template <typename T>
std::shared_ptr<const T> share_until_disposal(const Disposer& dispose, T value) {
  return {new T(std::move(value)),
          [dispose](T* released) { dispose_value(dispose, std::unique_ptr<T>(released)); }};
}

/// The first piece is the summary, and each other is a sequence of CapturedObject.
class StoreCapture final : public CopyableCapture<StoreCapture> {
 public:
  StoreCapture(Bytes summary, std::vector<GroupPages> groups, const Disposer& dispose)
      : summary_(std::move(summary)), groups_(share_until_disposal(dispose, std::move(groups))) {}

  std::optional<SplicedBytes> read_piece() override {
    if (summary_ || group_index_ == groups_->size()) {
      return std::exchange(summary_, std::nullopt);
    }
    Bytes piece;
    for (std::size_t object_count = 0; group_index_ < groups_->size() && piece.size() < piece_bytes &&
                                       object_count < max_piece_object_count;) {
      const auto& [group, pages] = (*groups_)[group_index_];
      // The pieces of a large table then stay the same while other groups change, so snapshots reuse them.
      if (page_index_ == 0 && slot_index_ == 0 && pages.size() > 1 && !piece.empty()) {
        break;
      }
      if (const std::optional<StoredObject> object = pages[page_index_]->read_slot(slot_index_)) {
        ++object_count;
        Encoder(piece).write(CapturedObject{group, object->id_high, object->id_low, object->is_watched,
                                            object->type, object->state});
      }
      if (++slot_index_ == pages[page_index_]->get_slot_count()) {
        slot_index_ = 0;
        page_index_ = (page_index_ + 1) % pages.size();
        group_index_ += page_index_ == 0 ? 1 : 0;
      }
    }
    return piece;
  }

 private:
  std::optional<Bytes> summary_;
  std::shared_ptr<const std::vector<GroupPages>> groups_;
  std::size_t group_index_ = 0;
  std::size_t page_index_ = 0;
  std::size_t slot_index_ = 0;
};

const ObjectAddress& get_display_address() {
  static const ObjectAddress address = make_address("incumbent");
  return address;
}

/// Whether the process cannot allocate the memory of the largest object's decoded copies.
bool is_memory_exhausted() {
  void* const memory = ::operator new(8 * max_object_size, std::nothrow);
  const bool has_failed = memory == nullptr;
  ::operator delete(memory);
  return has_failed;
}

bool is_registered(Opcode opcode) {
  return opcode >= Opcode::describe;
}

/// Whether `opcode` stores its argument in a record or a register, and is not provisional.
bool is_value_update(Opcode opcode) {
  return opcode == Opcode::write || opcode == Opcode::compare_exchange ||
         (opcode >= Opcode::combine && opcode <= Opcode::update_max);
}

}  // namespace

bool are_states_equal(TypeId type, BytesView left, BytesView right) {
  const RegisteredOperation* const encode_key =
      left == right ? nullptr : find_operation(type, Opcode::encode_key);
  if (encode_key == nullptr) {
    return left == right;
  }
  Bytes unused_state;
  Bytes left_key;
  Bytes right_key;
  try {
    encode_key->run_function(&left, {}, unused_state, left_key);
    encode_key->run_function(&right, {}, unused_state, right_key);
  } catch (const std::domain_error&) {
    return false;  // One state contains a NaN.
  }
  return left_key == right_key;
}

ObjectStore::~ObjectStore() {
  if (!groups_.empty()) {
    dispose_value(dispose_, std::pair(std::move(groups_), std::move(accumulators_)));
  }
}

std::optional<StoredObject> ObjectStore::find_object(const ObjectKey& key) const {
  const auto group = groups_.find(key.group);
  return group == groups_.end() ? std::nullopt : group->second.find_object(key.address);
}

const ObjectTable* ObjectStore::find_table(std::uint64_t group) const {
  const auto entry = groups_.find(group);
  return entry != groups_.end() && is_table_group(group) ? &entry->second : nullptr;
}

bool ObjectStore::has_tables() const {
  return std::ranges::any_of(std::views::keys(groups_), is_table_group);
}

bool ObjectStore::has_objects(std::uint64_t group) const {
  const auto entry = groups_.find(group);
  return entry != groups_.end() && entry->second.get_size().object_count > 0;
}

template <typename Function>
void ObjectStore::modify_table(std::uint64_t group, const Function& modify) {
  const auto [entry, is_new] = groups_.try_emplace(group, group == set_up_group ? HashRange{} : range_);
  ObjectTable& table = entry->second;
  const TableSize previous_size = is_new ? TableSize{} : table.get_size();
  modify(table);
  if (group == set_up_group) {
    tracking_finder_.reset();
  }
  size_.replace_part(previous_size, table.get_size());
  hidden_object_count_ +=
      is_hidden_group(group) ? table.get_size().object_count - previous_size.object_count : 0;
}

// No result for a client depends on the excluded groups, unless the client log determines them.
std::optional<ObjectKey> ObjectStore::find_stamped_key(const ObjectKey& key) const {
  if (!stamps_.is_recording() || client_opcode_ || key.group == set_up_group ||
      key.group == provisional_read_group || key.group == held_update_group ||
      key.group == refused_client_group || key.group == history_group || key.group == later_value_group ||
      key.group == witness_read_group || key.group == unreported_read_group ||
      key.group == reported_value_group) {
    return std::nullopt;
  }
  return is_hidden_group(key.group) ? ObjectKey{.address = key.address} : key;
}

void ObjectStore::put_object(const ObjectKey& key, TypeId type, BytesView state, bool is_watched) {
  if (const std::optional<ObjectKey> stamped_key = find_stamped_key(key)) {
    if (const std::optional<StoredObject> object = find_object(key); !object || object->state != state) {
      stamps_.record_change(*stamped_key, !object && !is_hidden_group(key.group));
    }
  }
  put_equivalent_object(key, type, state, is_watched);
}

void ObjectStore::put_equivalent_object(const ObjectKey& key, TypeId type, BytesView state, bool is_watched) {
  has_display_change_ |= key.address.id_high == get_display_address().id_high;
  modify_table(key.group, [&](ObjectTable& table) {
    table.store_object({key.address.id_high, key.address.id_low, is_watched, type, state});
  });
}

bool ObjectStore::remove_object(const ObjectKey& key) {
  if (!find_object(key)) {
    return false;
  }
  if (const std::optional<ObjectKey> stamped_key = find_stamped_key(key)) {
    stamps_.record_change(*stamped_key, !is_hidden_group(key.group));
  }
  has_display_change_ |= key.address.id_high == get_display_address().id_high;
  modify_table(key.group, [&](ObjectTable& table) { table.erase_object(key.address); });
  return true;
}

bool ObjectStore::is_brief_batch(BytesView batch) const {
  if (batch.size() > max_brief_size) {
    return false;
  }
  bool is_brief = true;
  visit_operations(batch,
                   [&](const Operation& operation) { is_brief = is_brief && is_brief_operation(operation); });
  return is_brief;
}

bool ObjectStore::is_brief_operation(const Operation& operation) const {
  switch (operation.opcode) {
    case Opcode::read:
    case Opcode::read_constant:
    case Opcode::create:
    case Opcode::write:
    case Opcode::get_or_insert:
    case Opcode::destroy:
    case Opcode::bind:
    case Opcode::resume_calls:
    case Opcode::agree_on_value:
      break;
    case Opcode::compare_exchange:
      if (find_operation(operation.type, Opcode::encode_key) != nullptr) {
        return false;
      }
      break;
    case Opcode::fetch_add:
    case Opcode::update_min:
    case Opcode::update_max:
    case Opcode::provisional_update:
      if (!is_number_type(operation.type)) {
        return false;
      }
      break;
    default:
      return false;
  }
  const std::optional<StoredObject> object = find_object(operation.key);
  return !object || (object->state.size() <= max_brief_size &&
                     !accumulators_.contains(remove_home(operation.key.address)) &&
                     // R220 compares the new state by the type's own order.
                     (!find_object({.address = operation.key.address, .group = uncommitted_group}) ||
                      is_number_type(resolve_layout_id(object->type))));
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
  const std::optional<StoredObject> object = key.group == 0 ? find_object(key) : std::nullopt;
  const bool is_watched = object && object->is_watched;
  if (object && object->state != state) {
    if (client_opcode_ &&
        load_uncommitted_updates(key.address).may_undo_update(type, *client_opcode_, state)) {
      return CallStatus::uncommitted_update;
    }
    if (is_watched) {
      changed_records_.insert(key.address);
    }
    erase_mark(key.address);
  }
  put_object(key, type, state, is_watched);
  if (object) {
    erase_accumulator(key.address);
  }
  return CallStatus::ok;
}

OperationResult ObjectStore::execute_operation(const Operation& operation, bool is_read_only) {
  has_result_of_update_ = false;
  if (operation.key.address.id_high == 0 || is_hidden_group(operation.key.group)) {
    return {CallStatus::null_reference};
  }
  // A client asks in this way whether its compare_exchange has compared values, whatever the object is now.
  if (operation.opcode == Opcode::encode_key && operation.type != 0 &&
      find_operation(resolve_layout_id(operation.type), Opcode::encode_key) == nullptr) {
    return {CallStatus::unknown_operation};
  }
  if (operation.has_failed_trial) {
    return allocation_failure;
  }
  if (operation.opcode == Opcode::find_references) {
    const std::optional<ReferenceScan> scan = try_decode<ReferenceScan>(operation.argument);
    encode_accumulators();
    result_ = scan ? encode(scan_objects(groups_, set_up_group, *scan)) : Bytes();
    return {scan ? CallStatus::ok : CallStatus::unknown_operation, result_};
  }
  if (!is_read_only) {
    if (operation.opcode == Opcode::track_references || operation.opcode == Opcode::take_tracked_references) {
      return execute_tracking_operation(operation);
    }
    record_references(operation.argument);
  }
  if (const auto entry = accumulators_.find(remove_home(operation.key.address));
      entry != accumulators_.end() && operation.opcode != Opcode::combine) {
    encode_accumulator(entry->first, entry->second);
  }
  const std::optional<StoredObject> found_object = find_object(operation.key);
  const StoredObject* object = found_object ? &*found_object : nullptr;
  if (operation.opcode == Opcode::bind) {
    return bind_home(operation, object, is_read_only);
  }
  if (object != nullptr && object->type == home_record_type) {
    return {CallStatus::has_home, object->state};
  }
  if (operation.opcode == Opcode::resume_calls) {
    return {};
  }
  if (object != nullptr && operation.type != 0 && !is_same_type(operation.type, object->type)) {
    return {CallStatus::type_mismatch};
  }
  if (operation.opcode == Opcode::read || operation.opcode == Opcode::read_constant) {
    if (object == nullptr) {
      return {CallStatus::not_found};
    }
    return read_object(operation, *object);
  }
  try {
    if (!is_registered(operation.opcode) && (is_read_only || operation.type <= home_record_type)) {
      return {CallStatus::unknown_operation};
    }
    const OperationResult result = is_registered(operation.opcode)
                                       ? execute_registered(operation, object, is_read_only)
                                       : execute_update(operation, object);
    if (result.status == CallStatus::ok && !is_read_only && is_value_update(operation.opcode)) {
      note_committed_update(operation);
    }
    return result;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    result_ = shorten_error_text(error.what());
  } catch (...) {
    result_ = "the exception is not derived from std::exception";
  }
  return {CallStatus::operation_failed, result_};
}

OperationResult ObjectStore::execute_unreplicated(const Operation& operation, bool is_read_only) {
  try {
    return execute_operation(operation, is_read_only);
  } catch (const std::bad_alloc&) {
    return allocation_failure;
  }
}

void ObjectStore::copy_for_trial(const Operation& operation, ObjectStore& target) const {
  const bool is_decoded = operation.opcode == Opcode::combine &&
                          find_object({.address = operation.key.address, .group = budget_group});
  if (const std::optional<StoredObject> object = find_object(operation.key); object && !is_decoded) {
    target.put_object(operation.key, object->type, object->state);
    if (const auto entry = accumulators_.find(remove_home(operation.key.address));
        entry != accumulators_.end()) {
      target.accumulators_[entry->first].operands = entry->second.operands;
    }
  }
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
      result_ = object->state;
      Decoder argument(operation.argument);
      const bool is_equal = are_states_equal(operation.type, argument.read<BytesView>(), result_);
      if (is_equal && result_.size() > operation.max_update_result_size) {
        return {CallStatus::reply_full};
      }
      has_result_of_update_ = is_equal;
      return {is_equal ? store(argument.get_remainder()) : CallStatus::ok, result_};
    }
    case Opcode::get_or_insert:
      return object != nullptr ? OperationResult{CallStatus::ok, object->state}
                               : OperationResult{store(operation.argument), operation.argument};
    case Opcode::watch:
      put_object(operation.key, object != nullptr ? object->type : operation.type,
                 object != nullptr ? object->state : operation.argument, true);
      return {CallStatus::ok, get_committed_record(operation, find_object(operation.key).value())};
    case Opcode::provisional_update:
      return execute_provisional_update(operation, object);
    case Opcode::confirm_value:
      confirm_value(operation);
      return {};
    case Opcode::confirm_updates:
      confirm_updates(operation);
      return {};
    case Opcode::note_provisional_read:
      note_provisional_read(operation);
      return {};
    case Opcode::note_witness_read:
      note_witness_read(operation);
      return {};
    case Opcode::agree_on_value:
      return {CallStatus::ok, operation.argument};
    case Opcode::destroy:
      if (object != nullptr) {
        erase_mark(operation.key.address);
        erase_accumulator(operation.key.address);
        remove_object(operation.key);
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
  const RegisteredOperation* const registered = find_operation(type, operation.opcode);
  if (registered == nullptr) {
    return {CallStatus::unknown_operation};
  }
  const bool is_accumulation =
      operation.opcode == Opcode::combine && operation.key.group == 0 && !is_read_only;
  if (const std::optional<StoredObject> budget =
          is_accumulation && object != nullptr
              ? find_object({.address = operation.key.address, .group = budget_group})
              : std::nullopt) {
    return {combine_decoded(operation, *object, decode<std::uint64_t>(budget->state))};
  }
  new_state_.clear();
  result_.clear();
  const BytesView state = object != nullptr ? object->state : BytesView();
  const bool is_update =
      registered->run_function(object != nullptr ? &state : nullptr, operation.argument, new_state_, result_);
  if (needs_trial(operation.opcode) && result_.size() > max_result_size) {
    Bytes().swap(result_);
    return {CallStatus::too_large};
  }
  if (!is_update) {
    return {CallStatus::ok, result_};
  }
  if (result_.size() > operation.max_update_result_size) {
    return {CallStatus::reply_full};
  }
  has_result_of_update_ = true;
  const CallStatus status =
      is_read_only ? CallStatus::read_only : store_state(operation.key, type, new_state_);
  if (is_accumulation && status == CallStatus::ok) {
    reset_budget(operation.key.address, type, new_state_.size());
  }
  return {status, status == CallStatus::ok ? result_ : BytesView()};
}

OperationResult ObjectStore::bind_home(const Operation& operation, const StoredObject* object,
                                       bool is_read_only) {
  constexpr BytesView no_home("\0\0\0\0", sizeof(ObjectAddress::home_index));
  if (object != nullptr) {
    return {CallStatus::ok, object->type == home_record_type ? object->state : no_home};
  }
  if (is_read_only || operation.argument.size() != no_home.size() || operation.argument == no_home) {
    return {CallStatus::ok, no_home};
  }
  ++summary_.home_record_count;
  return {store_state(operation.key, home_record_type, operation.argument), operation.argument};
}

void ObjectStore::destroy_group(std::uint64_t group) {
  if (auto entry = groups_.extract(group)) {
    if (const std::optional<ObjectKey> stamped_key = find_stamped_key({.group = group})) {
      stamps_.record_change(*stamped_key, true);
    }
    size_.replace_part(entry.mapped().get_size(), {});
    hidden_object_count_ -= is_hidden_group(group) ? entry.mapped().get_size().object_count : 0;
    dispose_value(dispose_, std::move(entry.mapped()));
    tracking_finder_.reset();
  }
}

// R104: an operand that needs too much memory would end every replica, so it fails the job instead.
OperationResult ObjectStore::execute_deferred_update(const Operation& operation) {
  try {
    return execute_operation(operation);
  } catch (const std::bad_alloc&) {
    if (is_memory_exhausted()) {
      throw;
    }
    summary_.failure = deferred_allocation_failure;
    return allocation_failure;
  }
}

bool ObjectStore::may_lack_update() const {
  return summary_.failure == deferred_allocation_failure;
}

void ObjectStore::apply_deferred_updates(BytesView batch) {
  prefetch_objects(batch);
  visit_operations(batch, [this](const Operation& operation) {
    if (!range_.contains(operation.key.address.id_high)) {
      return;
    }
    if (operation.type == operation_batch_type) {
      return apply_deferred_updates(operation.argument);
    }
    const OperationResult result = execute_deferred_update(operation);
    if (result.status == CallStatus::has_home) {
      return hold_update(operation, decode<std::uint32_t>(result.bytes));
    }
    if (is_success(result.status) || !summary_.failure.empty()) {
      return;
    }
    try {
      throw_object_error(result.status, result.status == CallStatus::operation_failed ? result.bytes : "");
    } catch (const ObjectError& error) {
      summary_.failure =
          std::string("a task's `add` or `propose` failed with ") + shorten_error_text(error.what());
    }
  });
}

std::uint64_t ObjectStore::get_capture_bytes() const {
  constexpr std::uint64_t header_bytes = 30;
  return size_.state_bytes + (size_.object_count * header_bytes);
}

std::uint64_t ObjectStore::get_object_count() const {
  return size_.object_count - hidden_object_count_ - summary_.home_record_count;
}

std::optional<std::string> ObjectStore::read_display_value() {
  const OperationResult result = execute_unreplicated(
      {{.key = {.address = get_display_address()}, .opcode = Opcode::describe}, {}}, true);
  has_display_change_ = false;
  if (result.status != CallStatus::ok) {
    return std::nullopt;
  }
  const BytesView text = decode<BytesView>(result.bytes).substr(value_member_prefix.size());
  const BytesView value = text.substr(0, text.find(','));
  const bool is_number =
      value.find_first_of("-0123456789") == 0 || value == R"("Infinity")" || value == R"("-Infinity")";
  return is_number ? std::optional<std::string>(value) : std::nullopt;
}

std::vector<BoundUpdate> ObjectStore::take_bound_updates() {
  std::vector<BoundUpdate> updates;
  std::vector addresses(changed_records_.begin(), changed_records_.end());
  changed_records_ = decltype(changed_records_)();
  std::ranges::sort(addresses);  // The order of announcements must not depend on the hash table.
  for (const ObjectAddress& address : addresses) {
    if (const std::optional<StoredObject> record = find_object({.address = address});
        record && record->is_watched) {
      updates.push_back({.address = address,
                         .type = resolve_layout_id(record->type),
                         .record = Bytes(record->state),
                         .mark = find_mark(address)});
    }
  }
  return updates;
}

bool ObjectStore::is_capture_brief() const {
  constexpr std::uint64_t max_object_count = 16384;
  return accumulators_.empty() && size_.object_count <= max_object_count;
}

std::unique_ptr<StateCapture> ObjectStore::capture_state() {
  encode_accumulators();
  std::vector<GroupPages> groups;
  for (auto& [group, table] : groups_) {
    groups.push_back({.group = group, .pages = table.share_pages()});
  }
  return std::make_unique<StoreCapture>(encode(summary_), std::move(groups), dispose_);
}

std::pair<std::unique_ptr<StateCapture>, std::unique_ptr<StateCapture>> ObjectStore::capture_copy() {
  encode_accumulators();
  GroupTables tables;
  std::vector<GroupPages> other_groups;
  for (auto& [group, table] : groups_) {
    tables.emplace(group, table.clone_table());
    std::vector<ObjectTable::PagePointer> pages = table.share_pages();
    std::erase_if(pages, [](const ObjectTable::PagePointer& page) { return !page->has_long_states(); });
    if (!pages.empty()) {
      other_groups.push_back({.group = group, .pages = std::move(pages)});
    }
  }
  return {capture_pages(share_until_disposal(dispose_, std::move(tables))),
          std::make_unique<StoreCapture>(encode(summary_), std::move(other_groups), dispose_)};
}

void ObjectStore::restore_pages(BytesView piece) {
  visit_captured_pages(piece, [this](std::uint64_t group, HashRange range, ObjectPage page) {
    has_display_change_ |= range.contains(get_display_address().id_high);
    modify_table(group, [&](ObjectTable& table) { table.restore_page(range, std::move(page)); });
  });
}

void ObjectStore::clone_objects(ObjectStore& source) {
  source.encode_accumulators();
  summary_ = source.summary_;
  range_ = source.range_;
  changed_records_ = source.changed_records_;
  for (auto& [group, table] : source.groups_) {
    groups_.emplace(group, table.clone_table());
  }
}

void ObjectStore::narrow_range(HashRange range) {
  range_ = range;
  size_ = {};
  hidden_object_count_ = 0;
  has_display_change_ = !groups_.empty();
  for (auto& [group, table] : groups_) {
    if (group == set_up_group) {
      table = select_set_up_steps(table, range);
    } else {
      table.narrow_range(range);
    }
    size_.replace_part({}, table.get_size());
    hidden_object_count_ += is_hidden_group(group) ? table.get_size().object_count : 0;
  }
  std::erase_if(accumulators_, [this](const auto& entry) {
    const bool is_outside = !range_.contains(entry.first.id_high);
    decoded_bytes_ -= is_outside ? entry.second.memory_bytes : 0;
    return is_outside;
  });
  if (std::exchange(summary_.home_record_count, 0) > 0) {
    groups_.at(0).visit_objects([this](const StoredObject& object) {
      summary_.home_record_count += object.type == home_record_type ? 1 : 0;
    });
  }
}

void ObjectStore::restore_piece(BytesView piece) {
  if (!std::exchange(has_restored_summary_, true)) {
    summary_ = decode<Summary>(piece);
    return;
  }
  for (Decoder decoder(piece); !decoder.get_remainder().empty();) {
    const auto captured = decoder.read<CapturedObject>();
    put_object({.address = {.id_high = captured.id_high, .id_low = captured.id_low}, .group = captured.group},
               captured.type, captured.state, captured.is_watched);
  }
}

}  // namespace lifeline::detail
