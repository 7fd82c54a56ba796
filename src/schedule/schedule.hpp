// The text format that says when nodes join, leave, crash and pause. docs/running.md is the reference.
//
//   seed 7
//   2s   join 4
//   5s   leave 25% oldest notice=10s
//   8s   crash coordinator
//   9s   pause 1 random for=3s
//   30s  crash 1% random every=30s
//   30s  churn every=30s repeat=6
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "wire/types.hpp"

namespace lifeline::detail {

/// The largest number of nodes that one rule affects, and that a schedule keeps alive at once.
inline constexpr std::uint32_t max_scheduled_node_count = 100'000;

class ScheduleError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class RuleKind : std::uint8_t { join, leave, crash, pause, churn };

enum class Selection : std::uint8_t { random, oldest, newest, contiguous, coordinator, voters };

struct NodeAmount {
  enum class Unit : std::uint8_t { nodes, percent, all };

  Unit unit = Unit::nodes;
  double value = 1;

  /// A percentage refers to `initial_node_count`. It rounds to the nearest count, but not to zero.
  [[nodiscard]] std::uint32_t get_node_count(std::uint32_t initial_node_count) const;
};

/// One line of a schedule.
struct ScheduleRule {
  Duration time{};  ///< Of the first occurrence, since the start of the initial nodes.
  RuleKind kind = RuleKind::join;
  NodeAmount amount;
  Selection selection = Selection::random;
  Duration notice = std::chrono::seconds(10);  ///< From a leave to the kill.
  Duration pause_duration{};
  Duration period{};
  std::optional<std::uint64_t> occurrence_count = 1;  ///< Empty for a rule that repeats without end.
};

struct Schedule {
  std::uint64_t random_seed = 1;
  std::vector<ScheduleRule> rules;

  /// True if a rule selects the coordinator or the voters, which only a running job can name.
  [[nodiscard]] bool selects_roles() const;
};

/// Throws ScheduleError with the line number and the cause.
Schedule parse_schedule(std::string_view text);

}  // namespace lifeline::detail
