#pragma once

#include <algorithm>

#include "os/backoff.hpp"

namespace lifeline::detail {

/// The delays between a waiting node's reads of the job directory. All nodes may wait at once, so a long wait
/// reads once a second. A short one, as for a founder or after its loss, reads four times as often.
class DirectoryBackoff {
 public:
  explicit DirectoryBackoff(Duration first_delay) : backoff_(first_delay, max_delay) {}

  Duration take_delay() {
    const Duration delay = std::min(backoff_.take_delay(), std::max(max_delay / 4, total_delay_ / 16));
    total_delay_ += delay;
    return delay;
  }

 private:
  static constexpr Duration max_delay = std::chrono::seconds(1);

  Backoff backoff_;
  Duration total_delay_{};
};

}  // namespace lifeline::detail
