// A key record is one call of spawn_unique or spawn_if_better. Snapshots store these encodings.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>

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

/// Appends `record` in the general format.
inline void append_record(Bytes& output, const KeyRecord& record) {
  Encoder encoder(output);
  encoder.write_length((4 * record.key.size()) + (record.cost ? 2 : 0) + (record.task ? 1 : 0));
  output.append(record.key);
  if (record.cost) {
    encoder.write(*record.cost);
  }
  if (record.task) {
    encoder.write(*record.task);
  }
}

/// Calls `visit(record, encoding)` for each record of `bytes`.
template <typename Visitor>
void visit_records(RecordFormat format, BytesView bytes, Visitor visit) {
  for (Decoder decoder(bytes); !decoder.get_remainder().empty();) {
    const BytesView start = decoder.get_remainder();
    const std::uint64_t header = format == RecordFormat::words ? 4 * word_size : decoder.read_length();
    KeyRecord record{.key = decoder.read_raw(header / 4), .cost = {}, .task = {}};
    if ((header & 2U) != 0) {
      record.cost = decoder.read<KeyCost>();
    }
    if ((header & 1U) != 0) {
      record.task = decoder.read<BytesView>();
    }
    visit(std::as_const(record), start.substr(0, start.size() - decoder.get_remainder().size()));
  }
}

/// The first byte of a chunk other than the root.
enum class ChunkKind : std::uint8_t {
  bag,
  bag_and_result,
  records,  ///< A RecordFormat and records follow. Their tasks have won their keys.
};

inline Bytes make_record_chunk(RecordFormat format, BytesView records) {
  Bytes chunk = encode(ChunkKind::records, format);
  chunk.append(records);
  return chunk;
}

}  // namespace lifeline::detail
