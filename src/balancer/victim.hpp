#pragma once

#include <vector>

#include "balancer/messages.hpp"
#include "membership/messenger.hpp"
#include "tasks/task_service.hpp"

namespace lifeline::detail {

/// Serves the steal requests of other nodes from this node's workers.
class Victim {
 public:
  Victim(MemberContext& context, Messenger& messenger, TaskService& tasks, Workers& workers);

  void on_view();
  void poll();

  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] std::uint64_t get_transfer_count() const { return transfer_count_; }

 private:
  struct WaitingThief {
    NodeId node = NodeId::none;
    ShardId shard = ShardId::none;
    std::uint32_t worker_count = 0;
    bool is_lifeline = false;
    Time refusal_time = never;  ///< While a random request is unanswered, the time at which it lapses.
  };

  void on_steal_request(const Sender& sender, const StealRequest& request);
  void serve_thieves();
  void end_random_requests(bool must_refuse);
  [[nodiscard]] std::uint32_t count_waiting_workers() const;

  MemberContext& context_;
  Messenger& messenger_;
  TaskService& tasks_;
  Workers& workers_;
  std::vector<WaitingThief> thieves_;  ///< In order of arrival.
  std::uint32_t requested_worker_count_ = 0;
  std::uint64_t request_count_ = 0;
  std::uint64_t transfer_count_ = 0;
};

}  // namespace lifeline::detail
