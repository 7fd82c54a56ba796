#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "membership/view.hpp"

namespace lifeline::detail {

/// The members that are not leaving, with their racks and hosts numbered. A host in no known rack counts as a
/// rack of its own.
class FailureDomains {
 public:
  static constexpr std::size_t level_count = 2;  ///< Rack, then host.

  struct Candidate {
    NodeId id = NodeId::none;
    std::uint64_t tie_breaker =
        0;  ///< A hash of the id, because managers reclaim consecutive nodes together.
    const Member* member = nullptr;
    std::array<std::uint32_t, level_count> domains{};
  };
  using Selection = std::vector<const Candidate*>;

  /// `members` must outlive this object.
  explicit FailureDomains(const std::vector<Member>& members);

  [[nodiscard]] const std::vector<Candidate>& get_candidates() const { return candidates_; }

  /// Returns null if `id` is leaving or is not a member.
  [[nodiscard]] const Candidate* find_candidate(NodeId id) const;

  /// Returns how many of `selection` share the rack of `candidate`, and how many its host.
  static std::array<std::size_t, level_count> count_conflicts(const Candidate& candidate,
                                                              const Selection& selection);

  /// Whether adding `candidate` spreads `selection` as widely as the cluster allows. Domains that together
  /// hold less than an eighth of the nodes are not required, because they would have to back up every shard.
  /// That is accepted only if the run could otherwise not survive the loss of one of three or more named
  /// racks.
  [[nodiscard]] bool is_well_spread(const Candidate& candidate, const Selection& selection) const;

 private:
  std::vector<Candidate> candidates_;  ///< In order of id.
  std::array<std::vector<std::size_t>, level_count> domain_sizes_;
  std::size_t named_rack_count_ = 0;
};

}  // namespace lifeline::detail
