#pragma once

#include <functional>

#include "core/random.hpp"
#include "model/workload.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail::simulator {

/// The time from an assignment or a request until a sleeping thread reacts.
inline constexpr Duration thread_wakeup_delay = 20us;

/// What the workers of all processes share.
struct WorkContext {
  const Workload* workload = nullptr;
  const EventQueue* events = nullptr;
  Random* random = nullptr;
  double cores_per_worker =
      1;  ///< Below 1, Workload::task_duration holds while all workers of a node are busy.
  /// If set, may change each result of collect_progress(). For mutation tests.
  std::function<void(Progress&)> intercept_progress;
  /// The same for take_key_records().
  std::function<void(RecordBlocks&)> intercept_key_records;

  std::uint64_t executed_task_count = 0;  ///< Includes tasks whose result was lost.
  Time last_task_time{};                  ///< When the latest task ended.
  Duration message_delay{};               ///< The worker time that TreeWorkers have lost to messages.
};

/// The interface through which a Process drives a model of its workers.
class SimulatedWorkers : public Workers {
 public:
  [[nodiscard]] virtual Time get_next_event_time() const = 0;

  /// Runs the events that are due. Returns true if the Workers interface requires a poll of the node.
  virtual bool advance_tasks() = 0;

  /// Precedes each poll of the node. Completes the tasks that have ended without an event.
  virtual void catch_up() {}

  virtual void pause() = 0;
  virtual void resume() = 0;

  /// Counts the tasks that were completed and never published. Precedes the end of the process.
  virtual void discard_bags() {}

  /// Returns a lower bound of the time that one worker would need for the bags that the workers hold.
  [[nodiscard]] virtual Duration get_remaining_work() const = 0;
};

}  // namespace lifeline::detail::simulator
