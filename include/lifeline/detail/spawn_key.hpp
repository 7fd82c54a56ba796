// The bytes by which spawn_unique and spawn_if_better compare keys: the key form of the codec, padded to a
// word. Integers have one form for all types, and a char array has that of a string.
#pragma once

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <type_traits>

#include "lifeline/detail/json.hpp"
#include "lifeline/detail/key_record.hpp"
#include "lifeline/detail/key_version.hpp"

namespace lifeline::detail {

// NOLINTBEGIN(*-avoid-non-const-global-variables)

/// Whether the program has integer keys of up to 64 bits, or of 128 bits.
template <bool IsWide>
inline bool has_integer_keys = false;

/// The least value of the program's signed key types of that class, or 0.
template <bool IsWide>
inline Int128 min_signed_key = 0;

/// Whether the program has unsigned keys of exactly 64 bits, or of 128 bits.
template <bool IsWide>
inline bool has_full_unsigned_keys = false;

// NOLINTEND(*-avoid-non-const-global-variables)

template <typename Key>
bool register_integer_key() {
  constexpr bool is_wide = sizeof(Key) > word_size;
  if constexpr (is_signed_number<Key>) {
    const auto min_key = static_cast<Int128>(~UInt128{0} << ((8 * sizeof(Key)) - 1));
    min_signed_key<is_wide> = std::min(min_signed_key<is_wide>, min_key);
  } else if constexpr (sizeof(Key) >= word_size) {
    has_full_unsigned_keys<is_wide> = true;
  }
  return has_integer_keys<is_wide> = true;
}

template <typename Key>
inline const bool integer_key_registration = register_integer_key<Key>();

inline std::string find_integer_key_defect() {
  return has_integer_keys<false> && has_integer_keys<true>
             ? "took a spawned key of 128 bits and an equal one of another integer type for two keys"
             : "";
}

inline std::string find_character_array_defect() {
  return "cut a spawned key that is a char array or a string literal at its first null character";
}

/// Before version 3, a negative key had the bits of an unsigned one. Throws if the program has a key type of
/// the other signedness with the bits of `key`, since a snapshot does not show which types it has spawned.
template <typename Key>
[[gnu::noinline, gnu::cold]] void check_key_signedness(Key key) {
  constexpr bool is_wide = sizeof(Key) > word_size;
  // NOLINTNEXTLINE(bugprone-signed-char-misuse)
  const auto signed_key = static_cast<std::conditional_t<is_wide, Int128, std::int64_t>>(key);
  if (signed_key < 0 &&
      (is_signed_number<Key> ? has_full_unsigned_keys<is_wide> : signed_key >= min_signed_key<is_wide>)) {
    throw std::runtime_error(
        "ambiguous_snapshot: the job began before format version 3, which took a negative key for the "
        "unsigned key with the same bits. It spawns such a key, and the program has signed and unsigned key "
        "types. If it never spawns both kinds, give all integer keys one type, also literals, and run "
        "`lifeline restart --accept-build`. Otherwise start it again in a new job directory");
  }
}

/// Returns the form of `key` if it is one word and needs no encoder. This is the cheapest kind of key.
template <typename Key>
[[gnu::always_inline]] inline std::optional<std::uint64_t> find_key_word(const Key& key) {
  if constexpr (Integer<Key>) {
    constexpr bool is_wide = sizeof(Key) > word_size;
    static_cast<void>(&integer_key_registration<Key>);
    const auto word = static_cast<std::uint64_t>(key);  // NOLINT(bugprone-signed-char-misuse)
    if constexpr (is_wide) {
      static_cast<void>(&defect_finder_registration<&find_integer_key_defect>);
    }
    if (has_spawn_keys_before(KeyVersion::version_3)) [[unlikely]] {
      if (is_wide || word >> 63U != 0) {
        check_key_signedness(key);
      }
      return is_wide ? std::nullopt : std::optional(word);
    }
    const bool is_word = static_cast<UInt128>(key) == word;  // NOLINT(bugprone-signed-char-misuse)
    return is_word ? std::optional(word) : std::nullopt;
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
