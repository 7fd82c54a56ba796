#pragma once

#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>
#include <vector>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Combines the map and set entries, and the large results, that all workers publish between two collections,
/// so that a checkpoint holds each key once. A publication only announces its entries, and the worker inserts
/// them afterwards, outside the pool's lock.
class ResultBuffer : public std::enable_shared_from_this<ResultBuffer> {
 public:
  void announce_entries(std::size_t entry_count);

  /// Inserts the detached entries of `bag`, of which `entry_count` were announced. Never throws.
  void insert_entries(WorkerBag& bag, std::size_t entry_count);

  /// Follows the last announcement. The deltas are returned only once. The function rethrows an exception of
  /// user code.
  PendingValue<std::vector<Bytes>> start_encoding();

 private:
  std::vector<Bytes> take_deltas();

  std::mutex mutex_;
  std::condition_variable progress_;
  std::size_t announced_count_ = 0;
  std::size_t inserted_count_ = 0;
  std::exception_ptr error_;
  std::once_flag table_creation_;
  std::unique_ptr<ResultTable> table_;
};

}  // namespace lifeline::detail
