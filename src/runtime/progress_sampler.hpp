#pragma once

#include <mutex>
#include <optional>
#include <random>

#include "node/node.hpp"
#include "objects/gateway.hpp"
#include "workers/worker_pool.hpp"

namespace lifeline::detail {

/// Estimates how many tasks descend from a node's chunks, with at most 1% of the workers' time
/// (journal/progress-estimate.md). Each request lets a worker spend the budget that has accrued, so a sampled
/// task runs under the same conditions as any other. It must outlive the threads of `workers`.
class ProgressSampler {
 public:
  /// `workers` may be constructed later.
  ProgressSampler(const Program& program, std::shared_ptr<ObjectGateway> gateway, WorkerPool* workers,
                  std::uint32_t worker_count);
  ~ProgressSampler();
  ProgressSampler(const ProgressSampler&) = delete;
  ProgressSampler& operator=(const ProgressSampler&) = delete;

  /// Returns the latest estimate, less the tasks that the node has completed since, and continues the next
  /// one.
  std::optional<double> request_estimate(const Node& node);

 private:
  struct Estimate {
    ProcessNonce nonce = ProcessNonce::none;
    NodeId node_id = NodeId::none;
    std::uint64_t phase_index = 0;
    double final_task_count = 0;  ///< The node's own count, if it gave no task away and received none.

    [[nodiscard]] bool has_same_origin(const Estimate& other) const {
      return nonce == other.nonce && node_id == other.node_id && phase_index == other.phase_index;
    }
  };

  struct Sample;

  /// Runs on a worker's thread.
  void run_time_slice();
  void finish_sample(std::optional<double> task_count);

  /// Charges the time since `charge_time_`.
  void charge_budget();
  [[nodiscard]] bool has_budget() const;

  const Program* program_;
  std::shared_ptr<ObjectGateway> gateway_;
  WorkerPool* workers_;
  double time_share_;  ///< Of one thread.

  std::mutex mutex_;
  bool has_posted_job_ = false;
  Time request_time_{};
  std::optional<Estimate> estimate_;

  // These belong to the worker while `has_posted_job_`, and otherwise to the network thread.
  std::unique_ptr<Sample> sample_;
  std::mt19937_64 random_generator_;
  double population_size_;
  Time charge_time_{};
  Time budget_refill_time_{};  ///< When the budget will have covered all time that was used.
};

}  // namespace lifeline::detail
