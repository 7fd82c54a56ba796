// Maps keys to encoded values in the store of a cache.
#pragma once

#include <optional>

#include "lifeline/detail/cache_store.hpp"
#include "lifeline/detail/fixed_encoding.hpp"
#include "lifeline/detail/object_access.hpp"

namespace lifeline::detail {

template <typename Key, typename Value>
class TypedCache {
 public:
  explicit TypedCache(CacheHandle handle) : handle_(handle) {}

  /// Returns the cache of `address` and `Kind`. The first worker of a node to ask creates it with these
  /// limits.
  template <typename Kind, CacheLifetime Lifetime>
  [[gnu::always_inline]] static TypedCache open_cache(ObjectAccess& access, const ObjectAddress& address,
                                                      std::uint64_t max_bytes, std::uint64_t memory_divisor) {
    const void* handle = access.get_local_copy<Kind>(address, [&]() __attribute__((always_inline)) {
      return load_handle(access, address, &type_tag<Kind>, Lifetime, max_bytes, memory_divisor);
    });
    return TypedCache(*static_cast<const CacheHandle*>(handle));
  }

  [[nodiscard]] CacheHandle get_handle() const { return handle_; }

  /// Returns the result of `convert` for the encoded value of `key`, if it has one.
  template <typename Converter>
  [[gnu::always_inline]] auto find_encoding(const Key& key, Converter convert) const
      -> std::optional<decltype(convert(BytesView()))> {
    if constexpr (has_fixed_size) {
      const auto key_words = encode_words(key, key_role);
      if (WordsOf<Value> words; get_store().find_entry(handle_.generation, handle_.partition,
                                                       std::span(key_words), std::span(words))) {
        return convert(get_encoding_view<Value>(words));
      }
    } else if (Bytes bytes; get_store().find_entry(handle_.generation, encode_store_key(key), bytes)) {
      return convert(bytes);
    }
    return std::nullopt;
  }

  [[nodiscard, gnu::always_inline]] std::optional<Value> find_value(const Key& key) const {
    return find_encoding(
        key, [](BytesView encoding) __attribute__((always_inline)) { return decode_value(encoding); });
  }

  void insert_encoding(const Key& key, BytesView encoding) const {
    if constexpr (has_fixed_size) {
      WordsOf<Value> words{};
      encoding.copy(reinterpret_cast<char*>(words.data()), get_fixed_size<Value>());
      insert_words(key, words);
    } else {
      get_store().insert_entry(handle_.generation, encode_store_key(key), encoding);
    }
  }

  [[gnu::always_inline]] void insert_value(const Key& key, const Value& value) const {
    if constexpr (has_fixed_size) {
      insert_words(key, encode_words(value));
    } else {
      insert_encoding(key, encode(value));
    }
  }

 private:
  static constexpr bool has_fixed_size = FixedSize<Key> && FixedSize<Value> && has_key_form<Key>;
  static constexpr const char* key_role = "the key of a Cache";

  [[gnu::noinline, gnu::cold]] static const CacheHandle* load_handle(ObjectAccess& access,
                                                                     ObjectAddress address, const void* type,
                                                                     CacheLifetime lifetime,
                                                                     std::uint64_t max_bytes,
                                                                     std::uint64_t memory_divisor) {
    CacheLayout layout{.lifetime = lifetime,
                       .has_fixed_size = has_fixed_size,
                       .max_bytes = max_bytes,
                       .memory_divisor = memory_divisor};
    if constexpr (has_fixed_size) {
      layout.key_word_count = WordsOf<Key>().size();
      layout.value_word_count = WordsOf<Value>().size();
    }
    return access.load_cache(address, type, layout);
  }

  /// In a large program, the compiler leaves a Decoder out of line.
  [[gnu::always_inline]] static Value decode_value(BytesView encoding) {
    if constexpr (has_fixed_size && is_raw<Value>()) {
      Value value{};
      std::memcpy(static_cast<void*>(&value), encoding.data(), sizeof(Value));
      return value;
    } else {
      return decode<Value>(encoding);
    }
  }

  [[nodiscard]] Bytes encode_store_key(const Key& key) const {
    Bytes bytes = encode_key(key, key_role);
    bytes.push_back(static_cast<char>(handle_.partition));
    return bytes;
  }

  [[nodiscard]] auto& get_store() const {
    return static_cast<std::conditional_t<has_fixed_size, WordStore, ByteStore>&>(*handle_.store);
  }

  [[gnu::always_inline]] void insert_words(const Key& key, const auto& value_words) const {
    const auto key_words = encode_words(key, key_role);
    get_store().insert_entry(handle_.generation, handle_.partition, std::span(key_words),
                             std::span(value_words));
  }

  CacheHandle handle_;
};

}  // namespace lifeline::detail
