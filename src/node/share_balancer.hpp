#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "membership/coordinator.hpp"
#include "membership/speed_meter.hpp"
#include "topology/pool_shares.hpp"
#include "topology/tree_wave.hpp"

namespace lifeline::detail {

/// Clang cannot default-construct a nested type with member initializers while its class is incomplete.
struct LoadQuery {
  std::uint8_t unused = 0;
};

/// Lowers Member::pool_share for members whose CPUs limit the whole job. While the pools hold much data, the
/// coordinator collects the loads of all members with waves. See journal/pool-shares.md.
class ShareBalancer {
 public:
  using Query = LoadQuery;
  using Summary = std::vector<MemberLoad>;
  static constexpr MessageType request_type = MessageType::load_wave_request;
  static constexpr MessageType reply_type = MessageType::load_wave_reply;

  ShareBalancer(MemberContext& context, Messenger& messenger, Coordinator& coordinator)
      : context_(context), coordinator_(coordinator), wave_(context, messenger, *this) {}

  void on_view(const TreePosition& position);
  void add_sample(const SpeedSample& sample);
  void poll();

  // The policy of the wave.
  [[nodiscard]] std::optional<Summary> summarize_node(const Query& query) const;
  static Summary combine_summaries(const std::vector<Summary>& summaries);
  void on_wave_complete(const Query& query, const Summary& loads);

 private:
  MemberContext& context_;
  Coordinator& coordinator_;
  TreeWave<ShareBalancer> wave_;
  std::deque<SpeedSample> samples_;  ///< The latest ones of this node.
  bool has_large_pool_ = false;
  Time next_wave_time_{};
  std::map<NodeId, Time> restoration_times_;  ///< Of the members with a reduced share.
};

}  // namespace lifeline::detail
