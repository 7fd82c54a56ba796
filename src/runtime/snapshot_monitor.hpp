#pragma once

#include <optional>
#include <string>

#include "client/snapshot_health.hpp"
#include "runtime/node_context.hpp"
#include "runtime/snapshot_age.hpp"

namespace lifeline::detail {

/// Tells the user on standard error while the job's work is not being saved. The oldest member speaks for the
/// job, and an interrupted node also for itself, since its terminal may be the only one that is watched.
class SnapshotMonitor {
 public:
  SnapshotMonitor(const Node& node, const SnapshotAge& age, NodeContext& context)
      : node_(&node), age_(&age), context_(&context) {}

  /// Requires that the node is a member. Returns the time of the next call.
  Time poll(Time now);

 private:
  enum class Topic : std::uint8_t { none, lack_of_memory, unsaved_work, slow_suspension, failing_suspension };

  struct Warning {
    Topic topic = Topic::none;
    std::string text;
  };

  [[nodiscard]] bool is_speaker(const View& view) const;
  [[nodiscard]] Warning find_warning(const View& view) const;

  const Node* node_;
  const SnapshotAge* age_;
  NodeContext* context_;
  Topic observed_topic_ = Topic::none;
  Topic reported_topic_ = Topic::none;
  Time next_check_time_{};
  Time next_reminder_time_ = never;
};

}  // namespace lifeline::detail
