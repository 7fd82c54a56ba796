#pragma once

#include <map>
#include <optional>
#include <string>

#include "node/member_stack.hpp"

namespace lifeline::detail {

/// Remembers the evictions of a process across its node ids. Decides how long it waits before it joins again,
/// and whether the evictions make it a straggler.
class RejoinPolicy {
 public:
  explicit RejoinPolicy(Environment& environment) : environment_(environment) {}

  void on_join(MemberStack& member);

  /// Returns the delay of the next join.
  Duration on_removal(MemberStack& member, bool is_evicted_replica);

 private:
  std::optional<std::string> find_eviction_cause(MemberStack& member);
  std::optional<Address> count_link_evictions(MemberStack& member);
  Duration choose_rejoin_delay(MemberStack& member);
  Duration choose_straggler_delay();
  [[nodiscard]] Time get_time() const { return environment_.get_time(); }

  Environment& environment_;
  Time join_time_{};
  Time last_removal_time_ = Time::min();
  std::uint32_t short_membership_count_ = 0;               ///< Consecutive.
  std::map<Address, std::uint32_t> link_eviction_counts_;  ///< Consecutive, by silent peer.
  bool suspects_broken_link_ = false;  ///< The latest eviction happened without an outage.
  Time last_fence_time_ = never;       ///< Of the latest such eviction.
  Duration rejoin_delay_{};
  /// Until `straggler_return_time_`, the node reports this as soon as it is a member. That happens if it
  /// joins for this purpose, or if a join request that its slow link has delayed gets it admitted.
  std::string straggler_cause_;
  bool must_report_straggler_ = false;  ///< It may have been evicted before its report arrived.
  Duration straggler_delay_{};
  Time straggler_return_time_{};
};

}  // namespace lifeline::detail
