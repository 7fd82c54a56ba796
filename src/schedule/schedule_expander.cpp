#include "schedule/schedule_expander.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace lifeline::detail {
namespace {

/// Returns the join or leave that a churn rule makes at its occurrence `index`.
ScheduleRule get_churn_step(ScheduleRule rule, std::uint64_t index) {
  constexpr std::array percent_changes{50.0, -25.0, 12.5, -50.0, 25.0, -12.5};
  constexpr std::array leave_selections{Selection::oldest, Selection::random, Selection::contiguous};
  const double change = percent_changes.at(index % percent_changes.size());
  rule.kind = change > 0 ? RuleKind::join : RuleKind::leave;
  rule.amount = {.unit = NodeAmount::Unit::percent, .value = std::abs(change)};
  rule.selection = leave_selections.at(index / 2 % leave_selections.size());
  return rule;
}

}  // namespace

ScheduleExpander::ScheduleExpander(Schedule schedule, std::uint32_t initial_node_count)
    : schedule_(std::move(schedule)),
      initial_node_count_(initial_node_count),
      random_generator_(schedule_.random_seed) {
  start_instances(initial_node_count, Duration{});
  for (std::size_t index = 0; index < schedule_.rules.size(); ++index) {
    occurrences_[{schedule_.rules[index].time, index}] = 0;
  }
}

Duration ScheduleExpander::get_next_time() const {
  return std::min(occurrences_.empty() ? never : occurrences_.begin()->first.first,
                  actions_.empty() ? never : actions_.begin()->first);
}

bool ScheduleExpander::has_pending_start() const {
  return std::ranges::any_of(occurrences_, [this](const auto& occurrence) {
    const RuleKind kind = schedule_.rules[occurrence.first.second].kind;
    return kind == RuleKind::join || kind == RuleKind::churn;
  });
}

std::vector<ScheduledAction> ScheduleExpander::expand_next(const RoleResolver& resolve_role) {
  const Duration time = get_next_time();
  while (!occurrences_.empty() && occurrences_.begin()->first.first == time) {
    const auto occurrence = occurrences_.extract(occurrences_.begin());
    const std::size_t rule_index = occurrence.key().second;
    const std::uint64_t index = occurrence.mapped();
    const ScheduleRule& rule = schedule_.rules[rule_index];
    apply_rule(rule.kind == RuleKind::churn ? get_churn_step(rule, index) : rule, time, resolve_role);
    if (index + 1 != rule.occurrence_count) {
      occurrences_[{time + rule.period, rule_index}] = index + 1;
    }
  }
  std::vector<ScheduledAction> actions;
  while (!actions_.empty() && actions_.begin()->first == time) {
    const ScheduledAction& action = actions.emplace_back(actions_.extract(actions_.begin()).mapped());
    if (action.kind == ActionKind::leave || action.kind == ActionKind::crash) {
      vacant_slots_.insert(action.instance.slot);
    } else if (action.kind == ActionKind::resume) {
      paused_numbers_.erase(action.instance.number);
    }
  }
  return actions;
}

void ScheduleExpander::apply_rule(const ScheduleRule& rule, Duration time, const RoleResolver& resolve_role) {
  if (rule.kind == RuleKind::join) {
    start_instances(rule.amount.get_node_count(initial_node_count_), time);
    return;
  }
  std::set<std::uint32_t> departed_numbers;
  for (const NodeInstance& instance : select_instances(rule, resolve_role)) {
    if (rule.kind == RuleKind::pause) {
      add_action(time, ActionKind::pause, instance);
      add_action(time + rule.pause_duration, ActionKind::resume, instance);
      paused_numbers_.insert(instance.number);
      continue;
    }
    departed_numbers.insert(instance.number);
    if (rule.kind == RuleKind::leave) {
      add_action(time, ActionKind::leave, instance);
      add_action(time + rule.notice, ActionKind::kill, instance);
    } else {
      add_action(time, ActionKind::crash, instance);
    }
  }
  std::erase_if(live_instances_,
                [&](const NodeInstance& instance) { return departed_numbers.contains(instance.number); });
}

void ScheduleExpander::start_instances(std::uint32_t count, Duration time) {
  if (live_instances_.size() + count > max_scheduled_node_count) {
    throw ScheduleError(
        fmt::format("the schedule runs more than {} nodes at once", max_scheduled_node_count));
  }
  for (std::uint32_t index = 0; index < count; ++index) {
    const std::uint32_t slot =
        vacant_slots_.empty() ? slot_count_++ : vacant_slots_.extract(vacant_slots_.begin()).value();
    live_instances_.push_back({.number = instance_count_++, .slot = slot});
    add_action(time, ActionKind::start, live_instances_.back());
  }
}

std::vector<NodeInstance> ScheduleExpander::select_instances(const ScheduleRule& rule,
                                                             const RoleResolver& resolve_role) {
  std::vector<NodeInstance> candidates = live_instances_;
  if (rule.kind == RuleKind::pause) {
    std::erase_if(candidates,
                  [this](const NodeInstance& instance) { return paused_numbers_.contains(instance.number); });
  }
  if (rule.selection == Selection::coordinator || rule.selection == Selection::voters) {
    if (!resolve_role) {
      throw ScheduleError("the selections 'coordinator' and 'voters' need a launcher that runs all nodes");
    }
    const std::vector<std::uint32_t> numbers = resolve_role(rule.selection);
    std::erase_if(candidates, [&](const NodeInstance& instance) {
      return std::ranges::count(numbers, instance.number) == 0;
    });
  }
  const std::size_t count =
      std::min<std::size_t>(rule.amount.get_node_count(initial_node_count_), candidates.size());
  // The output of std::shuffle and of the distributions differs between standard libraries.
  if (rule.selection == Selection::random) {
    for (std::size_t index = 0; index < count; ++index) {
      std::swap(candidates[index], candidates[index + (random_generator_() % (candidates.size() - index))]);
    }
  } else if (rule.selection == Selection::newest) {
    std::ranges::reverse(candidates);
  } else if (rule.selection == Selection::contiguous) {
    std::ranges::sort(candidates, {}, &NodeInstance::slot);
    const auto offset = static_cast<std::ptrdiff_t>(random_generator_() % (candidates.size() - count + 1));
    candidates.erase(candidates.begin(), candidates.begin() + offset);
  }
  candidates.resize(count);
  return candidates;
}

void ScheduleExpander::add_action(Duration time, ActionKind kind, NodeInstance instance) {
  actions_.emplace(time, ScheduledAction{.time = time, .kind = kind, .instance = instance});
}

std::vector<ScheduledAction> expand_schedule(const Schedule& schedule, std::uint32_t initial_node_count,
                                             Duration end_time) {
  ScheduleExpander expander(schedule, initial_node_count);
  std::vector<ScheduledAction> actions;
  while (expander.get_next_time() != never && expander.get_next_time() <= end_time) {
    std::ranges::copy(expander.expand_next(), std::back_inserter(actions));
  }
  return actions;
}

}  // namespace lifeline::detail
