#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <string>

#include "schedule/schedule_expander.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<ScheduledAction> expand_text(std::string_view text, std::uint32_t node_count,
                                         Duration end_time = 1h) {
  return expand_schedule(parse_schedule(text), node_count, end_time);
}

std::vector<std::uint32_t> get_numbers(const std::vector<ScheduledAction>& actions, ActionKind kind) {
  std::vector<std::uint32_t> numbers;
  for (const ScheduledAction& action : actions) {
    if (action.kind == kind) {
      numbers.push_back(action.instance.number);
    }
  }
  return numbers;
}

TEST(Schedule, ExpandsEachActionInOrderOfTime) {
  EXPECT_THAT(
      expand_text("3s crash newest\n1s leave oldest notice=500ms\n2s join 1\n4s pause for=1m", 2),
      ElementsAre(
          ScheduledAction{0s, ActionKind::start, {0, 0}}, ScheduledAction{0s, ActionKind::start, {1, 1}},
          ScheduledAction{1s, ActionKind::leave, {0, 0}}, ScheduledAction{1500ms, ActionKind::kill, {0, 0}},
          ScheduledAction{2s, ActionKind::start, {2, 0}}, ScheduledAction{3s, ActionKind::crash, {2, 0}},
          ScheduledAction{4s, ActionKind::pause, {1, 1}}, ScheduledAction{64s, ActionKind::resume, {1, 1}}));
}

TEST(Schedule, IgnoresCaseCommentsAndLineEndings) {
  EXPECT_EQ(expand_text("\xEF\xBB\xBF# title\r\n\r\nSEED 4\r\n\t1.5S\tLeave  Random 25%  # note\r\n", 8),
            expand_text("seed 4\n1500ms leave 2", 8));
}

TEST(Schedule, CommentEndsAtEachKindOfLineEnd) {
  for (const std::string end : {"\n", "\r\n", "\r"}) {
    std::string text;
    for (const char* line : {"seed 4  # note", "1s join 1", "", "2s leave 2"}) {
      text.append(line).append(end);
    }
    EXPECT_EQ(expand_text(text, 8), expand_text("seed 4\n1s join 1\n2s leave 2", 8));
    EXPECT_THAT([&] { parse_schedule(text + "x"); }, ThrowsMessage<ScheduleError>(HasSubstr("line 5:")));
  }
}

TEST(Schedule, ChurnCycleChangesTheNodeCountByTheStatedPercentages) {
  ScheduleExpander expander(parse_schedule("30s churn every=30s notice=0s repeat=12"), 400);
  std::vector<std::size_t> node_counts;
  while (expander.get_next_time() != never) {
    expander.expand_next();
    node_counts.push_back(expander.get_live_instances().size());
  }
  EXPECT_THAT(node_counts, ElementsAre(400, 600, 500, 550, 350, 450, 400, 600, 500, 550, 350, 450, 400));
  EXPECT_FALSE(expander.has_pending_start());
}

TEST(Schedule, ChurnReclaimsTheOldestNodesFirst) {
  EXPECT_THAT(get_numbers(expand_text("1s churn every=1s", 8, 2s), ActionKind::leave), ElementsAre(0, 1));
}

TEST(Schedule, ContiguousSelectionTakesAdjacentSlots) {
  for (int seed = 0; seed < 20; ++seed) {
    const auto actions = expand_text(
        "seed " + std::to_string(seed) + "\n1s crash 5 random\n2s join 5\n3s leave 4 contiguous", 12);
    std::vector<std::uint32_t> slots;
    for (const ScheduledAction& action : actions) {
      if (action.kind == ActionKind::leave) {
        slots.push_back(action.instance.slot);
      }
    }
    ASSERT_THAT(slots, ElementsAre(slots[0], slots[0] + 1, slots[0] + 2, slots[0] + 3));
  }
}

TEST(Schedule, SeedDeterminesTheRandomSelection) {
  EXPECT_EQ(expand_text("seed 1\n1s crash 5", 100), expand_text("seed 1\n1s crash 5", 100));
  EXPECT_NE(expand_text("seed 1\n1s crash 5", 100), expand_text("seed 2\n1s crash 5", 100));
}

