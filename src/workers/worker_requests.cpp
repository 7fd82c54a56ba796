#include "workers/worker_requests.hpp"

#include <algorithm>

namespace lifeline::detail {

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

}  // namespace lifeline::detail
