#pragma once

#include <set>
#include <tuple>
#include <vector>

#include "topology/failure_domains.hpp"

namespace lifeline::detail {

/// Orders the candidates by the summed weights of the replicas that they hold of one kind of shard.
class LoadRanking {
 public:
  using Candidate = FailureDomains::Candidate;
  using Key = std::tuple<std::uint64_t, std::uint64_t, const Candidate*>;

  explicit LoadRanking(const FailureDomains& domains)
      : candidates_(&domains.get_candidates()), loads_(candidates_->size()) {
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

  [[nodiscard]] std::uint64_t get_load(const Candidate* candidate) const {
    return loads_[get_index(candidate)];
  }
  [[nodiscard]] const std::set<Key>& get_keys() const { return keys_; }

  void change_load(const Candidate* candidate, const ShardConfig& shard, int replica_count) {
    auto entry = keys_.extract(make_key(candidate));
    loads_[get_index(candidate)] += static_cast<std::uint64_t>(replica_count) * get_weight(shard);
    entry.value() = make_key(candidate);
    keys_.insert(std::move(entry));
  }

 private:
  [[nodiscard]] std::size_t get_index(const Candidate* candidate) const {
    return static_cast<std::size_t>(candidate - candidates_->data());
  }
  [[nodiscard]] Key make_key(const Candidate* candidate) const {
    return {get_load(candidate), candidate->tie_breaker, candidate};
  }

  const std::vector<Candidate>* candidates_;
  std::vector<std::uint64_t> loads_;
  std::set<Key> keys_;
};

}  // namespace lifeline::detail
