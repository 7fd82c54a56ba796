#pragma once

#include <cstdint>

#include "membership/work_statistics.hpp"

namespace lifeline::detail {

/// Counts the payloads of chunks and results between task shards, and sums their hashes.
struct TransferCounters {
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  std::uint64_t sent_hash = 0;
  std::uint64_t received_hash = 0;

  void merge(const TransferCounters& other) {
    sent_count += other.sent_count;
    received_count += other.received_count;
    sent_hash += other.sent_hash;
    received_hash += other.received_hash;
  }

  friend bool operator==(const TransferCounters&, const TransferCounters&) = default;
};

/// The counters of one or more task shards. The view that deletes a shard adds them to its own.
struct ShardTotals {
  WorkStatistics statistics;
  TransferCounters counters;

  void merge(const ShardTotals& other) {
    statistics.merge(other.statistics);
    counters.merge(other.counters);
  }
};

}  // namespace lifeline::detail
