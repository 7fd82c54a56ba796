// The partial result of a job with `--instances`. Snapshots store its encoding.
//
// Every chunk of an instance has a random *token*. A publication adds the tokens of the chunks that it
// creates to the instance's *ledger*, and subtracts that of the chunk that it consumes, in the same delta as
// the result of its tasks. So the ledger of any set of publications cancels the root's token only if that set
// is complete, and its first nonzero entry is a bound for all that is missing (R315, journal/instances.md).
#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "instances/instance_list.hpp"
#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Sums wrap around.
using ChunkToken = std::array<std::uint64_t, 2>;

struct LedgerEntry {
  BoundRank bound = BoundRank::unbounded;  ///< Holds for the chunk, and is at least that of its ancestors.
  ChunkToken token{};
};

/// Of the chunk that starts an instance. No publication adds it.
inline constexpr LedgerEntry root_ledger_entry{.token = {0x9E3779B97F4A7C15U, 0xD1B54A32D192ED03U}};

/// The sum of the tokens for each bound. No sum is zero.
struct TokenLedger {
  std::map<BoundRank, ChunkToken> sums;

  void add_token(const LedgerEntry& entry);
  void subtract_token(const LedgerEntry& entry);

  /// Returns a bound on the tasks whose publications the ledger lacks, or nothing if there is no such task.
  [[nodiscard]] std::optional<BoundRank> find_pending_bound() const;
};

/// Results of one instance, as its Program encodes them.
struct EncodedResults {
  std::vector<Bytes> parts;

  /// Combines the parts whenever their size has doubled. Propagates the exceptions of the user's `combine`.
  void add_part(Bytes part, const Program& program);
  [[nodiscard]] Bytes combine_parts(const Program& program) const;
};

/// What some publications have contributed to one instance.
struct InstanceResult {
  std::string line;  ///< Of `instances.jsonl`, once a worker knows it. The other fields are then empty.
  TokenLedger ledger;
  std::uint64_t task_count = 0;
  EncodedResults results;
};

/// Half-open, disjoint and ascending.
using IndexRanges = std::vector<std::pair<InstanceIndex, InstanceIndex>>;

struct InstanceResults {
  std::map<InstanceIndex, InstanceResult> instances;
  /// Only in progress reports: the instances that `instances.jsonl` has, and that need no further report.
  IndexRanges stored_ranges;

  /// Empty bytes are the identity.
  static InstanceResults decode_results(BytesView bytes);
  [[nodiscard]] Bytes encode_results() const;

  /// An exception of the user's `combine` fails its instance.
  void merge_results(InstanceResults other, const Program& program);
};

/// `program` combines the results of each instance.
std::unique_ptr<ResultAccumulator> make_instance_accumulator(std::shared_ptr<const Program> program);

/// Returns the partial result whose `stored_ranges` are the indices at which `is_stored` is true.
Bytes encode_stored_instances(const std::vector<bool>& is_stored);

// Both return a JSON object without a line break.

/// Runs `report` of `program`, which is that of the instance, and propagates its exceptions.
std::string format_finished_line(InstanceIndex index, const InstanceResult& result, const Program& program);

/// Describes the exception that is being handled.
std::string format_failed_line(InstanceIndex index);

bool is_failed_line(std::string_view line);

}  // namespace lifeline::detail
