#pragma once

#include <optional>
#include <vector>

#include "lifeline/objects/reference.hpp"

namespace lifeline {

/// A map whose entries are striped over the shards and never change. Two keys are equal if their encodings
/// are, so a key must not contain an unordered container.
template <typename Key, typename Value>
struct Table;

template <typename Key, typename Value>
inline constexpr detail::TypeId detail::layout_id<Table<Key, Value>> =
    detail::make_layout_id<std::pair<Key, Value>>("lifeline.table");

template <typename Key, typename Value>
class GlobalRef<Table<Key, Value>> : public detail::NamedRef {
  static_assert(Serializable<Key> && Serializable<Value>,
                "lifeline: the keys and values of a Table must be serializable");

 public:
  using NamedRef::NamedRef;

  [[nodiscard]] std::optional<Value> find(detail::Caller caller, const Key& key) const {
    return find_async(caller, key).get_result();
  }

  Future<std::optional<Value>> find_async(detail::Caller caller, const Key& key) const {
    return caller.start_call<std::optional<Value>>(
        make_entry_call(key, detail::Opcode::read, {}), [](const detail::Call& call) {
          return call.status == detail::CallStatus::not_found
                     ? std::nullopt
                     : std::optional<Value>(detail::decode_call_result<Value>(call));
        });
  }

  template <typename Range>
  [[nodiscard]] std::vector<std::optional<Value>> find_all(detail::Caller caller, const Range& keys) const {
    return run_batch(keys, [&](const Key& key) { return find_async(caller, key); });
  }

  /// Inserts `value` unless `key` has an entry, and returns the entry. The value must stay true if the task
  /// is rolled back: it is a computed result, never "visited".
  Value get_or_insert(detail::Caller caller, const Key& key,
                      const Value& value) const {  // NOLINT(*-nodiscard)
    return get_or_insert_async(caller, key, value).get_result();
  }

  Future<Value> get_or_insert_async(detail::Caller caller, const Key& key, const Value& value) const {
    return caller.start_call(make_entry_call(key, detail::Opcode::get_or_insert, detail::encode(value)),
                             &detail::decode_call_result<Value>);
  }

  /// Returns whether `owner` is the first to claim `key`, and so also when that owner claims it again. The
  /// owner must identify one task, and be the same when that task runs again.
  [[nodiscard]] bool claim(detail::Caller caller, const Key& key, const Value& owner) const {
    return claim_async(caller, key, owner).get_result();
  }

  Future<bool> claim_async(detail::Caller caller, const Key& key, const Value& owner) const {
    return caller.start_call<bool>(
        make_entry_call(key, detail::Opcode::get_or_insert, detail::encode(owner)),
        [](const detail::Call& call) { return detail::get_call_result(call) == call.argument; });
  }

  template <typename Range>
  [[nodiscard]] std::vector<bool> claim_all(detail::Caller caller, const Range& keys,
                                            const Value& owner) const {
    return run_batch(keys, [&](const Key& key) { return claim_async(caller, key, owner); });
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
    const detail::TypeId type = detail::get_type_id<Table<Key, Value>>();
    return detail::make_call(detail::make_entry_key(get_address(), detail::encode(key)), type, opcode,
                             std::move(argument));
  }
};

}  // namespace lifeline