TEST(Schedule, SmallPercentageSelectsOneNodeAndLargeCountSelectsAll) {
  EXPECT_THAT(get_numbers(expand_text("1s crash 1% oldest every=1s repeat=2", 4), ActionKind::crash),
              ElementsAre(0, 1));
  EXPECT_THAT(get_numbers(expand_text("1s crash 9 newest", 3), ActionKind::crash), ElementsAre(2, 1, 0));
}

TEST(Schedule, SlotIsNotReusedAtTheTimeOfItsRelease) {
  EXPECT_EQ(expand_text("1s crash oldest\n1s join 1", 2).back().instance.slot, 2);
}

TEST(Schedule, PausedNodeIsNotPausedAgain) {
  EXPECT_THAT(get_numbers(expand_text("1s pause oldest for=2500ms every=1s repeat=4", 4), ActionKind::pause),
              ElementsAre(0, 1, 2, 0));
}

TEST(Schedule, RolesComeFromTheResolver) {
  const Schedule schedule = parse_schedule("1s crash voters");
  EXPECT_TRUE(schedule.selects_roles());
  EXPECT_THROW(expand_schedule(schedule, 5, 1s), ScheduleError);
  ScheduleExpander expander(schedule, 5);
  expander.expand_next();
  const auto actions = expander.expand_next([](Selection) { return std::vector<std::uint32_t>{4, 1, 9}; });
  EXPECT_THAT(get_numbers(actions, ActionKind::crash), ElementsAre(1, 4));
}

TEST(Schedule, ErrorNamesTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{{"soon join 1", "'soon'"},
                                                               {"-1s join 1", "'-1s'"},
                                                               {"nan join 1", "'nan'"},
                                                               {"1e30 join 1", "'1e30'"},
                                                               {"1s", "unknown action"},
                                                               {"1s grow 1", "'grow'"},
                                                               {"1s join 0", "'0'"},
                                                               {"1s join 1.5", "'1.5'"},
                                                               {"1s join 100001", "'100001'"},
                                                               {"1s join all", "join takes"},
                                                               {"1s leave 1 2", "repeats"},
                                                               {"1s leave eldest", "'eldest'"},
                                                               {"1s pause 1", "for=TIME"},
                                                               {"1s crash notice=1s", "only leave"},
                                                               {"1s churn", "every=TIME"},
                                                               {"1s crash every=0s", "at least 1ms"},
                                                               {"1s crash repeat=2", "requires"},
                                                               {"1s crash speed=2", "'speed'"},
                                                               {"seed", "one integer"},
                                                               {"seed x", "'x'"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT(
        [&] { parse_schedule("\n" + test_case.first); },
        ThrowsMessage<ScheduleError>(testing::AllOf(HasSubstr("line 2"), HasSubstr(test_case.second))))
        << test_case.first;
  }
}

TEST(Schedule, EndlessGrowthIsRefused) {
  EXPECT_THROW(expand_text("1s join 50000 every=1s", 1), ScheduleError);
}

TEST(Schedule, LiveInstancesNeverShareASlot) {
  const auto lines = rc::gen::container<std::vector<std::string>>(rc::gen::element<std::string>(
      "1s join 3 every=2s", "2s leave 30% contiguous every=3s", "1s crash every=1s", "0s churn every=1s"));
  EXPECT_TRUE(rc::check([&] {
    std::string text;
    for (const std::string& line : *lines) {
      text += line + '\n';
    }
    std::set<std::uint32_t> slots;
    for (const ScheduledAction& action : expand_text(text, *rc::gen::inRange(1U, 20U), 12s)) {
      if (action.kind == ActionKind::start) {
        RC_ASSERT(slots.insert(action.instance.slot).second);
      } else if (action.kind != ActionKind::kill) {
        RC_ASSERT(slots.erase(action.instance.slot) == 1U);
      }
    }
  }));
}

}  // namespace
}  // namespace lifeline::detail
