// A key record is one call of spawn_unique or spawn_if_better. Snapshots store these encodings.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "lifeline/detail/bound_rank.hpp"
#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {

/// The size of the keys that are stored without a length. Shorter keys are padded with zeros.
inline constexpr std::size_t word_size = 8;

/// Any integer of up to 64 bits or any double, in one exact order, so the type of a literal does not matter.
struct KeyCost {
  double rounded = 0;
  std::int16_t remainder = 0;  ///< Of an integer that has no exact double.

  friend auto operator<=>(const KeyCost&, const KeyCost&) = default;
};

template <typename Number>
KeyCost make_key_cost(Number cost) {
  static_assert(
      std::is_arithmetic_v<Number> && sizeof(Number) <= sizeof(double),
      "lifeline: the cost of `spawn_if_better` must be an integer of up to 64 bits, a float or a double");
  const double rounded = normalize_float(static_cast<double>(cost), "the cost of spawn_if_better");
  if constexpr (std::is_integral_v<Number>) {
    __extension__ using Wide = __int128;
    return {rounded, static_cast<std::int16_t>(Wide{cost} - static_cast<Wide>(rounded))};
  } else {
    return {rounded, 0};
  }
}

struct KeyRecord {
  BytesView key;
  std::optional<KeyCost> cost;    ///< Keys with a cost and keys without one are distinct.
  std::optional<BytesView> task;  ///< Absent if the encoding of the task is a prefix of `key`.

  [[nodiscard]] bool has_word_key() const { return key.size() == word_size && !cost; }
  [[nodiscard]] BytesView get_task_bytes() const { return task.value_or(key); }
};

enum class RecordFormat : std::uint8_t {
  words,    ///< Each record is a key of `word_size` bytes, with no cost and no separate task.
  general,  ///< Each record is the length `4 * key size + 2 * has cost + has task`, and then those parts.
};

/// A block is closed at about this size. A worker gets the tasks of one block as one chunk.
inline constexpr std::size_t record_block_size = std::size_t{32} << 10U;

/// Whole records of one format.
struct RecordBlock {
  RecordFormat format = RecordFormat::words;
  SharedBytes bytes;
};

using RecordBlocks = std::vector<RecordBlock>;

inline constexpr std::size_t encoded_cost_size = sizeof(KeyCost::rounded) + sizeof(KeyCost::remainder);
inline constexpr std::size_t max_length_size = 10;

// These functions run for each record, so they use plain pointers. The bytes are those of an Encoder.

[[gnu::always_inline]] inline char* write_bytes(char* output, const void* data, std::size_t size) {
  std::memcpy(output, data, size);
  return output + size;
}

[[gnu::always_inline]] inline char* write_length(char* output, std::uint64_t length) {
  for (; length >= 0x80; length >>= 7U) {
    *output++ = static_cast<char>(length | 0x80U);
  }
  *output = static_cast<char>(length);
  return output + 1;
}

[[gnu::always_inline]] inline char* write_cost(char* output, const KeyCost& cost) {
  output = write_bytes(output, &cost.rounded, sizeof(cost.rounded));
  return write_bytes(output, &cost.remainder, sizeof(cost.remainder));
}

inline std::size_t get_max_encoded_size(const KeyRecord& record) {
  return record.key.size() + record.task.value_or(BytesView()).size() + encoded_cost_size +
         (2 * max_length_size);
}

/// Writes `record` in the general format, and returns its end. `output` has get_max_encoded_size() bytes.
[[gnu::always_inline]] inline char* write_record(char* output, const KeyRecord& record) {
  output = write_length(output, (4 * record.key.size()) + (record.cost ? 2 : 0) + (record.task ? 1 : 0));
  output = write_bytes(output, record.key.data(), record.key.size());
  if (record.cost) {
    output = write_cost(output, *record.cost);
  }
  if (record.task) {
    output = write_bytes(write_length(output, record.task->size()), record.task->data(), record.task->size());
  }
  return output;
}

inline void append_record(Bytes& output, const KeyRecord& record) {
  const std::size_t offset = output.size();
  output.resize(offset + get_max_encoded_size(record));
  output.resize(static_cast<std::size_t>(write_record(&output[offset], record) - output.data()));
}

