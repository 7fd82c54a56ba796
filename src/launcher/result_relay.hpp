#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "launcher/launcher.hpp"
#include "storage/result_document.hpp"

namespace lifeline::detail {

/// Passes the result between the launchers of `run --hosts`, since the job can end before a machine has
/// reached any member. The machines form a tree. Each launcher polls the base port of its parent, at which
/// that launcher answers once its nodes have exited.
class ResultRelay {
 public:
  /// Requires `settings.machine`. Calls send_notification() when a result with `fingerprints` has arrived.
  ResultRelay(const LauncherSettings& settings, Fingerprints fingerprints);

  std::optional<ResultDocument> take_result();

  /// Serves `result` until the children have it and the parent knows that this machine has. Returns after 5 s
  /// of the schedule's time if a launcher does not answer, and at once after a signal. A child may start
  /// late, so it is also awaited until the join timeout after the start of the schedule.
  void serve_result(const ResultDocument& result);

 private:
  void poll_parent(const std::stop_token& stop_token);
  [[nodiscard]] bool needs_parent();

  const LauncherSettings& settings_;
  const MachineShare& machine_;
  Fingerprints fingerprints_;
  Time join_deadline_;
  std::mutex mutex_;
  std::condition_variable_any result_signal_;
  std::optional<ResultDocument> received_result_;
  bool has_result_ = false;
  bool has_informed_parent_ = false;
  std::jthread thread_;
};

}  // namespace lifeline::detail
