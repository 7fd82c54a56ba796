// R106: The network thread merges no result and decodes no witness. An announcement of bounds has about 256
// KiB or 1,000 records. Without it, a slow `combine`, a large witness or a family of records gets healthy
// nodes evicted.
//
// R108: The rate of a worker's result deltas and the backlog of their merges are bounded by the measured time
// of a merge, as well as by bytes. Without it, the backlog of a slow `combine` grows with the run, and
// leavers miss their notice.
//
// R144: If 16 deltas of each worker would take a replica over 1 s to merge, a worker combines its small
// uncollected deltas into one. The node then splits no work while its deltas need over 1 s of merges, for at
// most 4 s after the latest. Without it, one checkpoint holds more merges than fit into a notice, and the
// handovers of a short job take a minute to merge.
#include "workers/worker_requests.hpp"

#include <algorithm>
#include <span>

#include "program/merge_duration.hpp"

namespace lifeline::detail {

void WorkerRequests::record_slow_merge(WorkerClock::time_point now, Duration merge_duration) {
  // A pause of the process can inflate `merge_duration`, and only a further merge corrects it.
  constexpr auto max_handover_delay = std::chrono::seconds(4);
  const auto add_merge = [&](WorkerClock::time_point time) {
    return std::min(std::max(time, now - max_merge_backlog_duration) + merge_duration,
                    now + max_handover_delay);
  };
  WorkerClock::time_point time = get_handover_time();
  while (!handover_time_.compare_exchange_weak(time, add_merge(time), relaxed)) {
  }
}

std::uint32_t WorkerRequests::claim_shares() {
  const std::uint32_t demand = demand_.load(relaxed);
  std::uint32_t claimed_count = claimed_share_count_.load(relaxed);
  if (claimed_count >= demand) {
    return 0;
  }
  const std::uint32_t share_count = std::min(demand - claimed_count, shares_per_worker_.load(relaxed));
  return claimed_share_count_.compare_exchange_strong(claimed_count, claimed_count + share_count, relaxed)
             ? share_count
             : 0;
}

void WorkerRequests::release_shares(std::uint32_t share_count) {
  if (share_count > 0) {
    claimed_share_count_.fetch_sub(share_count, relaxed);
  }
}

bool WorkerRequests::claim_surplus() {
  std::uint32_t count = surplus_count_.load(relaxed);
  while (count > 0 && !surplus_count_.compare_exchange_weak(count, count - 1, relaxed)) {
  }
  return count > 0;
}

std::uint64_t WorkerRequests::get_pending_size() const {
  std::uint64_t size = available_size_.load(relaxed);
  for (const ThreadState& thread : std::span(threads_).first(used_thread_count_.load(relaxed))) {
    size += thread.bag_size.load(relaxed);
  }
  return size;
}

void WorkerRequests::set_low_watermark(std::uint64_t size) {
  store_if_changed(low_watermark_, size);
}

bool WorkerRequests::claim_low_watermark(std::uint64_t bag_size) {
  const std::uint64_t watermark = low_watermark_.load(relaxed);
  return bag_size * worker_count_ < watermark && get_pending_size() < watermark &&
         low_watermark_.exchange(0, relaxed) > 0;
}

}  // namespace lifeline::detail
