#include "balancer/victim_selector.hpp"

namespace lifeline::detail {
namespace {

// journal/steal-cost.md has the measurements behind the constants.
constexpr std::size_t random_victim_count = 4;
constexpr std::uint64_t draws_per_random_victim = 8;
constexpr Duration rotation_interval = std::chrono::seconds(2);

}  // namespace

void VictimSelector::on_view(const std::vector<NodeId>& lifelines) {
  lifelines_ = lifelines;
  std::erase_if(random_victims_, [this](NodeId node) {
    const Member* member = context_.get_view().find_member(node);
    return member == nullptr || !member->is_working();
  });
}

NodeId VictimSelector::choose_victim() {
  // Frequent steals repay the handshakes of a full set.
  const bool is_growth_due =
      ++draw_count_ % draws_per_random_victim == 0 && random_victims_.size() < random_victim_count;
  if (random_victims_.empty() || lifelines_.empty() || context_.get_time() >= rotation_time_ ||
      is_growth_due) {
    add_random_victim();
  }
  std::vector<NodeId> candidates = lifelines_;
  candidates.insert(candidates.end(), random_victims_.begin(), random_victims_.end());
  std::erase_if(contact_times_,
                [&](const auto& entry) { return std::ranges::count(candidates, entry.first) == 0; });
  // Breaks ties at random.
  std::ranges::rotate(
      candidates, candidates.begin() + static_cast<std::ptrdiff_t>(context_.draw_index(candidates.size())));
  const NodeId victim = std::ranges::min(candidates, {}, [this](NodeId node) {
    return contact_times_.try_emplace(node, Time::min()).first->second;
  });
  record_contact(victim);
  return victim;
}

NodeId VictimSelector::add_random_victim() {
  const std::vector<NodeId>& slots = context_.get_view().slots;
  const NodeId drawn = slots[context_.draw_index(slots.size() - 1)];
  const NodeId victim = drawn == context_.get_self() ? slots.back() : drawn;
  random_victims_.push_back(victim);
  if (random_victims_.size() > random_victim_count) {
    random_victims_.pop_front();
  }
  rotation_time_ = context_.get_time() + rotation_interval;
  return victim;
}

void VictimSelector::record_contact(NodeId node) {
  if (const auto entry = contact_times_.find(node); entry != contact_times_.end()) {
    entry->second = context_.get_time();
  }
}

}  // namespace lifeline::detail
