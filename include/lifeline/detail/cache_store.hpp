// The memory of a cache, which the threads of a node share (journal/node-cache.md).
//
// Every operation names a *generation*, and sees only the entries of that one. A later generation replaces
// entries as it goes, so starting one costs nothing, and a thread of an earlier one changes nothing.
// The *partitions* of a generation do not see each other's entries either, but exist side by side.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

class CacheStore {
 public:
  static constexpr std::size_t partition_count = 128;

  virtual ~CacheStore() = default;

  /// Removes the entries of `partition`, which no thread may use meanwhile.
  virtual void clear_partition(std::uint8_t partition) = 0;
};

/// For keys and values of any size. The last byte of a key is its partition.
class ByteStore : public CacheStore {
 public:
  virtual bool find_entry(std::uint64_t generation, BytesView key, Bytes& value) = 0;
  virtual void insert_entry(std::uint64_t generation, BytesView key, BytesView value) = 0;
};

/// For keys and values of constant size: buckets of eight entries, each under a sequence lock. A lookup
/// waits for no thread. An insertion waits for the lock of its bucket, since it may have to replace a value.
/// The buckets in use double in place, up to the limit.
class WordStore final : public CacheStore {
 public:
  using Word = std::uint64_t;

  WordStore(std::size_t key_word_count, std::size_t value_word_count, std::size_t max_bytes);
  ~WordStore() override;
  WordStore(const WordStore&) = delete;
  WordStore& operator=(const WordStore&) = delete;

  void clear_partition(std::uint8_t partition) override;

