#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "membership/view.hpp"

namespace lifeline::detail {

/// R107: while a node holds far more than its share of the object shards, it executes updates only at a
/// fraction of its memory limit per second, since placement needs about a second to move them.
class UpdatePacer {
 public:
  void on_view(const View& view, NodeId self, Time now) {
    std::size_t own_count = 0;
    std::size_t total_count = 0;
    for (const ShardConfig& shard : view.shards) {
      if (shard.kind == ShardKind::objects) {
        own_count += shard.has_replica(self) ? 1 : 0;
        total_count += shard.replicas.size();
      }
    }
    first_view_time_ = std::min(first_view_time_, now);
    if (view.members.size() == 1) {
      end_time_ = first_view_time_ + join_wait_duration;
    } else {
      end_time_ = own_count * view.members.size() > 2 * total_count ? never : Time{};
    }
    bytes_per_second_ =
        std::max(view.find_member(self)->process.memory_limit_bytes / limit_divisor, min_bytes_per_second);
  }

  /// Whether a request of `request_bytes` is dropped, so that its sender repeats it. A small one never is.
  [[nodiscard]] bool is_backlogged(std::uint64_t queued_bytes, std::uint64_t request_bytes, Time now) const {
    return now < end_time_ && request_bytes > max_small_request_bytes &&
           queued_bytes / max_backlog_seconds >= bytes_per_second_;
  }

  /// No update may be executed before this time.
  [[nodiscard]] Time get_resume_time() const { return std::min(resume_time_, end_time_); }

  void add_update(std::uint64_t byte_count, Time now) {
    if (now < end_time_) {
      resume_time_ = std::max(resume_time_, now - burst_duration) +
                     from_seconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second_));
    }
  }

 private:
  static constexpr std::uint64_t limit_divisor = 16;
  static constexpr std::uint64_t min_bytes_per_second = std::uint64_t{4} << 20U;
  static constexpr std::uint64_t max_backlog_seconds = 2;
  static constexpr std::uint64_t max_small_request_bytes = 4096;
  static constexpr Duration burst_duration = std::chrono::milliseconds(250);
  /// A founder has no share to compare with until the nodes that started with it have joined.
  static constexpr Duration join_wait_duration = std::chrono::seconds(3);

  std::uint64_t bytes_per_second_ = min_bytes_per_second;
  Time first_view_time_ = never;
  Time end_time_{};  ///< Of the pacing.
  Time resume_time_{};
};

}  // namespace lifeline::detail
