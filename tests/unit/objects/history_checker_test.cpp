#include "checkers/history_checker.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <numeric>

namespace lifeline::detail::simulator {
namespace {

using Kind = HistoryEntry::Kind;

/// Tries every order.
bool is_linearizable(const std::vector<HistoryEntry>& history) {
  std::vector<std::size_t> order(history.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    std::int64_t value = 0;
    std::int64_t time = 0;
    if (std::ranges::all_of(order, [&](std::size_t index) {
          const HistoryEntry& entry = history[index];
          time = std::max(time, entry.invocation_ns);
          return std::exchange(value, entry.get_resulting_value()) == entry.observed &&
                 time <= entry.reply_ns;
        })) {
      return true;
    }
  } while (std::ranges::next_permutation(order).found);
  return false;
}

RC_GTEST_PROP(HistoryChecker, AgreesWithExhaustiveSearch, ()) {
  const auto draw_integer = [](int limit) { return *rc::gen::resize(100, rc::gen::inRange(0, limit)); };
  for (int repetition = 0; repetition < 20; ++repetition) {
    std::vector<HistoryEntry> history;
    std::int64_t value = 0;
    for (int time = 0; time < 5; ++time) {
      history.push_back({.kind = static_cast<Kind>(draw_integer(4)),
                         .operand = 1 + draw_integer(3),
                         .observed = draw_integer(5) == 0 ? draw_integer(4) : value,
                         .invocation_ns = time - draw_integer(3) + 2,
                         .reply_ns = time + draw_integer(3) + 2});
      value = history.back().get_resulting_value();
    }
    RC_ASSERT(find_linearizability_violation(history).has_value() != is_linearizable(history));
  }
}

TEST(HistoryChecker, UnansweredUpdateExplainsOnlyALaterValue) {
  const HistoryEntry read{.observed = 7, .invocation_ns = 10, .reply_ns = 20};
  const auto check_with_update = [&](std::int64_t operand, std::int64_t invocation_ns) {
    return find_linearizability_violation(
        {read, {.kind = Kind::update_max, .operand = operand, .invocation_ns = invocation_ns}});
  };
  EXPECT_FALSE(check_with_update(7, 15));
  EXPECT_TRUE(check_with_update(7, 25));
  EXPECT_TRUE(check_with_update(6, 15));
}

}  // namespace
}  // namespace lifeline::detail::simulator
