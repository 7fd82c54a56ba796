// Dynamic programming over the core: the bundles whose efficiency is nearest to the break bundle's.
#pragma once

#include <vector>

#include "knapsack/relaxation.hpp"

namespace solvers::knapsack {

/// The undominated ways to flip core bundles that can still lead to a better solution than the best known.
/// The core grows until no way remains, which proves that solution optimal, or until the table is full.
class CoreTable {
 public:
  struct Entry {
    Item total;  ///< Of the greedy solution with these flips.
    std::uint32_t record_index = 0;
  };

  /// `relaxation` must outlive the table. The table has at most 2 * `max_entry_count` entries.
  CoreTable(const Relaxation& relaxation, std::size_t max_entry_count);

  [[nodiscard]] bool is_solved() const { return entries_.empty() || best_profit_ >= upper_bound_; }
  [[nodiscard]] bool is_in_core(BundleIndex index) const { return index >= core_begin_ && index < core_end_; }
  [[nodiscard]] std::int64_t get_upper_bound() const { return is_solved() ? best_profit_ : upper_bound_; }
  [[nodiscard]] std::int64_t get_best_profit() const { return best_profit_; }
  [[nodiscard]] const std::vector<BundleIndex>& get_best_flips() const { return best_flips_; }

  /// Returns the greatest profit and the least weight of the entries. Requires that there is one.
  [[nodiscard]] Item get_extremes() const {
    return {entries_.back().total.profit, entries_.front().total.weight};
  }

  /// Returns the most profitable entry that fits the capacity together with `extra_weight`, or null.
  [[nodiscard]] const Entry* find_entry(std::int64_t extra_weight) const;

  [[nodiscard]] std::vector<BundleIndex> get_flips(const Entry& entry) const;

 private:
  /// A link in a list of flips. Record 0 ends every list, and a record follows its predecessor.
  struct Record {
    BundleIndex bundle_index = 0;
    std::uint32_t previous_index = 0;
  };

  void add_bundle(BundleIndex index);
  [[nodiscard]] bool can_improve(Item total) const;
  void try_flip(BundleIndex index);
  void tighten_bounds();
  void collect_records();
  void build_directory();

  const Relaxation* relaxation_;
  BundleIndex core_begin_;
  BundleIndex core_end_;
  std::vector<Entry> entries_;  ///< Ascending in weight and in profit.
  std::vector<Entry> merged_entries_;
  /// For the final table: the first entry of each range of 2^directory_shift_ weights. It replaces most of a
  /// binary search's cache misses.
  std::vector<std::uint32_t> directory_;
  unsigned directory_shift_ = 0;
  std::vector<Record> records_{Record{}};
  std::size_t live_record_count_ = 0;  ///< After the last collection.
  std::int64_t best_profit_;
  std::vector<BundleIndex> best_flips_;
  std::int64_t upper_bound_;
};

}  // namespace solvers::knapsack
