#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "instances/constant_tables.hpp"
#include "os/static_variables.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Finds a task that changes a static variable, such as a table that it builds at its first use. All
/// instances of a process would share that value. It is constructed before any task runs.
class TaskWriteDetector {
 public:
  /// Tasks may initialize `constant_tables`. Throws InputError if the variables are unknown.
  explicit TaskWriteDetector(std::vector<ConstantTable> constant_tables);

  /// Throws InputError if a variable has changed. Thread-safe. If a call takes over 1 ms, it skips calls, so
  /// that it takes at most 1% of one thread's time.
  void verify_variables() const;

 private:
  using RegionHashes = std::vector<std::pair<BytesView, std::uint64_t>>;

  [[nodiscard]] bool has_expected_value(std::size_t table_index) const;

  StaticVariables values_;  ///< Without `constant_tables_`.
  std::vector<ConstantTable> constant_tables_;
  mutable std::mutex mutex_;  ///< Guards the assignment of an element of `table_regions_`.
  /// For each table, empty until it has been seen with its expected value.
  mutable std::vector<RegionHashes> table_regions_{constant_tables_.size()};
  mutable std::atomic<Time> next_check_time_{};
};

}  // namespace lifeline::detail
