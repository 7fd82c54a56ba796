#pragma once

#include <deque>
#include <map>
#include <vector>

#include "membership/member_context.hpp"

namespace lifeline::detail {

/// Chooses the recipients of steal requests: the lifelines, and a few random members that change slowly,
/// since connecting is slow.
class VictimSelector {
 public:
  explicit VictimSelector(MemberContext& context) : context_(context) {}

  void on_view(const std::vector<NodeId>& lifelines);

  /// Returns the candidate whose last contact is oldest, since a recent victim or thief has little to give.
  /// Requires a further working member.
  NodeId choose_victim();

  /// Returns a random working member, which becomes a candidate.
  NodeId add_random_victim();

  /// Records that `node` has asked for work or sent some.
  void record_contact(NodeId node);

 private:
  MemberContext& context_;
  std::vector<NodeId> lifelines_;
  std::deque<NodeId> random_victims_;
  std::map<NodeId, Time> contact_times_;  ///< Of the candidates at the latest choice.
  Time rotation_time_{};
  std::uint64_t draw_count_ = 0;
};

}  // namespace lifeline::detail
