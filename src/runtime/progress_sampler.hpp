#pragma once

#include <mutex>
#include <optional>
#include <random>

#include "node/node.hpp"
#include "objects/gateway.hpp"
#include "os/background_thread.hpp"
#include "program/tree_sampler.hpp"

namespace lifeline::detail {

/// Estimates how many tasks descend from a node's chunks. It works only while a tool asks, on its own thread,
/// with at most 1% of the workers' time (journal/progress-estimate.md). It must live until the process exits.
class ProgressSampler {
 public:
  ProgressSampler(const Program& program, std::shared_ptr<ObjectGateway> gateway, std::uint32_t worker_count);

  /// Returns the latest estimate, less the tasks that the node has completed since, and starts the next one.
  std::optional<double> request_estimate(const Node& node);

 private:
  struct Estimate {
    ProcessNonce nonce = ProcessNonce::none;
    NodeId node_id = NodeId::none;
    std::uint64_t phase_index = 0;
    double final_task_count = 0;  ///< The node's own count, if it gave no task away and received none.
  };

  void run_sample(TreeSample sample, Estimate estimate);

  /// Charges the CPU time since the last call, and sleeps while the budget is used up. Returns false if no
  /// tool waits for the estimate any more.
  bool wait_for_budget();

  const Program* program_;
  std::shared_ptr<ObjectGateway> gateway_;
  double time_share_;  ///< Of one thread.

  std::mutex mutex_;
  bool is_running_ = false;
  Time request_time_{};
  std::optional<Estimate> estimate_;

  // Sampling thread only.
  std::mt19937_64 random_generator_;
  double population_size_;
  Duration charged_cpu_time_{};
  Time budget_refill_time_{};  ///< When the budget will have covered all time that was used.

  BackgroundThread thread_;
};

}  // namespace lifeline::detail