  template <std::size_t KeySize, std::size_t ValueSize>
  [[gnu::always_inline]] bool find_entry(Word generation, Word partition, std::span<const Word, KeySize> key,
                                         std::span<Word, ValueSize> value) const {
    const Word hash = hash_key(key);
    // Relaxed: a lookup in any bucket is valid, and at worst a miss.
    const Bucket bucket = get_bucket(hash, mask_.load(std::memory_order_relaxed), key.size() + value.size());
    // The slot's address depends on the tags, so its cache miss would otherwise follow theirs.
    __builtin_prefetch(bucket.words + words_per_cache_line);
    __builtin_prefetch(bucket.words + (2 * words_per_cache_line));
    for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
      const Word version = bucket.load_word(version_index);
      const std::size_t offset = bucket.load_word(generation_index) == generation
                                     ? bucket.find_key(get_tag(hash, partition), key)
                                     : 0;
      if (offset == 0) {
        return false;
      }
      for (std::size_t index = 0; index < value.size(); ++index) {
        value[index] = bucket.load_word(offset + key.size() + index);
      }
      if (version % 2 == 0 && bucket.load_word(version_index) == version) [[likely]] {
        return true;
      }
    }
    return false;
  }

  template <std::size_t KeySize, std::size_t ValueSize>
  [[gnu::always_inline]] void insert_entry(Word generation, Word partition,
                                           std::span<const Word, KeySize> key,
                                           std::span<const Word, ValueSize> value) {
    const Word hash = hash_key(key);
    const Bucket bucket = lock_bucket(hash, key.size() + value.size());
    if (const Word bucket_generation = bucket.load_word(generation_index); bucket_generation != generation)
        [[unlikely]] {
      if (bucket_generation > generation) {
        return bucket.unlock();
      }
      bucket.store_word(tags_index, 0);
      bucket.store_word(generation_index, generation);
    }
    std::size_t offset = bucket.find_key(get_tag(hash, partition), key);
    bool is_full = false;
    if (offset == 0) {
      const Word empty_flags = ~bucket.load_word(tags_index) & high_bits;
      is_full = empty_flags == 0;
      const std::size_t slot =
          is_full ? (hash + (bucket.load_word(version_index) / 2)) % slot_count : get_first_slot(empty_flags);
      bucket.store_tag(slot, get_tag(hash, partition));
      offset = bucket.get_offset(slot);
      bucket.store_words(offset, key);
    }
    bucket.store_words(offset + key.size(), value);
    bucket.unlock();
    if (is_full && mask_.load(std::memory_order_relaxed) < max_mask_) [[unlikely]] {
      grow_if_loaded(generation, hash);
    }
  }

 private:
  static constexpr std::size_t slot_count = 8;
  static constexpr std::size_t words_per_cache_line = 8;
  static constexpr int max_attempt_count = 64;
  static constexpr Word low_bits = 0x0101010101010101U;
  static constexpr Word high_bits = low_bits << 7U;
  // A bucket is these words, and then the key and the value of each slot.
  static constexpr std::size_t version_index = 0;  ///< Odd while a thread holds the lock.
  static constexpr std::size_t generation_index = 1;
  static constexpr std::size_t tags_index = 2;  ///< A byte of each slot's hash, or 0 if it is empty.
  static constexpr std::size_t header_size = 3;

  /// One key has a different tag in each partition, so a slot needs no field for its partition.
  static Word get_tag(Word hash, Word partition) {
    return (((hash >> 25U) + partition) % partition_count) | 0x80U;
  }
  static std::size_t get_first_slot(Word flags) {
    return static_cast<std::size_t>(std::countr_zero(flags)) / 8;
  }

  /// Acquire and release: a reader that sees a word of a later write also sees that write's version.
  struct Bucket {
    Word* words;
    std::size_t slot_size;

    [[nodiscard, gnu::always_inline]] Word load_word(std::size_t index) const {
      return std::atomic_ref(words[index]).load(std::memory_order_acquire);
    }
    [[gnu::always_inline]] void store_word(std::size_t index, Word word) const {
      std::atomic_ref(words[index]).store(word, std::memory_order_release);
    }
    [[nodiscard]] std::size_t get_offset(std::size_t slot) const { return header_size + (slot * slot_size); }

    [[gnu::always_inline]] void store_words(std::size_t offset, const auto& source) const {
      for (const Word word : source) {
        store_word(offset++, word);
      }
    }

    [[nodiscard]] Word load_tag(std::size_t slot) const {
      return (load_word(tags_index) >> (8 * slot)) & 0xFFU;
    }

    [[gnu::always_inline]] void store_tag(std::size_t slot, Word tag) const {
      store_word(tags_index, (load_word(tags_index) & ~(Word{0xFF} << (8 * slot))) | (tag << (8 * slot)));
    }

    /// The compiler unrolls no loop of atomic loads.
    template <std::size_t... Indices>
    [[nodiscard, gnu::always_inline]] bool has_words([[maybe_unused]] std::size_t offset,
                                                     [[maybe_unused]] const auto& expected,
                                                     std::index_sequence<Indices...> /*indices*/) const {
      return (Word{0} | ... | (load_word(offset + Indices) ^ expected[Indices])) == 0;
    }

    /// Returns the offset of `key` with `tag`, or 0.
    template <std::size_t KeySize>
    [[nodiscard, gnu::always_inline]] std::size_t find_key(Word tag,
                                                           std::span<const Word, KeySize> key) const {
      const Word differences = load_word(tags_index) ^ (tag * low_bits);
      // An empty slot differs in its high bit, so it never matches. No byte borrows from the next.
      for (Word flags = ~((differences | high_bits) - low_bits) & ~differences & high_bits; flags != 0;
           flags &= flags - 1) {
        const std::size_t offset = get_offset(get_first_slot(flags));
        if (has_words(offset, key, std::make_index_sequence<KeySize>())) [[likely]] {
          return offset;
        }
      }
      return 0;
    }

    [[nodiscard, gnu::always_inline]] bool try_lock() const {
      Word version = load_word(version_index);
      return version % 2 == 0 &&
             std::atomic_ref(words[version_index])
                 .compare_exchange_strong(version, version + 1, std::memory_order_acquire);
    }

    [[gnu::always_inline]] void lock() const {
      if (!try_lock()) [[unlikely]] {
        wait_for_lock(*this);
      }
    }

    [[gnu::always_inline]] void unlock() const { store_word(version_index, load_word(version_index) + 1); }
  };

  [[gnu::always_inline]] static Word hash_key(const auto& key) {
    const auto fold_product = [](Word word) {
      __extension__ const auto product = static_cast<unsigned __int128>(word) * 0x9E3779B97F4A7C15U;
      return static_cast<Word>(product) ^ static_cast<Word>(product >> 64U);
    };
    Word hash = 0x2545F4914F6CDD1DU;
    for (const Word word : key) {
      hash = fold_product(hash ^ word);
    }
    return fold_product(hash);
  }

  [[nodiscard]] Bucket get_bucket_at(std::size_t index, std::size_t slot_size) const {
    return {words_ + (index * (header_size + (slot_count * slot_size))), slot_size};
  }

  [[nodiscard]] Bucket get_bucket(Word hash, Word mask, std::size_t slot_size) const {
    return get_bucket_at(((hash & mask) * group_size_) + (((hash >> 32U) * group_size_) >> 32U), slot_size);
  }

  /// Returns the only bucket that can hold the key of `hash`, locked. So no older value of it stays
  /// elsewhere.
  [[nodiscard, gnu::always_inline]] Bucket lock_bucket(Word hash, std::size_t slot_size) {
    while (true) {
      const Word mask = mask_.load(std::memory_order_acquire);
      if (mask != split_mask_.load(std::memory_order_acquire)) [[unlikely]] {
        split_bucket(get_bucket(hash, mask / 2, slot_size));
      }
      const Bucket bucket = get_bucket(hash, mask, slot_size);
      bucket.lock();
      // Relaxed: a thread that has split this bucket for a later mask has held its lock.
      if (mask_.load(std::memory_order_relaxed) == mask) [[likely]] {
        return bucket;
      }
      bucket.unlock();
    }
  }

  [[gnu::cold]] static void wait_for_lock(Bucket bucket);

  /// Doubles the buckets if a sample of them, which `hash` chooses, is full enough.
  void grow_if_loaded(Word generation, Word hash);
  void split_bucket(Bucket bucket);

  Word* words_ = nullptr;
  std::size_t mapped_bytes_ = 0;
  std::size_t key_size_;
  std::size_t slot_size_;
  /// There are `(mask_ + 1) * group_size_` buckets, so that the last doubling almost reaches the limit.
  Word group_size_ = 0;
  Word max_mask_ = 0;
  std::atomic<Word> mask_ = 0;
  std::atomic<Word> split_mask_ = 0;  ///< The last `mask_` for which all buckets have been split.
  std::atomic<bool> is_growing_ = false;
};

}  // namespace lifeline::detail
