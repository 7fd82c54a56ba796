#include "topology/pool_shares.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <string_view>

namespace lifeline::detail {
namespace {

constexpr float min_saturated_utilization = 0.8F;

/// If the typical member is busier, or a member's speed is nearer to the typical one, the moves gain little.
constexpr float max_median_utilization = 0.6F;
constexpr float max_relative_speed = 0.6F;

/// Below this, the traffic is not what the members wait for.
constexpr float min_median_bytes_per_second = 100e3F;

/// The home of a busy object is saturated too, and its successor would be.
constexpr float max_relative_traffic = 1.5F;

/// The others then carry about 3% more.
constexpr std::size_t min_members_per_spared_member = 32;

float get_speed(const MemberLoad& load) {
  return load.bytes_per_second / std::max(load.utilization, 0.01F);
}

float find_median(std::vector<MemberLoad>& loads, const auto& get_value) {
  const auto median = loads.begin() + (std::ssize(loads) / 2);
  std::ranges::nth_element(loads, median, {}, get_value);
  return std::invoke(get_value, *median);
}

}  // namespace

std::map<NodeId, std::uint32_t> find_reduced_shares(const View& view, std::vector<MemberLoad> loads) {
  std::erase_if(loads, [&](const MemberLoad& load) {
    const Member* member = view.find_member(load.node);
    return member == nullptr || member->is_leaving;
  });
  if (loads.size() < std::max(min_compared_member_count, view.members.size() * 3 / 4)) {
    return {};
  }
  const float median_traffic = find_median(loads, &MemberLoad::bytes_per_second);
  const float median_speed = find_median(loads, get_speed);
  if (median_traffic < min_median_bytes_per_second ||
      find_median(loads, &MemberLoad::utilization) > max_median_utilization) {
    return {};
  }
  auto reduced_count = std::ranges::count_if(
      view.members, [](const Member& member) { return member.pool_share < full_pool_share; });
  std::ranges::sort(loads, {}, [](const MemberLoad& load) { return std::pair(get_speed(load), load.node); });
  std::map<NodeId, std::uint32_t> shares;
  for (const MemberLoad& load : loads) {
    const float relative_speed = get_speed(load) / median_speed;
    const std::uint32_t current_share = view.find_member(load.node)->pool_share;
    const auto share =
        std::max(1U, static_cast<std::uint32_t>(std::min(relative_speed, 1.0F) * full_pool_share));
    const bool is_first_reduction = current_share == full_pool_share;
    if (load.min_utilization >= min_saturated_utilization &&
        load.bytes_per_second <= max_relative_traffic * median_traffic &&
        relative_speed * full_pool_share <= max_relative_speed * static_cast<float>(current_share) &&
        share < current_share &&
        (!is_first_reduction || 4 * (reduced_count + 1) <= std::ssize(view.members))) {
      shares[load.node] = share;
      reduced_count += is_first_reduction ? 1 : 0;
    }
  }
  return shares;
}

std::set<NodeId> find_colocated_idle_members(const View& view) {
  std::multimap<std::string_view, NodeId> idle_nodes;
  for (const Member& member : view.members) {
    if (member.process.worker_count == 0) {
      idle_nodes.emplace(member.process.host, member.id);
    }
  }
  std::set<NodeId> nodes;
  for (const Member& member : view.members | std::views::filter(&Member::is_working)) {
    while (const auto entry = idle_nodes.extract(member.process.host)) {
      nodes.insert(entry.mapped());
    }
  }
  return nodes;
}

std::map<NodeId, std::uint32_t> list_pool_shares(const View& view) {
  const auto count_members = [&](const std::string& host) {
    return static_cast<std::size_t>(std::ranges::count_if(
        view.members, [&](const Member& member) { return member.process.host == host; }));
  };
  const Member* coordinator = view.find_member(view.voters.front());
  const std::string coordinator_host = coordinator != nullptr ? coordinator->process.host : "";
  const std::size_t coordinator_host_size = count_members(coordinator_host);
  const bool spares_coordinator =
      view.members.size() >= min_members_per_spared_member * coordinator_host_size;
  const std::set<NodeId> idle_nodes =
      coordinator_host_size < view.members.size() ? find_colocated_idle_members(view) : std::set<NodeId>();
  std::map<NodeId, std::uint32_t> shares;
  for (const Member& member : view.members) {
    const bool is_spared =
        idle_nodes.contains(member.id) || (spares_coordinator && member.process.host == coordinator_host);
    if (!member.is_leaving) {
      shares.emplace_hint(shares.end(), member.id, is_spared ? 1 : member.pool_share);
    }
  }
  return shares;
}

}  // namespace lifeline::detail
