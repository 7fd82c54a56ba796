#pragma once

#include <algorithm>
#include <chrono>
#include <thread>

namespace lifeline::detail {

/// Polls for a reply before its caller sleeps, which spares the wake-up of an idle core. It yields between
/// polls, and backs off exponentially while replies take longer than `spin_timeout`, as they do on a slow
/// network or a busy core. See journal/object-requests.md.
class SpinWaiter {
 public:
  template <typename Predicate>
  void spin_until(Predicate is_done) {
    if (remaining_skip_count_ > 0) {
      --remaining_skip_count_;
      return;
    }
    const auto deadline = std::chrono::steady_clock::now() + spin_timeout;
    for (; std::chrono::steady_clock::now() < deadline; std::this_thread::yield()) {
      if (is_done()) {
        skip_count_ /= 2;
        return;
      }
    }
    remaining_skip_count_ = skip_count_ = std::min((2 * skip_count_) + 1, max_skip_count);
  }

 private:
  static constexpr std::chrono::microseconds spin_timeout{500};
  static constexpr unsigned max_skip_count = 255;

  unsigned skip_count_ = 0;
  unsigned remaining_skip_count_ = 0;
};

}  // namespace lifeline::detail
