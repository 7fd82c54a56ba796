#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "balancer/messages.hpp"
#include "balancer/thief.hpp"
#include "membership/messenger.hpp"
#include "tasks/task_service.hpp"

namespace lifeline::detail {

/// Serves the steal requests of other nodes from this node's workers.
class Victim {
 public:
  Victim(MemberContext& context, Messenger& messenger, TaskService& tasks, Workers& workers, Thief& thief);

  void on_view();

  /// Follows on_view() if the view begins a phase. Every node is idle, so instead of the waiting thieves,
  /// each scatter target in turn gets half of this node's tasks.
  void begin_scatter();

  /// Precedes poll(). Calls `send_tasks` with the task shard of each thief, until that has no tasks to send.
  void serve_thieves_from(const std::function<bool(ShardId)>& send_tasks);

  void poll();

  /// If a lifeline request has waited long for this node's workers, returns the lowest hop count of those.
  [[nodiscard]] std::optional<std::uint8_t> find_unserved_hop_count();

  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] std::uint64_t get_transfer_count() const { return transfer_count_; }

 private:
  struct WaitingThief {
    NodeId node = NodeId::none;
    ShardId shard = ShardId::none;
    std::uint32_t worker_count = 0;
    std::uint8_t hop_count = 0;
    std::uint64_t load = 0;             ///< As in its latest request.
    std::uint64_t min_victim_load = 0;  ///< Of its random request.
    Time relay_time = never;  ///< While a lifeline request is unanswered, the time from which it is relayed.
    Time refusal_time = never;  ///< While a random request is unanswered, the time at which it lapses.
    bool is_scatter_target = false;
  };

  void on_steal_request(const Sender& sender, const StealRequest& request);
  void on_earlier_chunk_request(const Sender& sender, const EarlierChunkRequest& request);
  /// Requires a working member.
  WaitingThief& add_thief(const Member& member);
  void poll_scatter();
  void serve_thieves(std::uint64_t pending_size);
  template <typename Predicate>
  void refuse_requests(std::uint64_t pending_size, const Predicate& must_refuse);
  [[nodiscard]] std::uint32_t count_waiting_workers() const;

  MemberContext& context_;
  Messenger& messenger_;
  TaskService& tasks_;
  Workers& workers_;
  Thief& own_thief_;
  std::vector<WaitingThief> thieves_;    ///< Within one hop count, in order of arrival.
  std::vector<NodeId> scatter_targets_;  ///< Those that are not yet in `thieves_`.
  Epoch phase_epoch_ = 0;                ///< Of begin_scatter().
  Time serve_time_ = never;  ///< While chunks are collected for the thieves, the time to stop that.
  /// The argument of Workers::request_chunks. Empty if a reset of the workers may have cancelled it.
  std::optional<std::uint32_t> requested_worker_count_;
  std::uint64_t request_count_ = 0;
  std::uint64_t transfer_count_ = 0;
};

}  // namespace lifeline::detail
