// The partial result of a Fold: the states whose children were divided among workers (journal/fold.md).
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <stdexcept>
#include <utility>
#include <vector>

#include "lifeline/results.hpp"

namespace lifeline::detail {

/// The hash of a path from the root. Among 10^12 of them, two are equal with a probability of 10^-15.
struct FrameId {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  /// A Feistel network with the finalizer of SplitMix64, so the children of one frame never collide.
  [[nodiscard]] FrameId make_child_id(std::uint64_t part_index) const {
    FrameId id{high, low ^ part_index};
    for (std::uint64_t round = 1; round <= 4; ++round) {
      std::uint64_t bits = id.low + (round * 0x9e3779b97f4a7c15U);
      bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
      bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
      id = {id.low, id.high ^ bits ^ (bits >> 31U)};
    }
    return id;
  }

  friend std::strong_ordering operator<=>(const FrameId&, const FrameId&) = default;
};

/// The operation of a space without `get_operation`.
struct DefaultFoldOperation {
  template <typename Value>
  static void combine(Value& total, std::type_identity_t<Value> value) {
    lifeline::combine(total, std::move(value));
  }
};

template <typename Operation, typename Value>
Value finish_fold(const Operation& operation, Value total) {
  if constexpr (requires { operation.finish(std::move(total)); }) {
    return operation.finish(std::move(total));
  } else {
    return total;
  }
}

/// Some of the *parts* of a state's value, which are its initial value and the values of its children.
template <typename Operation, typename Value>
struct FrameRecord {
  struct Header {
    FrameId parent_id{};
    Operation operation{};
  };

  struct Subtotal {  // A std::vector<bool> would have no references.
    Value value{};
  };

  std::optional<Header> header{};  ///< Absent if the record has only the values of completed child records.
  std::vector<Subtotal> subtotals{};
  std::uint64_t included_part_count = 0;
  std::uint64_t part_count = 0;  ///< 0 except in the record of the worker that has made the last child.

  static FrameRecord make_part(Value value) {
    FrameRecord record;
    record.add_part(std::move(value));
    return record;
  }

  [[nodiscard]] bool is_complete() const { return part_count > 0 && included_part_count == part_count; }

  void add_part(Value value) {
    subtotals.push_back({std::move(value)});
    ++included_part_count;
    combine_subtotals();
  }

  /// Both records are of one frame, and have no part in common. Calls no operation.
  void append_record(FrameRecord other) {
    if (!header) {
      header = std::move(other.header);
    }
    std::ranges::move(other.subtotals, std::back_inserter(subtotals));
    included_part_count += other.included_part_count;
    part_count += other.part_count;
  }

  void combine_subtotals() {
    for (; header && subtotals.size() > 1; subtotals.pop_back()) {
      header->operation.combine(subtotals.front().value, std::move(subtotals.back().value));
    }
  }

  /// Requires a complete record whose subtotals are combined.
  Value take_value() { return finish_fold(header.value().operation, std::move(subtotals.front().value)); }
};

/// A record commits with the removal of its tasks, like any result, so each part arrives exactly once. The
/// frame with the id 0 has no header, and its only part is the value of the root.
template <typename Operation, typename Value>
struct FoldResult {
  using Record = FrameRecord<Operation, Value>;

  std::map<FrameId, Record> records;

  /// Replaces each frame that becomes complete by a part of its parent.
  void add_record(FrameId id, Record record) {
    while (true) {
      Record& total = records[id];
      total.append_record(std::move(record));
      total.combine_subtotals();
      if (!total.is_complete()) {
        return;
      }
      record = Record::make_part(total.take_value());
      records.erase(std::exchange(id, total.header.value().parent_id));
    }
  }

  void combine(FoldResult other) {
    if (records.size() < other.records.size()) {
      records.swap(other.records);
    }
    for (auto& [id, record] : other.records) {
      if constexpr (requires { requires Operation::needs_worker_process; }) {
        records[id].append_record(std::move(record));
      } else {
        add_record(id, std::move(record));
      }
    }
  }

  /// Requires the combination of all partial results.
  [[nodiscard]] Value compute_root_value() const {
    FoldResult reduced;
    for (const auto& [id, record] : records) {
      reduced.add_record(id, record);
    }
    if (reduced.records.size() != 1 || reduced.records[{}].included_part_count != 1) {
      throw std::logic_error("the records of a Fold do not reduce to the value of its root");
    }
    return std::move(reduced.records[{}].subtotals.front().value);
  }
};

}  // namespace lifeline::detail
