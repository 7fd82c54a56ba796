// Cache and MemoCache: bounded, lossy tables that the workers of one node share. docs/cache.md is the
// reference.
//
//   lifeline::Cache<Board, int> depths{"depths"};
//   if (depths.update_min(context, board, depth)) { ... spawn the successors of board ... }
#pragma once

#include "lifeline/detail/typed_cache.hpp"
#include "lifeline/objects/reference.hpp"

namespace lifeline {
namespace detail {

/// The members of a cache of class `Kind`.
// NOLINTBEGIN(bugprone-crtp-constructor-accessibility): the derived classes inherit the constructors.
template <typename Kind, typename Key, typename Value, CacheLifetime Lifetime>
class CacheRef : public NamedRef {
  using KeyParameter = ExactParameter<Key>;
  using ValueParameter = ExactParameter<Value>;

 public:
  using PointerFreeType = Kind;

  static constexpr std::uint64_t default_max_bytes = std::uint64_t{256} << 20U;

  /// A null reference.
  CacheRef() = default;

  /// Equal names with equal types are one cache. Its memory grows with its entries, up to `max_bytes` or half
  /// of what the node has available at its first use. An entry above 1 MiB may not be stored.
  explicit CacheRef(std::string_view name, Exact<std::uint64_t> max_bytes = default_max_bytes)
      : NamedRef(name), max_bytes_(max_bytes) {}

  /// Returns a value that a task of this node has stored for `key`: the latest, unless tasks store one at
  /// once.
  [[nodiscard, gnu::always_inline]] std::optional<Value> find(TaskCaller caller, KeyParameter key) const {
    return open_cache(caller).find_value(key);
  }

  /// Replaces the value of `key`.
  void insert(TaskCaller caller, KeyParameter key, ValueParameter value) const {
    open_cache(caller).insert_value(key, value);
  }

  /// Stores `value` and returns true, unless `key` has a value that is no greater. Calls that overlap may all
  /// return true. Throws std::domain_error for a NaN.
  [[gnu::always_inline]] bool update_min(TaskCaller caller, KeyParameter key,
                                         ValueParameter value) const {  // NOLINT(*-nodiscard)
    const Value& new_value = value;
    check_comparable(new_value, "a value in update_min");
    const TypedCache<Key, Value> cache = open_cache(caller);
    if (const std::optional<Value> old_value = cache.find_value(key);
        old_value && !(new_value < *old_value)) {
      return false;
    }
    cache.insert_value(key, new_value);
    return true;
  }

 private:
  [[nodiscard, gnu::always_inline]] TypedCache<Key, Value> open_cache(TaskCaller caller) const {
    // Not in the class body, where a nested type with a member initializer is not yet constructible.
    LIFELINE_ASSERT_SERIALIZABLE("the key or value of a Cache", std::pair<Key, Value>);
    return TypedCache<Key, Value>::template open_cache<Kind, Lifetime>(*caller.access, get_address(),
                                                                       max_bytes_, 2);
  }

  std::uint64_t max_bytes_ = 0;
};
// NOLINTEND(bugprone-crtp-constructor-accessibility)

}  // namespace detail

/// Any entry may be lost at any time, and other nodes never see it. The cache is empty at the start of a
/// round and after a rollback of the node's tasks, so an entry may also state that a key was visited. This
/// object is only a name, and is trivially copyable. Keys are compared as in a Table.
///
/// The progress estimate, `replay` and the rolled-back executions of `check` have private caches.
template <typename Key, typename Value>
class Cache : public detail::CacheRef<Cache<Key, Value>, Key, Value, detail::CacheLifetime::execution> {
 public:
  using Cache::CacheRef::CacheRef;
};

/// Like Cache, but its entries survive leaves, rollbacks and rounds. So a value must depend only on its key:
/// it is a computed result, never "visited". One that two rounds have not used loses its memory when a new
/// cache needs it.
template <typename Key, typename Value>
class MemoCache : public detail::CacheRef<MemoCache<Key, Value>, Key, Value, detail::CacheLifetime::process> {
 public:
  using MemoCache::CacheRef::CacheRef;
};

}  // namespace lifeline
