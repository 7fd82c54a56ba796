#pragma once

#include <atomic>
#include <cstring>
#include <utility>

#include "lifeline/detail/block_writer.hpp"
#include "lifeline/detail/json.hpp"
#include "lifeline/detail/program.hpp"
#include "lifeline/detail/spawn_key.hpp"

namespace lifeline::detail {

/// The key records that one worker's tasks have spawned, and the solutions that they have emitted, since its
/// last publication. It allocates nothing before the first record.
class RecordBuffer {
 public:
  /// `task_number` must outlive the buffer. See TaskStack::get_task_number.
  void track_tasks(const std::uint64_t& task_number) { task_number_ = &task_number; }

  /// During the batch, another thread may call take_completed_blocks() and take_completed_solutions() as
  /// WorkerBag::isolate_running_task describes, unless is_writing().
  void begin_batch(const YieldCondition& condition) {
    condition_ = condition;
    last_writer_.task_number = no_task_number;
  }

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

  void add_solution(const auto& solution) {
    begin_writing();
    append_json_line(solutions_, solution);
    end_writing();
  }

  [[nodiscard]] std::size_t get_solution_size() const { return solutions_.size(); }
  Bytes take_solutions() { return std::exchange(solutions_, {}); }

  /// Like take_solutions(), but keeps those of the running task. Requires track_tasks().
  Bytes take_completed_solutions() {
    update_last_writer();
    Bytes lines = solutions_.substr(0, last_writer_.solution_offset);
    solutions_.erase(0, std::exchange(last_writer_.solution_offset, 0));
    return lines;
  }

  /// Of the key records.
  [[nodiscard]] std::size_t get_byte_count() const {
    return words_.get_byte_count() + records_.get_byte_count();
  }

  /// Acquire: pairs with end_writing().
  [[nodiscard]] bool is_writing() const { return is_writing_.load(std::memory_order_acquire); }

  RecordBlocks take_blocks() {
    RecordBlocks blocks;
    if (get_byte_count() > 0) {
      words_.move_blocks(blocks);
      records_.move_blocks(blocks);
    }
    return blocks;
  }

  /// Like take_blocks(), but keeps the records of the running task. Requires track_tasks().
  RecordBlocks take_completed_blocks() {
    update_last_writer();
    RecordBlocks blocks;
    words_.move_first_blocks(blocks, std::exchange(last_writer_.word_offset, 0));
    records_.move_first_blocks(blocks, std::exchange(last_writer_.record_offset, 0));
    return blocks;
  }

 private:
  static constexpr std::uint64_t no_task_number = 0;

  /// The latest task that has added a record or solution, and the positions of its first ones.
  struct TaskOffsets {
    std::uint64_t task_number = no_task_number;
    std::size_t word_offset = 0;
    std::size_t record_offset = 0;
    std::size_t solution_offset = 0;
  };

  [[gnu::always_inline]] void update_last_writer() {
    if (*task_number_ != last_writer_.task_number) {
      last_writer_ = {*task_number_, words_.get_byte_count(), records_.get_byte_count(), solutions_.size()};
    }
  }

  /// The view is valid until the next call, and while `key` exists.
  template <typename Key>
  [[gnu::always_inline]] BytesView encode_record_key(const Key& key) {
    if (const std::optional<std::uint64_t> word = find_key_word(key)) {
      word_scratch_ = *word;
      return {reinterpret_cast<const char*>(&word_scratch_), word_size};
    }
    return encode_spawn_key(key, key_scratch_);
  }

  /// As in StackStorage::forbid_inspection, either this thread sees the changed signal, or the inspecting
  /// thread sees `is_writing_`.
  [[gnu::always_inline]] void begin_writing() {
    is_writing_.store(true, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (condition_.inspection_mutex != nullptr &&
        condition_.signal->load(std::memory_order_relaxed) != condition_.expected_signal) [[unlikely]] {
      condition_.wait_for_inspection();
    }
    update_last_writer();
  }

  [[gnu::always_inline]] void end_writing() { is_writing_.store(false, std::memory_order_release); }

  [[gnu::always_inline]] void add_word(BytesView word) {
    begin_writing();
    words_.add_encoding(word);
    end_writing();
  }

  [[gnu::always_inline]] void add_encoded_record(const KeyRecord& record) {
    if (record.has_word_key() && !record.task) {
      return add_word(record.key);
    }
    begin_writing();
    records_.add_record(record);
    end_writing();
  }

  BlockWriter words_{RecordFormat::words};
  BlockWriter records_{RecordFormat::general};
  Bytes solutions_;
  YieldCondition condition_;
  const std::uint64_t* task_number_ = &no_task_number;
  TaskOffsets last_writer_;
  std::atomic<bool> is_writing_ = false;
  std::uint64_t word_scratch_ = 0;
  Bytes key_scratch_;
  Bytes task_scratch_;
};

}  // namespace lifeline::detail
