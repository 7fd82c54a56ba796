#include "checkers/history_checker.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <numeric>

namespace lifeline::detail::simulator {
namespace {

using testing::HasSubstr;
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
          return (std::exchange(value, entry.get_resulting_value()) == entry.observed ||
                  entry.kind == Kind::write) &&
                 time <= entry.reply_ns;
        })) {
      return true;
    }
  } while (std::ranges::next_permutation(order).found);
  return false;
}

int draw_integer(int limit) {
  return *rc::gen::resize(100, rc::gen::inRange(0, limit));
}

RC_GTEST_PROP(HistoryChecker, AgreesWithExhaustiveSearchOnWritesAndMinima, ()) {
  constexpr int operation_count = 6;
  for (int repetition = 0; repetition < 50; ++repetition) {
    std::vector<HistoryEntry> history;
    std::vector<std::int64_t> values{0};
    for (int time = 0; time < operation_count; ++time) {
      history.push_back({.kind = std::array{Kind::read, Kind::write, Kind::update_min}.at(draw_integer(3)),
                         .operand = ((draw_integer(9) - 4) * 10) + time + 1,
                         .observed = draw_integer(4) == 0 ? values.at(draw_integer(time + 1)) : values.back(),
                         .invocation_ns = time - draw_integer(3),
                         .reply_ns = time + draw_integer(3)});
      values.push_back(history.back().get_resulting_value());
    }
    RC_ASSERT(find_linearizability_violation(history).has_value() != is_linearizable(history));
  }
}

TEST(HistoryChecker, DetectsEachViolationAfterAWrite) {
  const auto check_after_write = [](std::vector<HistoryEntry> history) {
    history.push_back({.kind = Kind::write, .operand = 9, .invocation_ns = 10, .reply_ns = 20});
    return find_linearizability_violation(history).value_or("none");
  };
  const auto make_entry = [](Kind kind, std::int64_t operand, std::int64_t observed, std::int64_t time_ns) {
    return HistoryEntry{0, kind, operand, observed, time_ns, time_ns + 5};
  };
  const HistoryEntry minimum = make_entry(Kind::update_min, 5, 9, 30);
  const HistoryEntry unanswered_write{.kind = Kind::write, .operand = 7, .invocation_ns = 40};
  EXPECT_EQ(check_after_write({minimum, make_entry(Kind::read, 0, 5, 40)}), "none");
  EXPECT_EQ(check_after_write({unanswered_write, make_entry(Kind::read, 0, 7, 50)}), "none");
  EXPECT_EQ(check_after_write({unanswered_write, make_entry(Kind::read, 0, 9, 50)}), "none");
  EXPECT_THAT(check_after_write({unanswered_write, make_entry(Kind::read, 0, 7, 30)}),
              HasSubstr("not stored"));
  EXPECT_THAT(check_after_write({make_entry(Kind::read, 0, 0, 30)}), HasSubstr("lost write"));
  EXPECT_THAT(check_after_write({minimum, make_entry(Kind::read, 0, 9, 40)}), HasSubstr("stale read"));
  EXPECT_THAT(check_after_write({minimum, make_entry(Kind::update_min, 6, 9, 30)}), HasSubstr("lost update"));
  EXPECT_THAT(check_after_write({make_entry(Kind::read, 0, 8, 30)}), HasSubstr("no update leads"));
}

RC_GTEST_PROP(HistoryChecker, AgreesWithExhaustiveSearch, ()) {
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
