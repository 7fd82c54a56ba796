#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "balancer/messages.hpp"
#include "membership/messenger.hpp"
#include "tasks/task_service.hpp"

namespace lifeline::detail {

/// Finds work for this node: it asks a few random victims, then registers on its lifelines and sleeps. A
/// busy node also asks for work: for thieves that it cannot serve, and to keep the order of an ordered
/// search.
class Thief {
 public:
  Thief(MemberContext& context, Messenger& messenger, TaskService& tasks, const Workers& workers);

  void on_view();

  /// `sources` are the shards from which chunks have just arrived. For `unserved_hop_count`, see
  /// Victim::find_unserved_hop_count.
  void poll(const std::vector<ShardId>& sources, std::optional<std::uint8_t> unserved_hop_count);

  /// The moving average of the time from a random request to its transfer.
  [[nodiscard]] Duration get_steal_latency() const { return steal_latency_; }

 private:
  void on_steal_refusal(const Sender& sender, const StealRefusal& refusal);
  void record_arrival(ShardId source);
  void request_work();
  void end_attempt();
  void request_earlier_chunks();
  [[nodiscard]] Duration get_reply_timeout() const;
  NodeId choose_victim();
  NodeId add_extra_victim();
  void register_on_lifelines(std::uint8_t hop_count);

  MemberContext& context_;
  Messenger& messenger_;
  TaskService& tasks_;
  const Workers& workers_;
  std::vector<NodeId> lifelines_;
  std::map<NodeId, std::uint8_t> registered_lifelines_;  ///< The hop count of each registration.
  Time registration_expiry_time_{};
  Time next_registration_time_{};
  /// Random members that serve as victims besides the lifelines. They change slowly, since connecting is
  /// slow.
  std::deque<NodeId> extra_victims_;
  Time rotation_time_{};
  std::uint64_t draw_count_ = 0;
  std::uint32_t remaining_attempt_count_ = 0;  ///< A joiner starts with its lifelines.
  /// Further random attempts, while those tend to succeed. Each registration on a lifeline causes a
  /// transfer, also after the need has ended.
  std::uint32_t extra_attempt_count_ = 0;
  std::uint32_t failed_attempt_count_ = 0;  ///< Since the node last had work.
  NodeId pending_victim_ = NodeId::none;
  std::uint32_t eager_retry_count_ = 6;
  Time reply_deadline_{};
  std::map<NodeId, Time> request_times_;  ///< Of the unanswered random requests, also after their timeout.
  Duration steal_latency_ = std::chrono::milliseconds(10);
  std::uint64_t phase_index_ = 0;
  Time phase_start_time_;  ///< On this node.
  Time order_request_time_{};
};

}  // namespace lifeline::detail
