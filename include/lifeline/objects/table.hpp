#pragma once

#include <optional>
#include <vector>

#include "lifeline/objects/reference.hpp"

namespace lifeline {

/// A map whose entries are striped over the shards and never change. Two keys are equal if all their fields
/// are. A key or an owner that contains a NaN throws std::domain_error.
template <typename Key, typename Value>
struct Table;

template <typename Key, typename Value>
inline constexpr detail::LayoutId detail::layout_id<Table<Key, Value>> =
    detail::make_layout_id<std::pair<Key, Value>>("lifeline.table");

template <typename Key, typename Value>
class GlobalRef<Table<Key, Value>> : public detail::NamedRef {
  LIFELINE_ASSERT_SERIALIZABLE("the key or value of a Table", std::pair<Key, Value>);
  using KeyParameter = detail::ExactParameter<Key>;
  using ValueParameter = detail::ExactParameter<Value>;

 public:
  using NamedRef::NamedRef;

  /// Refers to one table of the family `name`.
  template <Serializable FamilyKey>
  GlobalRef(std::string_view name, const FamilyKey& key)
      : NamedRef(detail::make_keyed_name<Table<Key, Value>>(name, key)) {}

  [[nodiscard]] std::optional<Value> find(detail::Caller caller, KeyParameter key) const {
    return find_async(caller, key).get_result();
  }

  Future<std::optional<Value>> find_async(detail::Caller caller, KeyParameter key) const {
    return caller.start_call<std::optional<Value>>(
        make_entry_call(key, detail::Opcode::read, {}), [](const detail::Call& call) {
          return call.status == detail::CallStatus::not_found
                     ? std::nullopt
                     : std::optional<Value>(detail::decode_call_result<Value>(call));
        });
  }

  template <typename Range>
  [[nodiscard]] std::vector<std::optional<Value>> find_all(detail::Caller caller, const Range& keys) const {
    return run_batch(keys, [&](const auto& key) { return find_async(caller, key); });
  }

  /// Inserts `value` unless `key` has an entry, and returns the entry. The value must stay true if the task
  /// is rolled back: it is a computed result, never "visited".
  Value get_or_insert(detail::Caller caller, KeyParameter key,
                      ValueParameter value) const {  // NOLINT(*-nodiscard)
    return get_or_insert_async(caller, key, value).get_result();
  }

  Future<Value> get_or_insert_async(detail::Caller caller, KeyParameter key, ValueParameter value) const {
    return caller.start_call(
        make_entry_call(key, detail::Opcode::get_or_insert, detail::encode<Value>(value)),
        &detail::decode_call_result<Value>);
  }

  /// Returns whether `owner` is the first to claim `key`, and so also when that owner claims it again. The
  /// owner must identify one task, and be the same when that task runs again.
  [[nodiscard]] bool claim(detail::Caller caller, KeyParameter key, ValueParameter owner) const {
    return claim_async(caller, key, owner).get_result();
  }

  Future<bool> claim_async(detail::Caller caller, KeyParameter key, ValueParameter owner) const {
    if constexpr (detail::contains_type<std::pair<Key, Value>>([]<typename Part>() {
                    return std::is_floating_point_v<Part> || detail::UnorderedContainer<Part>;
                  })) {
      static_cast<void>(&detail::type_use_registration<Table<Key, Value>, detail::TypeUse::ambiguous_key>);
    }
    return caller.start_call<bool>(
        make_entry_call(key, detail::Opcode::get_or_insert,
                        detail::encode_key<Value>(owner, "the owner of a claim")),
        [](const detail::Call& call) { return detail::get_call_result(call) == call.argument; });
  }

  template <typename Range>
  [[nodiscard]] std::vector<bool> claim_all(detail::Caller caller, const Range& keys,
                                            ValueParameter owner) const {
    return run_batch(keys, [&](const auto& key) { return claim_async(caller, key, owner); });
  }

  /// Removes all entries.
  void destroy(detail::SetupCaller caller) const {
    caller
        .start_call(make_entry_call({}, detail::Opcode::destroy_group, {}), &detail::decode_call_result<void>)
        .get_result();
  }

 private:
  [[nodiscard]] detail::CallPointer make_entry_call(const Key& key, detail::Opcode opcode,
                                                    detail::Bytes argument) const {
    static_cast<void>(&detail::type_registration<Table<Key, Value>>);
    detail::register_key_type<Table<Key, Value>, Key>();
    const detail::TypeId type = detail::get_type_id<Table<Key, Value>>();
    return detail::make_call(
        detail::make_entry_key(get_address(), detail::encode_object_key(key, "the key of a Table")), type,
        opcode, std::move(argument));
  }
};

}  // namespace lifeline