/// Removes `size` bytes from the front of `input`, and returns them. Throws DecodeError.
[[gnu::always_inline]] inline BytesView take_bytes(BytesView& input, std::size_t size) {
  if (size > input.size()) [[unlikely]] {
    return Decoder(input).read_raw(size);
  }
  const BytesView bytes(input.data(), size);
  input.remove_prefix(size);
  return bytes;
}

[[gnu::always_inline]] inline std::uint64_t take_length(BytesView& input) {
  if (!input.empty() && static_cast<std::uint8_t>(input.front()) < 0x80) [[likely]] {
    return static_cast<std::uint8_t>(take_bytes(input, 1).front());
  }
  Decoder decoder(input);
  const std::uint64_t length = decoder.read_length();
  input = decoder.get_remainder();
  return length;
}

/// Removes one record from the front of `input`. Throws DecodeError.
[[gnu::always_inline]] inline KeyRecord take_record(RecordFormat format, BytesView& input) {
  const std::uint64_t header = format == RecordFormat::words ? 4 * word_size : take_length(input);
  KeyRecord record{.key = take_bytes(input, header / 4), .cost = {}, .task = {}};
  if ((header & 2U) != 0) {
    KeyCost& cost = record.cost.emplace();
    std::memcpy(&cost.rounded, take_bytes(input, sizeof(cost.rounded)).data(), sizeof(cost.rounded));
    std::memcpy(&cost.remainder, take_bytes(input, sizeof(cost.remainder)).data(), sizeof(cost.remainder));
  }
  if ((header & 1U) != 0) {
    const std::uint64_t size = take_length(input);
    record.task = take_bytes(input, size);
  }
  return record;
}

/// Calls `visit(record, encoding)` for each record of `bytes`.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_records(RecordFormat format, BytesView bytes, Visitor visit) {
  while (!bytes.empty()) {
    const char* const start = bytes.data();
    const KeyRecord record = take_record(format, bytes);
    visit(record, BytesView(start, static_cast<std::size_t>(bytes.data() - start)));
  }
}

/// The first byte of a chunk other than the root.
enum class ChunkKind : std::uint8_t {
  bag,
  bag_and_result,  ///< Only releases up to 0.4 wrote it.
  records,         ///< A RecordFormat and records follow. Their tasks have won their keys.
  bounded_bag,     ///< The BoundRank of the bag's solutions precedes it.
  /// The encoded result of tasks that have committed follows the bag, and then the size of that result.
  bag_and_sized_result,
};

/// Requires a chunk of the kind `bag`.
inline void append_chunk_result(Bytes& chunk, BytesView result) {
  chunk.front() = static_cast<char>(ChunkKind::bag_and_sized_result);
  chunk.append(result);
  chunk.append(encode(std::uint64_t{result.size()}));
}

/// Removes the result of append_chunk_result() from `chunk`, and returns it. It is empty for any other chunk.
inline BytesView take_chunk_result(BytesView& chunk) {
  if (!chunk.starts_with(static_cast<char>(ChunkKind::bag_and_sized_result))) {
    return {};
  }
  const auto take_suffix = [&chunk](std::size_t size) {
    if (size >= chunk.size()) {
      throw DecodeError("the result in a chunk is larger than the chunk");
    }
    const BytesView suffix = chunk.substr(chunk.size() - size);
    chunk.remove_suffix(size);
    return suffix;
  };
  return take_suffix(decode<std::uint64_t>(take_suffix(sizeof(std::uint64_t))));
}

inline BoundRank read_chunk_bound(BytesView chunk) {
  return chunk.size() > sizeof(BoundRank) && chunk.starts_with(static_cast<char>(ChunkKind::bounded_bag))
             ? Decoder(chunk.substr(1)).read<BoundRank>()
             : BoundRank::unbounded;
}

inline Bytes make_record_chunk(RecordFormat format, BytesView records) {
  Bytes chunk = encode(ChunkKind::records, format);
  chunk.append(records);
  return chunk;
}

}  // namespace lifeline::detail
