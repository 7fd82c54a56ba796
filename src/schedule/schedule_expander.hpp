// Turns a schedule into timed actions on numbered node instances. The expansion depends only on the schedule
// and the initial node count, so launchers on different machines agree on it without communication.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <vector>

#include "schedule/schedule.hpp"

namespace lifeline::detail {

/// One process of a schedule.
struct NodeInstance {
  std::uint32_t number = 0;  ///< From 0, in order of start. Never reused.
  /// The position in the allocation, which determines the machine, rack or CPUs. A starting instance takes
  /// the lowest slot that was vacant before its start time. `contiguous` selects adjacent slots.
  std::uint32_t slot = 0;

  friend bool operator==(const NodeInstance&, const NodeInstance&) = default;
};

enum class ActionKind : std::uint8_t {
  start,
  leave,
  kill,  ///< The notice of a leave has expired. The instance has normally exited by now.
  crash,
  pause,
  resume,  ///< The instance may have exited during its pause.
};

struct ScheduledAction {
  Duration time{};
  ActionKind kind = ActionKind::start;
  NodeInstance instance;

  friend bool operator==(const ScheduledAction&, const ScheduledAction&) = default;
};

/// Returns the numbers of the instances that have the role `coordinator` or `voters` now.
using RoleResolver = std::function<std::vector<std::uint32_t>(Selection role)>;

/// Expands one point in time after another, since a rule may repeat without end. The first actions start the
/// initial nodes at time 0.
class ScheduleExpander {
 public:
  ScheduleExpander(Schedule schedule, std::uint32_t initial_node_count);

  /// Returns `never` if no action remains.
  [[nodiscard]] Duration get_next_time() const;

  /// Returns the actions at get_next_time(), which may be none. Throws ScheduleError if a rule selects a role
  /// and `resolve_role` is empty, or if more than `max_scheduled_node_count` instances would be alive.
  std::vector<ScheduledAction> expand_next(const RoleResolver& resolve_role = {});

  /// The instances that have started and have neither left nor crashed, oldest first.
  [[nodiscard]] const std::vector<NodeInstance>& get_live_instances() const { return live_instances_; }

  /// True if a rule that starts instances has occurrences left.
  [[nodiscard]] bool has_pending_start() const;

 private:
  void apply_rule(const ScheduleRule& rule, Duration time, const RoleResolver& resolve_role);
  void start_instances(std::uint32_t count, Duration time);
  std::vector<NodeInstance> select_instances(const ScheduleRule& rule, const RoleResolver& resolve_role);
  void add_action(Duration time, ActionKind kind, NodeInstance instance);

  Schedule schedule_;
  std::uint32_t initial_node_count_;
  std::mt19937_64 random_generator_;
  /// The next occurrence of each rule: maps its time and the rule's index to the count of earlier ones.
  std::map<std::pair<Duration, std::size_t>, std::uint64_t> occurrences_;
  std::multimap<Duration, ScheduledAction> actions_;
  std::vector<NodeInstance> live_instances_;
  std::set<std::uint32_t> paused_numbers_;
  std::set<std::uint32_t> vacant_slots_;  ///< Those below `slot_count_`.
  std::uint32_t slot_count_ = 0;
  std::uint32_t instance_count_ = 0;
};

/// Returns all actions up to and including `end_time`, in order of time.
std::vector<ScheduledAction> expand_schedule(const Schedule& schedule, std::uint32_t initial_node_count,
                                             Duration end_time);

}  // namespace lifeline::detail
