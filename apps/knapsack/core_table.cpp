#include "knapsack/core_table.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>
#include <utility>

namespace solvers::knapsack {

CoreTable::CoreTable(const Relaxation& relaxation, std::size_t max_entry_count)
    : relaxation_(&relaxation),
      core_begin_(relaxation.break_index),
      core_end_(relaxation.break_index),
      entries_{{relaxation.greedy_total, 0}},
      best_profit_(relaxation.greedy_total.profit),
      upper_bound_(relaxation.upper_bound) {
  const std::size_t bundle_count = relaxation.bundles.size();
  // Tightening costs about as much as processing this many entries. Doubling the interval bounds its share.
  std::size_t tightening_interval = 256 * relaxation.item_indices.size();
  std::size_t processed_count = 0;
  for (bool is_addition = true; !is_solved() && entries_.size() <= max_entry_count;
       is_addition = !is_addition) {
    processed_count += entries_.size();
    if (core_end_ < bundle_count && (is_addition || core_begin_ == 0)) {
      add_bundle(core_end_++);
    } else if (core_begin_ > 0) {
      add_bundle(--core_begin_);
    } else {
      entries_.clear();
    }
    if (processed_count > tightening_interval || entries_.size() > max_entry_count) {
      tightening_interval *= 2;
      tighten_bounds();
    }
  }
  merged_entries_ = std::vector<Entry>();
  if (!is_solved()) {
    build_directory();
  }
}

void CoreTable::build_directory() {
  const auto weight_range =
      static_cast<std::uint64_t>(entries_.back().total.weight - entries_.front().total.weight);
  directory_shift_ = std::bit_width(weight_range / entries_.size());
  directory_.resize((weight_range >> directory_shift_) + 2);
  for (const Entry& entry : entries_) {
    ++directory_[((entry.total.weight - entries_.front().total.weight) >> directory_shift_) + 1];
  }
  std::inclusive_scan(directory_.begin(), directory_.end(), directory_.begin());
}

const CoreTable::Entry* CoreTable::find_entry(std::int64_t extra_weight) const {
  if (entries_.empty() || entries_.front().total.weight + extra_weight > relaxation_->capacity) {
    return nullptr;
  }
  if (entries_.back().total.weight + extra_weight <= relaxation_->capacity) {
    return &entries_.back();
  }
  const std::int64_t max_weight = relaxation_->capacity - extra_weight;
  std::span range(entries_);
  if (!directory_.empty()) {
    const std::int64_t bucket = (max_weight - entries_.front().total.weight) >> directory_shift_;
    range = range.subspan(directory_[bucket], directory_[bucket + 1] - directory_[bucket]);
  }
  return std::to_address(std::ranges::upper_bound(range, max_weight, {},
                                                  [](const Entry& entry) { return entry.total.weight; })) -
         1;
}

std::vector<BundleIndex> CoreTable::get_flips(const Entry& entry) const {
  std::vector<BundleIndex> flips;
  for (std::uint32_t index = entry.record_index; index != 0; index = records_[index].previous_index) {
    flips.push_back(records_[index].bundle_index);
  }
  return flips;
}

/// Merges the entries with their copies that flip the bundle, which has just joined the core.
void CoreTable::add_bundle(BundleIndex index) {
  const Item flip = relaxation_->get_flip(index);
  if (!relaxation_->can_reach(flip, best_profit_ + 1)) {
    return;
  }
  try_flip(index);
  merged_entries_.clear();
  std::int64_t lighter_profit = -1;
  for (auto kept = entries_.cbegin(), flipped = kept;
       kept != entries_.cend() || flipped != entries_.cend();) {
    const bool is_flipped =
        flipped != entries_.cend() &&
        (kept == entries_.cend() || flipped->total.weight + flip.weight < kept->total.weight);
    Entry entry = is_flipped ? *flipped++ : *kept++;
    if (is_flipped) {
      entry.total = entry.total + flip;
    }
    if (entry.total.profit <= lighter_profit) {
      continue;
    }
    lighter_profit = entry.total.profit;
    if (!can_improve(entry.total)) {
      continue;
    }
    if (is_flipped) {
      records_.push_back({index, std::exchange(entry.record_index, records_.size())});
    }
    if (!merged_entries_.empty() && merged_entries_.back().total.weight == entry.total.weight) {
      merged_entries_.pop_back();
    }
    merged_entries_.push_back(entry);
  }
  entries_.swap(merged_entries_);
  if (records_.size() > 2 * live_record_count_ + 4 * entries_.size()) {
    collect_records();
  }
}

/// Bounds an entry by filling, or freeing, its difference to the capacity at the best efficiency that remains
/// outside the core.
bool CoreTable::can_improve(Item total) const {
  const std::vector<Bundle>& bundles = relaxation_->bundles;
  const std::int64_t free_weight = relaxation_->capacity - total.weight;
  if (free_weight >= 0 ? core_end_ == bundles.size() : core_begin_ == 0) {
    return false;
  }
  const Item price = bundles[free_weight >= 0 ? core_end_ : core_begin_ - 1].total;
  return (Int128{total.profit} - best_profit_ - 1) * price.weight + Int128{free_weight} * price.profit >= 0;
}

/// Updates the best solution with the best entry that fits when the bundle is flipped too. No entry may flip
/// it.
void CoreTable::try_flip(BundleIndex index) {
  const Item flip = relaxation_->get_flip(index);
  const Entry* const entry = find_entry(flip.weight);
  if (entry != nullptr && entry->total.profit + flip.profit > best_profit_) {
    best_profit_ = entry->total.profit + flip.profit;
    best_flips_ = get_flips(*entry);
    best_flips_.push_back(index);
  }
}

void CoreTable::tighten_bounds() {
  for (BundleIndex index = 0; index < relaxation_->bundles.size(); ++index) {
    if (!is_in_core(index)) {
      try_flip(index);
    }
  }
  upper_bound_ = std::min(upper_bound_, relaxation_->compute_cardinality_bound(best_profit_));
}

/// Removes the records that no entry reaches.
void CoreTable::collect_records() {
  std::vector<std::uint32_t> new_indices(records_.size());
  for (const Entry& entry : entries_) {
    new_indices[entry.record_index] = 1;
  }
  for (std::size_t index = records_.size(); --index > 0;) {
    new_indices[records_[index].previous_index] |= new_indices[index];
  }
  new_indices[0] = 0;
  live_record_count_ = 1;
  for (std::size_t index = 1; index < records_.size(); ++index) {
    if (new_indices[index] != 0) {
      new_indices[index] = static_cast<std::uint32_t>(live_record_count_);
      records_[live_record_count_++] = {records_[index].bundle_index,
                                        new_indices[records_[index].previous_index]};
    }
  }
  records_.resize(live_record_count_);
  for (Entry& entry : entries_) {
    entry.record_index = new_indices[entry.record_index];
  }
}

}  // namespace solvers::knapsack
