// The bytes by which spawn_unique and spawn_if_better compare keys: the key form of the codec, padded to a
// word. Integers have one form for all types, and a char array has that of a string.
#pragma once

#include <atomic>
#include <cstring>
#include <stdexcept>

#include "lifeline/detail/json.hpp"
#include "lifeline/detail/key_record.hpp"
#include "lifeline/detail/key_version.hpp"

namespace lifeline::detail {

// NOLINTBEGIN(*-avoid-non-const-global-variables)

/// Whether the program has integer keys of up to 64 bits, or of 128 bits.
template <bool IsWide>
inline bool has_integer_keys = false;

/// Whether this process has spawned a signed, or an unsigned, key whose word has its highest bit set.
template <bool IsSigned>
inline std::atomic<bool> has_spawned_high_word = false;

// NOLINTEND(*-avoid-non-const-global-variables)

template <bool IsWide>
inline const bool integer_key_registration = (has_integer_keys<IsWide> = true);

inline std::string find_integer_key_defect() {
  return has_integer_keys<false> && has_integer_keys<true>
             ? "took a spawned key of 128 bits and an equal one of another integer type for two keys"
             : "";
}

inline std::string find_character_array_defect() {
  return "cut a spawned key that is a char array or a string literal at its first null character";
}

/// Before version 3, a negative key had the word of an unsigned one. Fails a job that has both kinds.
template <bool IsSigned>
[[gnu::noinline, gnu::cold]] void record_high_word() {
  if (!has_spawned_high_word<IsSigned>) {
    has_spawned_high_word<IsSigned> = true;
  }
  if (has_spawned_high_word<!IsSigned>) {
    throw std::runtime_error(
        "ambiguous_snapshot: the job began before format version 3, which took a negative key for the "
        "unsigned "
        "key with the same 64 bits, and it spawns both kinds; start it again in a new job directory");
  }
}

/// Returns the form of `key` if it is one word and needs no encoder. This is the cheapest kind of key.
template <typename Key>
[[gnu::always_inline]] inline std::optional<std::uint64_t> find_key_word(const Key& key) {
  if constexpr (Integer<Key>) {
    constexpr bool is_wide = sizeof(Key) > word_size;
    static_cast<void>(&integer_key_registration<is_wide>);
    const auto word = static_cast<std::uint64_t>(key);  // NOLINT(bugprone-signed-char-misuse)
    if constexpr (is_wide) {
      static_cast<void>(&defect_finder_registration<&find_integer_key_defect>);
      const bool is_word = static_cast<UInt128>(key) == word && !has_spawn_keys_before(KeyVersion::version_3);
      return is_word ? std::optional(word) : std::nullopt;
    } else if (has_spawn_keys_before(KeyVersion::version_3)) [[unlikely]] {
      if (word >> 63U != 0) {
        record_high_word<is_signed_number<Key>>();
      }
      return word;
    } else {
      return is_negative(key) ? std::nullopt : std::optional(word);
    }
  } else if constexpr (sizeof(Key) <= word_size && !std::is_array_v<Key> && is_raw<Key>() &&
                       !contains_float<Key>) {
    std::uint64_t word = 0;
    std::memcpy(&word, &key, sizeof(Key));
    return word;
  } else {
    return std::nullopt;
  }
}

/// Requires a `key` for which find_key_word() returns nothing. The view is valid while `key` and `scratch`
/// are unchanged.
template <typename Key>
[[gnu::always_inline]] inline BytesView encode_spawn_key(const Key& key, Bytes& scratch) {
  if constexpr (Integer<Key>) {
    const auto bits = static_cast<UInt128>(key);  // NOLINT(bugprone-signed-char-misuse)
    if (!is_negative(key) || has_spawn_keys_before(KeyVersion::version_3)) {
      return {reinterpret_cast<const char*>(&key), sizeof(Key)};
    }
    // A further byte marks a negative number, whose upper word is omitted if it has only ones.
    scratch.assign(reinterpret_cast<const char*>(&bits), ~bits >> 64U == 0 ? word_size : sizeof(bits));
    return scratch += '\xFF';
  } else if constexpr (CharacterArray<Key>) {
    static_cast<void>(&defect_finder_registration<&find_character_array_defect>);
    return encode_spawn_key(trim_null_characters(key), scratch);
  } else if constexpr (is_raw<Key>() && !contains_float<Key> && sizeof(Key) >= word_size) {
    return {reinterpret_cast<const char*>(&key), sizeof(Key)};
  } else {
    scratch = encode_key(key, "the key of spawn_unique or spawn_if_better");
    scratch.resize(std::max(scratch.size(), word_size));
    return scratch;
  }
}

}  // namespace lifeline::detail
