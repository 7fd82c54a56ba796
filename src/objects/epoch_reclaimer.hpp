#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

namespace lifeline::detail {

/// Epoch-based reclamation for one writer and many readers, none of which waits for another. All accesses to
/// the shared pointers must be sequentially consistent: a reader then either sees a replacement, or is seen.
class EpochReclaimer {
 public:
  static constexpr std::uint64_t idle_epoch = UINT64_MAX;

  /// The epoch in which one thread's current ReadScope began.
  struct alignas(64) Reader {
    std::atomic<std::uint64_t> epoch = idle_epoch;
  };

  /// Nothing that its thread reaches is freed while it exists.
  class ReadScope {
   public:
    ReadScope(const EpochReclaimer& reclaimer, Reader& reader) : reader_(&reader) {
      reader.epoch = reclaimer.epoch_.load();
    }
    ReadScope(const ReadScope&) = delete;
    ReadScope& operator=(const ReadScope&) = delete;
    /// Release: the reads precede the reclamation.
    ~ReadScope() { reader_->epoch.store(idle_epoch, std::memory_order_release); }

   private:
    Reader* reader_;
  };

  using Garbage = std::vector<std::shared_ptr<const void>>;

  /// Thread-safe.
  std::shared_ptr<Reader> add_reader();

  /// Requires that no new ReadScope can reach `value`.
  void retire_value(std::shared_ptr<const void> value);

  /// Returns the retired values that no reader can reach.
  Garbage take_garbage();
  [[nodiscard]] bool has_retired_values() const { return !retired_values_.empty(); }

 private:
  std::atomic<std::uint64_t> epoch_ = 0;
  std::deque<std::pair<std::uint64_t, std::shared_ptr<const void>>> retired_values_;  ///< With their epochs.
  std::mutex mutex_;
  std::vector<std::shared_ptr<Reader>> readers_;
};

}  // namespace lifeline::detail
