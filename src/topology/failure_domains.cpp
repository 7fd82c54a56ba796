#include "topology/failure_domains.hpp"

#include <algorithm>
#include <string_view>
#include <unordered_map>

#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

// With fewer racks, or fewer nodes outside a rack, no majority of five voters survives its loss.
constexpr std::size_t min_rack_count = 3;
constexpr std::size_t min_outside_count = 3;

}  // namespace

FailureDomains::FailureDomains(const std::vector<Member>& members) {
  std::array<std::unordered_map<std::string_view, std::uint32_t>, level_count> numbers;
  for (const Member& member : members) {
    if (member.is_leaving) {
      continue;
    }
    const ProcessInfo& process = member.process;
    const std::array<std::string_view, level_count> names{
        process.failure_domain.empty() ? process.host : process.failure_domain, process.host};
    Candidate candidate{
        .id = member.id, .tie_breaker = hash_pair(to_number(member.id), 0), .member = &member};
    for (std::size_t level = 0; level < level_count; ++level) {
      const std::uint32_t domain =
          numbers[level].try_emplace(names[level], numbers[level].size()).first->second;
      candidate.domains[level] = domain;
      domain_sizes_[level].resize(numbers[level].size());
      ++domain_sizes_[level][domain];
    }
    named_rack_count_ +=
        !process.failure_domain.empty() && domain_sizes_[0][candidate.domains[0]] == 1 ? 1 : 0;
    candidates_.push_back(candidate);
  }
}

const FailureDomains::Candidate* FailureDomains::find_candidate(NodeId id) const {
  const auto candidate = std::ranges::lower_bound(candidates_, id, {}, &Candidate::id);
  return candidate != candidates_.end() && candidate->id == id ? &*candidate : nullptr;
}

std::array<std::size_t, FailureDomains::level_count> FailureDomains::count_conflicts(
    const Candidate& candidate, const Selection& selection) {
  std::array<std::size_t, level_count> counts{};
  for (const Candidate* selected : selection) {
    for (std::size_t level = 0; level < level_count; ++level) {
      counts[level] += selected->domains[level] == candidate.domains[level] ? 1 : 0;
    }
  }
  return counts;
}

bool FailureDomains::is_well_spread(const Candidate& candidate, const Selection& selection) const {
  const auto conflict_counts = count_conflicts(candidate, selection);
  for (std::size_t level = 0; level < level_count; ++level) {
    if (conflict_counts[level] == 0) {
      return true;
    }
    std::size_t outside_count = candidates_.size();
    for (auto selected = selection.begin(); selected != selection.end(); ++selected) {
      const std::uint32_t domain = (*selected)->domains[level];
      if (std::none_of(selection.begin(), selected,
                       [&](const Candidate* earlier) { return earlier->domains[level] == domain; })) {
        outside_count -= domain_sizes_[level][domain];
      }
    }
    const bool risks_rack_loss = level == 0 && conflict_counts[level] == selection.size() &&
                                 named_rack_count_ >= min_rack_count && outside_count >= min_outside_count;
    if (outside_count * 8 >= candidates_.size() || risks_rack_loss) {
      return false;
    }
  }
  return true;
}

}  // namespace lifeline::detail
