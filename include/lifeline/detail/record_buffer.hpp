#pragma once

#include <atomic>
#include <cstring>
#include <utility>

#include "lifeline/detail/block_writer.hpp"

namespace lifeline::detail {

/// The key records that one worker's tasks have spawned since its last publication. It allocates nothing
/// before the first record.
class RecordBuffer {
 public:
  template <typename Key, typename Task>
  [[gnu::always_inline]] void add_unique(const Key& key, const Task& task) {
    if constexpr (is_word_key<Key>() && is_raw<Task>() && sizeof(Task) <= word_size) {
      if (const std::uint64_t word = make_word(key); std::memcmp(&word, &task, sizeof(Task)) == 0) {
        return add_word({reinterpret_cast<const char*>(&word), word_size});
      }
    }
    add_record(key, std::nullopt, task);
  }

  template <typename Key, typename Task>
  [[gnu::always_inline]] void add_record(const Key& key, std::optional<KeyCost> cost, const Task& task) {
    const BytesView key_bytes = encode_record_key(key);
    BytesView task_bytes;
    if constexpr (is_raw<Task>()) {
      task_bytes = {reinterpret_cast<const char*>(&task), sizeof(Task)};
    } else {
      task_scratch_.clear();
      Encoder(task_scratch_).write(task);
      task_bytes = task_scratch_;
    }
    add_encoded_record(
        {.key = key_bytes,
         .cost = cost,
         .task = key_bytes.starts_with(task_bytes) ? std::nullopt : std::optional(task_bytes)});
  }

  [[nodiscard]] std::size_t get_byte_count() const {
    return words_.get_byte_count() + records_.get_byte_count();
  }

  /// For a thread that inspects the worker. The inspection orders it after the completed tasks.
  [[nodiscard]] bool may_have_records() const { return has_records_.load(std::memory_order_relaxed); }

  RecordBlocks take_blocks() {
    RecordBlocks blocks;
    if (may_have_records()) {
      words_.move_blocks(blocks);
      records_.move_blocks(blocks);
      has_records_.store(false, std::memory_order_relaxed);
    }
    return blocks;
  }

 private:
  template <typename Key>
  static consteval bool is_word_key() {
    return sizeof(Key) <= word_size && !std::is_array_v<Key> && is_raw<Key>() && !contains_float<Key>;
  }

  /// Equal integers of different types are one key.
  template <typename Key>
  static std::uint64_t make_word(const Key& key) {
    std::uint64_t word = 0;
    if constexpr (std::is_integral_v<Key>) {
      word = static_cast<std::uint64_t>(key);  // NOLINT(bugprone-signed-char-misuse)
    } else {
      std::memcpy(&word, &key, sizeof(Key));
    }
    return word;
  }

  /// The view is valid until the next call, and while `key` exists.
  template <typename Key>
  [[gnu::always_inline]] BytesView encode_record_key(const Key& key) {
    if constexpr (is_word_key<Key>()) {
      word_scratch_ = make_word(key);
      return {reinterpret_cast<const char*>(&word_scratch_), word_size};
    } else if constexpr (std::is_array_v<Key> && std::is_convertible_v<const Key&, BytesView>) {
      return encode_record_key(BytesView(key));
    } else if constexpr (is_raw<Key>() && !contains_float<Key> && sizeof(Key) >= word_size) {
      return {reinterpret_cast<const char*>(&key), sizeof(Key)};
    } else {
      key_scratch_ = encode_key(key, "the key of spawn_unique or spawn_if_better");
      key_scratch_.resize(std::max(key_scratch_.size(), word_size));
      return key_scratch_;
    }
  }

  [[gnu::always_inline]] void add_word(BytesView word) {
    has_records_.store(true, std::memory_order_relaxed);
    words_.add_encoding(word);
  }

  [[gnu::always_inline]] void add_encoded_record(const KeyRecord& record) {
    if (record.has_word_key() && !record.task) {
      return add_word(record.key);
    }
    has_records_.store(true, std::memory_order_relaxed);
    records_.add_record(record);
  }

  BlockWriter words_{RecordFormat::words};
  BlockWriter records_{RecordFormat::general};
  std::atomic<bool> has_records_ = false;
  std::uint64_t word_scratch_ = 0;
  Bytes key_scratch_;
  Bytes task_scratch_;
};

}  // namespace lifeline::detail
