#pragma once

#include <optional>
#include <vector>

#include "lifeline/detail/typed_cache.hpp"
#include "lifeline/objects/reference.hpp"

namespace lifeline {

/// A map whose entries are striped over the shards and never change. Two keys are equal if all their fields
/// are. A key or an owner that contains a NaN throws std::domain_error. A node keeps the entries that its
/// tasks have got, and whole pages of a table that they often read, until `destroy`.
template <typename Key, typename Value>
struct Table;

template <typename Key, typename Value>
inline constexpr detail::LayoutId detail::layout_id<Table<Key, Value>> =
    detail::make_layout_id<std::pair<Key, Value>>("lifeline.table");

/// All operations are linearizable. A node caches entries in up to 256 MiB or a sixteenth of its available
/// memory for each type of table. After 16 remote hits on a table, each further one fetches a page of about
/// 100 kB, within a quarter of the available memory. Values above 16 KiB are in no page.
template <typename Key, typename Value>
class GlobalRef<Table<Key, Value>> : public detail::NamedRef {
  using KeyParameter = detail::ExactParameter<Key>;
  using ValueParameter = detail::ExactParameter<Value>;

 public:
  using NamedRef::NamedRef;

  /// Refers to one table of the family `name`.
  template <typename FamilyKey>
  GlobalRef(std::string_view name, const FamilyKey& key)
      : NamedRef(detail::make_keyed_name<Table<Key, Value>>(name, key)) {}

  /// Returns the entry of `key`, if it exists. For an absent key, it always asks the home.
  [[nodiscard, gnu::always_inline]] std::optional<Value> find(detail::Caller caller, KeyParameter key) const {
    if (detail::ObjectAccess* access = caller.get_task_access()) {
      if (std::optional<Value> value = open_entry_cache(*access).find_value(make_entry_id(key))) [[likely]] {
        return value;
      }
    }
    return find_uncached_entry(caller, key);
  }

  Future<std::optional<Value>> find_async(detail::Caller caller, KeyParameter key) const {
    return start_entry_call<std::optional<Value>>(
        caller, key, detail::Opcode::read, {}, [](const detail::Call& call) {
          return call.status == detail::CallStatus::not_found
                     ? std::nullopt
                     : std::optional<Value>(detail::decode<Value>(remember_entry(call)));
        });
  }

  /// Calls find() for each of `keys` in one batch, and returns the results in order.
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
    return start_entry_call<Value>(
        caller, key, detail::Opcode::get_or_insert, detail::encode<Value>(value),
        [](const detail::Call& call) { return detail::decode<Value>(remember_entry(call)); });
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
    return start_entry_call<bool>(
        caller, key, detail::Opcode::get_or_insert, detail::encode_key<Value>(owner, "the owner of a claim"),
        [](const detail::Call& call) { return remember_entry(call) == call.argument; });
  }

  /// Calls claim() for each of `keys` in one batch, and returns the results in order.
  template <typename Range>
  [[nodiscard]] std::vector<bool> claim_all(detail::Caller caller, const Range& keys,
                                            ValueParameter owner) const {
    return run_batch(keys, [&](const auto& key) { return claim_async(caller, key, owner); });
  }

  /// In set-up code: removes all entries.
  void destroy(detail::SetupCaller caller) const {
    start_entry_call(caller, {}, detail::Opcode::destroy_group, {}, &detail::decode_call_result<void>)
        .get_result();
  }

 private:
  /// The cache identifies an entry by its table and an integer key, which spares a lookup the hash. For any
  /// other key it uses the hash by which the home knows the entry.
  static constexpr bool has_word_key =
      std::is_integral_v<Key> && sizeof(std::conditional_t<std::is_integral_v<Key>, Key, char>) <= 8;
  using EntryId = std::array<std::uint64_t, has_word_key ? 2 : 3>;
  using EntryCache = detail::TypedCache<EntryId, Value>;

  static std::uint64_t get_key_word(const Key& key) {
    if constexpr (has_word_key) {
      return static_cast<std::uint64_t>(+key);
    } else {
      return 0;
    }
  }

