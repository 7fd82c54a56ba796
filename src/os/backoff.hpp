#pragma once

#include <algorithm>
#include <utility>

#include "wire/types.hpp"

namespace lifeline::detail {

/// Delays that grow by half each time, up to `max_delay`. The wait for an event is thus at most half as long
/// again as necessary.
class Backoff {
 public:
  Backoff(Duration first_delay, Duration max_delay) : delay_(first_delay), max_delay_(max_delay) {}

  Duration take_delay() { return std::exchange(delay_, std::min(delay_ * 3 / 2, max_delay_)); }

 private:
  Duration delay_;
  Duration max_delay_;
};

}  // namespace lifeline::detail
