#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "wire/types.hpp"

namespace lifeline::detail {

/// R107: limits the bytes of the updates that one node executes as a primary to a share of its memory limit
/// per second, since placement needs about a second to move a shard that outgrows the node.
class UpdatePacer {
 public:
  void set_memory_limit(std::uint64_t limit_bytes) {
    bytes_per_second_ = std::max(limit_bytes / limit_divisor, min_bytes_per_second);
  }

  /// Whether a request of `request_bytes` is dropped, so that its sender repeats it. A small one never is.
  [[nodiscard]] bool is_backlogged(std::uint64_t queued_bytes, std::uint64_t request_bytes) const {
    return request_bytes > max_small_request_bytes && queued_bytes / max_backlog_seconds >= bytes_per_second_;
  }

  /// No update may be executed before this time.
  [[nodiscard]] Time get_resume_time() const { return resume_time_; }

  void add_update(std::uint64_t byte_count, Time now) {
    resume_time_ = std::max(resume_time_, now - burst_duration) +
                   from_seconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second_));
  }

 private:
  static constexpr std::uint64_t limit_divisor = 16;
  static constexpr std::uint64_t min_bytes_per_second = std::uint64_t{4} << 20U;
  static constexpr std::uint64_t max_backlog_seconds = 2;
  static constexpr std::uint64_t max_small_request_bytes = 4096;
  static constexpr Duration burst_duration = std::chrono::milliseconds(250);

  std::uint64_t bytes_per_second_ = UINT64_MAX;
  Time resume_time_{};
};

}  // namespace lifeline::detail
