#pragma once

#include <map>

#include "core/event_queue.hpp"
#include "core/random.hpp"
#include "wire/executor.hpp"

namespace lifeline::detail::simulator {

/// Runs each job after a random delay of up to `maximum_delay`, or inline if that is 0.
class ModelExecutor final : public Executor {
 public:
  ModelExecutor(EventQueue& events, Random& random, Duration maximum_delay, std::function<void()> poll_node)
      : events_(&events), random_(&random), maximum_delay_(maximum_delay), poll_node_(std::move(poll_node)) {}
  ~ModelExecutor() override { shut_down(); }
  ModelExecutor(const ModelExecutor&) = delete;
  ModelExecutor& operator=(const ModelExecutor&) = delete;

  void post_job(std::function<void()> job) override;
  void wake_network_thread() override;

  /// While suspended, no job starts.
  void set_suspended(bool is_suspended);

  /// Ends a suspension for later jobs only. Those that it has delayed wait for set_suspended(false).
  void resume_new_jobs() { is_suspended_ = false; }

  /// Runs jobs until none remains.
  void run_jobs();

  /// Runs the remaining jobs, which frees what they hold. Later jobs run inline, and nothing is woken.
  void shut_down();

 private:
  void schedule_job(std::uint64_t number);

  EventQueue* events_;
  Random* random_;
  Duration maximum_delay_;
  std::function<void()> poll_node_;
  std::map<std::uint64_t, std::function<void()>> jobs_;
  std::uint64_t job_count_ = 0;
  bool is_suspended_ = false;
  bool is_shut_down_ = false;
};

}  // namespace lifeline::detail::simulator
