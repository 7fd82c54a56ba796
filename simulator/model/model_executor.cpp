#include "model/model_executor.hpp"

#include <ranges>
#include <utility>

namespace lifeline::detail::simulator {

void ModelExecutor::post_job(std::function<void()> job) {
  if (is_shut_down_ || (maximum_delay_ == 0s && !is_suspended_)) {
    return job();
  }
  jobs_[++job_count_] = std::move(job);
  schedule_job(job_count_);
}

void ModelExecutor::schedule_job(std::uint64_t number) {
  events_->schedule_after(random_->draw_duration(0s, maximum_delay_), [this, number] {
    if (!is_suspended_ && jobs_.contains(number)) {
      jobs_.extract(number).mapped()();
    }
  });
}

void ModelExecutor::wake_network_thread() {
  if (!is_shut_down_) {
    events_->schedule_after(0s, poll_node_);
  }
}

void ModelExecutor::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  for (const std::uint64_t number : std::views::keys(jobs_)) {
    schedule_job(number);
  }
}

void ModelExecutor::run_jobs() {
  while (!jobs_.empty()) {
    jobs_.extract(jobs_.begin()).mapped()();
  }
}

void ModelExecutor::shut_down() {
  is_shut_down_ = true;
  run_jobs();
}

}  // namespace lifeline::detail::simulator
