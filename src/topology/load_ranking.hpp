#pragma once

#include <set>
#include <tuple>
#include <vector>

#include "topology/failure_domains.hpp"
#include "topology/pool_shares.hpp"

namespace lifeline::detail {

/// Orders the candidates by the summed weights of the replicas that they hold of one kind of shard. The
/// weights are scaled by the candidates' pool shares.
class LoadRanking {
 public:
  using Candidate = FailureDomains::Candidate;
  using Key = std::tuple<bool, std::uint64_t, std::uint64_t, const Candidate*>;

  /// `shares` has the pool share of each candidate, and must outlive this object.
  LoadRanking(const FailureDomains& domains, const std::vector<std::uint32_t>& shares)
      : candidates_(&domains.get_candidates()), shares_(&shares), loads_(candidates_->size()) {
    for (const Candidate& candidate : *candidates_) {
      keys_.insert(make_key(&candidate));
    }
  }

  static constexpr std::uint64_t task_shard_weight = 2;

  /// A task shard has a constant weight, since its size fluctuates. A shard of a pool weighs its bytes, and
  /// while it is small its share of the hashes, which predicts its growth. Keys are spread evenly, so the
  /// sizes of their partitions differ only by the times of their reports.
  static std::uint64_t get_weight(const ShardConfig& shard) {
    constexpr std::uint64_t root_bytes = std::uint64_t{256} << 10U;
    const std::uint64_t size = shard.kind == ShardKind::keys ? 0 : shard.memory_bytes;
    return shard.kind == ShardKind::tasks ? task_shard_weight : size + (root_bytes >> shard.range.depth);
  }

  [[nodiscard]] std::uint64_t get_scaled_weight(const ShardConfig& shard, const Candidate* candidate) const {
    return scale_weight(get_weight(shard), (*shares_)[get_index(candidate)]);
  }

  [[nodiscard]] std::uint64_t get_load(const Candidate* candidate) const {
    return loads_[get_index(candidate)];
  }
  [[nodiscard]] const std::set<Key>& get_keys() const { return keys_; }

  void change_load(const Candidate* candidate, const ShardConfig& shard, int replica_count) {
    auto entry = keys_.extract(make_key(candidate));
    loads_[get_index(candidate)] +=
        static_cast<std::uint64_t>(replica_count) * get_scaled_weight(shard, candidate);
    entry.value() = make_key(candidate);
    keys_.insert(std::move(entry));
  }

 private:
  [[nodiscard]] std::size_t get_index(const Candidate* candidate) const {
    return static_cast<std::size_t>(candidate - candidates_->data());
  }
  [[nodiscard]] Key make_key(const Candidate* candidate) const {
    // A slow candidate must not be the first choice whenever it holds nothing.
    const bool is_slow = (*shares_)[get_index(candidate)] < full_pool_share;
    return {is_slow, get_load(candidate), candidate->tie_breaker, candidate};
  }

  const std::vector<Candidate>* candidates_;
  const std::vector<std::uint32_t>* shares_;
  std::vector<std::uint64_t> loads_;
  std::set<Key> keys_;
};

}  // namespace lifeline::detail