  static EntryId get_entry_id(const detail::ObjectKey& entry_key, std::uint64_t key_word) {
    if constexpr (has_word_key) {
      return {entry_key.group, key_word};
    } else {
      return {entry_key.group, entry_key.address.id_high, entry_key.address.id_low};
    }
  }

  [[nodiscard, gnu::always_inline]] EntryId make_entry_id(const Key& key) const {
    return get_entry_id(has_word_key ? detail::ObjectKey{.group = get_address().id_high} : make_key(key),
                        get_key_word(key));
  }

  /// All tables of one type share a cache, so that a family of any size has one limit.
  [[gnu::always_inline]] static EntryCache open_entry_cache(detail::ObjectAccess& access) {
    constexpr std::uint64_t max_bytes = std::uint64_t{256} << 20U;
    constexpr std::uint64_t memory_divisor = 16;
    constexpr detail::ObjectAddress address{.id_high = 1,
                                            .id_low = detail::layout_id<Table<Key, Value>>.value >> 32U};
    return EntryCache::template open_cache<Table<Key, Value>, detail::CacheLifetime::tables>(
        access, address, max_bytes, memory_divisor);
  }

  /// Returns the result of `call`, which is an entry. Throws ObjectError.
  static detail::BytesView remember_entry(const detail::Call& call) {
    const detail::BytesView entry = detail::get_call_result(call);
    if (call.entry_cache.store != nullptr) {
      EntryCache(call.entry_cache).insert_encoding(get_entry_id(call.key, call.key_word), entry);
    }
    return entry;
  }

  [[nodiscard]] detail::ObjectKey make_key(const Key& key) const {
    // Not in the class body, where a nested type with a member initializer is not yet constructible.
    LIFELINE_ASSERT_SERIALIZABLE("the key or value of a Table", std::pair<Key, Value>);
    detail::register_key_type<Table<Key, Value>, Key>();
    if constexpr (detail::FixedSize<Key> && !detail::contains_float<Key>) {
      return detail::make_entry_key(get_address(), detail::get_encoding_view<Key>(detail::encode_words(key)));
    } else {
      return detail::make_entry_key(get_address(), detail::encode_object_key(key, "the key of a Table"));
    }
  }

  [[nodiscard, gnu::noinline]] std::optional<Value> find_uncached_entry(detail::Caller caller,
                                                                        const Key& key) const {
    if (detail::ObjectAccess* access = caller.get_task_access()) {
      const detail::ObjectKey entry_key = make_key(key);
      detail::Bytes entry;
      const detail::PageLookup lookup =
          access->find_paged_entry(entry_key, detail::get_type_id<Table<Key, Value>>(), entry);
      if (lookup == detail::PageLookup::repeated) {
        open_entry_cache(*access).insert_encoding(get_entry_id(entry_key, get_key_word(key)), entry);
      }
      if (lookup != detail::PageLookup::missing) {
        return detail::decode<Value>(entry);
      }
    }
    return find_async(caller, key).get_result();
  }

  /// Every operation of a task returns the entry if it exists, so a remembered one completes it. Set-up code
  /// remembers nothing, because it can destroy entries, and must repeat its steps exactly.
  template <typename Result>
  Future<Result> start_entry_call(detail::Caller caller, const Key& key, detail::Opcode opcode,
                                  detail::Bytes argument, Result (*convert)(const detail::Call&)) const {
    static_cast<void>(&detail::type_registration<Table<Key, Value>>);
    detail::CallPointer call = detail::make_call(make_key(key), detail::get_type_id<Table<Key, Value>>(),
                                                 opcode, std::move(argument));
    if (detail::ObjectAccess* access = caller.get_task_access()) {
      const EntryCache cache = open_entry_cache(*access);
      call->key_word = get_key_word(key);
      if (cache.find_encoding(get_entry_id(call->key, call->key_word),
                              [&](detail::BytesView entry) { return (call->result = entry).size(); })) {
        call->is_done.store(1, std::memory_order_relaxed);  // No other thread knows the call.
        return {*access, std::move(call), convert};
      }
      call->entry_cache = cache.get_handle();
    }
    return caller.start_call(std::move(call), convert);
  }
};

}  // namespace lifeline
