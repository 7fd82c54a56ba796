#pragma once

#include <atomic>
#include <cstring>
#include <utility>

#include "lifeline/detail/block_writer.hpp"
#include "lifeline/detail/spawn_key.hpp"

namespace lifeline::detail {

/// The key records that one worker's tasks have spawned since its last publication. It allocates nothing
/// before the first record.
class RecordBuffer {
 public:
  template <typename Key, typename Task>
  [[gnu::always_inline]] void add_unique(const Key& key, const Task& task) {
    if constexpr (is_raw<Task>() && sizeof(Task) <= word_size) {
      if (const std::optional<std::uint64_t> found_word = find_key_word(key)) {
        if (const std::uint64_t word = *found_word; std::memcmp(&word, &task, sizeof(Task)) == 0) {
          return add_word({reinterpret_cast<const char*>(&word), word_size});
        }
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
  /// The view is valid until the next call, and while `key` exists.
  template <typename Key>
  [[gnu::always_inline]] BytesView encode_record_key(const Key& key) {
    if (const std::optional<std::uint64_t> word = find_key_word(key)) {
      word_scratch_ = *word;
      return {reinterpret_cast<const char*>(&word_scratch_), word_size};
    }
    return encode_spawn_key(key, key_scratch_);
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
