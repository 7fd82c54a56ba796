#include "checkers/history_checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <tuple>

#include "checkers/register_history.hpp"

namespace lifeline::detail::simulator {
namespace {

using Kind = HistoryEntry::Kind;
using Entries = std::span<const HistoryEntry>;

/// Returns how much of the increase from `value` to `entry.observed` only unanswered addends can explain, and
/// the sum of those that had started by then.
std::pair<std::int64_t, std::int64_t> explain_increase(std::int64_t value, const HistoryEntry& entry,
                                                       Entries unanswered) {
  std::int64_t addend_sum = 0;
  for (const HistoryEntry& other : unanswered) {
    if (other.invocation_ns > entry.reply_ns || other.kind == Kind::read) {
      continue;
    }
    if (other.kind == Kind::fetch_add) {
      addend_sum += other.operand;
    } else if (other.operand <= entry.observed) {
      value = std::max(value, other.operand);
    }
  }
  return {entry.observed - value, addend_sum};
}

/// `answered` is sorted by observed value, then updates last, then by reply time.
std::optional<std::string> check_object(Entries answered, Entries unanswered) {
  std::int64_t value = 0;
  std::int64_t used_addend_sum = 0;
  std::int64_t value_start_ns = INT64_MIN;  // The earliest time at which the object can have got `value`.
  std::int64_t last_invocation_ns = INT64_MIN;
  for (const HistoryEntry& entry : answered) {
    if (entry.observed < value) {
      return entry.describe_violation(
          fmt::format("but another update changed that to {}: lost update", value));
    }
    if (entry.observed > value) {
      const auto [increase, addend_sum] = explain_increase(value, entry, unanswered);
      used_addend_sum += increase;
      if (increase > 0 && used_addend_sum > addend_sum) {
        return entry.describe_violation(
            fmt::format("but no update leads there from {}: repeated update", value));
      }
      value = entry.observed;
      value_start_ns = last_invocation_ns;
    }
    last_invocation_ns = std::max(last_invocation_ns, entry.invocation_ns);
    if (entry.get_resulting_value() != value) {
      value = entry.get_resulting_value();
      value_start_ns = last_invocation_ns;
    }
    if (entry.reply_ns < value_start_ns) {
      return entry.describe_violation(
          fmt::format("but one that started at {} ns found an older value: stale read", value_start_ns));
    }
  }
  return std::nullopt;
}

}  // namespace

std::string HistoryEntry::describe_violation(const std::string& cause) const {
  return fmt::format("object {}: the operation from {} ns to {} ns found {}, {}", object, invocation_ns,
                     reply_ns, observed, cause);
}

std::int64_t HistoryEntry::get_resulting_value() const {
  switch (kind) {
    case Kind::fetch_add:
      return observed + operand;
    case Kind::update_max:
      return std::max(observed, operand);
    case Kind::compare_exchange:
      return observed == operand - 1 ? operand : observed;
    case Kind::write:
      return operand;
    case Kind::update_min:
      return std::min(observed, operand);
    case Kind::read:
      break;
  }
  return observed;
}

std::optional<std::string> find_linearizability_violation(std::vector<HistoryEntry> history) {
  std::ranges::sort(history, {}, [](const HistoryEntry& entry) {
    return std::tuple(entry.object, !entry.has_reply(), entry.observed, entry.get_resulting_value(),
                      entry.reply_ns);
  });
  for (auto first = history.begin(); first != history.end();) {
    const auto last =
        std::ranges::upper_bound(first, history.end(), first->object, {}, &HistoryEntry::object);
    const auto middle = std::ranges::partition_point(first, last, &HistoryEntry::has_reply);
    const bool is_register =
        std::any_of(first, last, [](const HistoryEntry& entry) { return entry.kind >= Kind::write; });
    if (std::optional<std::string> violation = is_register ? find_register_violation({first, last})
                                                           : check_object({first, middle}, {middle, last})) {
      return violation;
    }
    first = last;
  }
  return std::nullopt;
}

}  // namespace lifeline::detail::simulator
