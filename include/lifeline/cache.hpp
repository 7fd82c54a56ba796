// Cache<Key, Value>: a bounded, lossy table that the workers of one node share. docs/cache.md is the
// reference.
//
//   lifeline::Cache<Board, int> depths{"depths"};
//   if (depths.update_min(context, board, depth)) { ... spawn the successors of board ... }
#pragma once

#include "lifeline/detail/typed_cache.hpp"
#include "lifeline/objects/reference.hpp"

namespace lifeline {

/// Any entry may be lost at any time, and other nodes never see it. The cache is empty at the start of a
/// round and after a rollback of the node's tasks, so an entry may also state that a key was visited. This
/// object is only a name, and is trivially copyable. Keys are compared as in a Table.
template <typename Key, typename Value>
class Cache : public detail::NamedRef {
  using KeyParameter = detail::ExactParameter<Key>;
  using ValueParameter = detail::ExactParameter<Value>;

 public:
  using PointerFreeType = Cache;

  static constexpr std::uint64_t default_max_bytes = std::uint64_t{256} << 20U;

  /// A null reference.
  Cache() = default;

  /// Its memory grows with its entries, up to `max_bytes` or half of what the node has available.
  explicit Cache(std::string_view name, detail::Exact<std::uint64_t> max_bytes = default_max_bytes)
      : NamedRef(name), max_bytes_(max_bytes) {}

  /// Returns a value that a task of this node has stored for `key`: the latest, unless tasks store one at
  /// once.
  [[nodiscard, gnu::always_inline]] std::optional<Value> find(detail::TaskCaller caller,
                                                              KeyParameter key) const {
    return open_cache(caller).find_value(key);
  }

  /// Replaces the value of `key`.
  void insert(detail::TaskCaller caller, KeyParameter key, ValueParameter value) const {
    open_cache(caller).insert_value(key, value);
  }

  /// Stores `value` and returns true, unless `key` has a value that is no greater. Calls that overlap may all
  /// return true. Throws std::domain_error for a NaN.
  [[gnu::always_inline]] bool update_min(detail::TaskCaller caller, KeyParameter key,
                                         ValueParameter value) const {  // NOLINT(*-nodiscard)
    const Value& new_value = value;
    detail::check_comparable(new_value, "a value in update_min");
    const detail::TypedCache<Key, Value> cache = open_cache(caller);
    if (const std::optional<Value> old_value = cache.find_value(key);
        old_value && !(new_value < *old_value)) {
      return false;
    }
    cache.insert_value(key, new_value);
    return true;
  }

 private:
  [[nodiscard, gnu::always_inline]] detail::TypedCache<Key, Value> open_cache(
      detail::TaskCaller caller) const {
    // Not in the class body, where a nested type with a member initializer is not yet constructible.
    LIFELINE_ASSERT_SERIALIZABLE("the key or value of a Cache", std::pair<Key, Value>);
    return detail::TypedCache<Key, Value>::template open_cache<Cache>(*caller.access, get_address(),
                                                                      max_bytes_, 2);
  }

  std::uint64_t max_bytes_ = 0;
};

}  // namespace lifeline
