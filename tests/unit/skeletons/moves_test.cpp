// What is particular to spaces with `apply_move`. skeletons_test.cpp has what they share with the others.
#include <gmock/gmock.h>

#include "search_driver.hpp"

namespace lifeline::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct CallCounts {
  std::uint64_t root_count = 0;
  std::uint64_t apply_count = 0;
};

/// A path of `length` moves `true`. Each of its states but the last also has a leaf, after the move `false`.
struct Caterpillar {
  struct State {
    std::uint64_t depth = 0;
    bool is_leaf = false;
    std::uint64_t scratch = 0;

    bool operator==(const State& other) const { return depth == other.depth && is_leaf == other.is_leaf; }
  };
  using Move = bool;
  using Result = Sum<>;

  std::uint64_t length = 0;
  CallCounts* counts = nullptr;
  std::uint64_t faulty_depth = UINT64_MAX;  ///< The undo of a leaf at this depth changes nothing.

  [[nodiscard]] State make_root() const {
    ++counts->root_count;
    return {};
  }
  [[nodiscard]] int make_cursor(const State& state) const {
    return state.is_leaf || state.depth == length ? 0 : 2;
  }
  static bool make_next_move(const State& /*state*/, int& remaining_count, Move& move) {
    move = remaining_count == 2;
    return remaining_count-- > 0;
  }
  void apply_move(State& state, Move move) const {
    ++counts->apply_count;
    state = {state.depth + 1, !move, state.scratch + 1};
  }
  void undo_move(State& state, Move move) const {
    state.depth -= !move && state.depth == faulty_depth ? 0 : 1;
    state.is_leaf = false;
  }
  static void visit(const State& state, Result& result) { result.add(state.depth); }
};

class MovesTest : public ::testing::Test {
 protected:
  ~MovesTest() override { detail::verifies_spaces = false; }

  CallCounts counts;
  SearchOutcome<Enumeration<Caterpillar>> outcome;
};

TEST_F(MovesTest, DepthIsNotLimitedByTheCallStack) {
  constexpr std::uint64_t length = 500'000;
  outcome = run_in_order(Enumeration(Caterpillar{length, &counts}));
  EXPECT_EQ(outcome.task_count, (2 * length) + 1);
  EXPECT_EQ(outcome.result.value, length * (length + 1));
}

TEST_F(MovesTest, InterruptionsRepeatNoMove) {
  const Enumeration search(Caterpillar{1000, &counts});
  for (auto bag = search.make_root_bag(); bag.size() > 0;) {
    const std::uint64_t old_task_count = outcome.task_count;
    process_bag(search, bag, 7, outcome);
    EXPECT_LE(outcome.task_count - old_task_count, 7);
  }
  EXPECT_EQ(counts.apply_count, 2000);
}

TEST_F(MovesTest, WorkerKeepsItsStateAndReplaysOnlyWhatDiffers) {
  const Enumeration search(Caterpillar{1000, &counts});
  const std::atomic<std::uint32_t> signal = 0;
  detail::SearchBag<Enumeration<Caterpillar>> bag(search, std::make_shared<const detail::NoRound>(),
                                                  std::make_shared<detail::ResultIdentity<Sum<>>>(), nullptr);
  bag.load_chunk({});
  std::uint64_t task_count = bag.process_tasks({.signal = &signal, .task_limit = 900});
  std::vector<detail::EncodedBag> chunks;
  bag.split_shares(1, chunks);
  bag.release_all_tasks(chunks);
  ASSERT_EQ(chunks.size(), 2);
  bag.load_chunk(chunks[1].bytes);
  task_count += bag.process_tasks({.signal = &signal, .task_limit = UINT64_MAX});
  EXPECT_EQ(counts.apply_count, task_count - 1);
  bag.load_chunk(chunks[0].bytes);
  task_count += bag.process_tasks({.signal = &signal, .task_limit = UINT64_MAX});
  EXPECT_EQ(task_count, 2001);
  EXPECT_EQ(counts.root_count, 1);
}

TEST_F(MovesTest, BagPrintsAsThePathToItsNextState) {
  const Enumeration search(Caterpillar{2, &counts});
  auto bag = search.make_root_bag();
  EXPECT_EQ(detail::format_json(bag), "[]");
  process_bag(search, bag, 2, outcome);
  EXPECT_EQ(detail::format_json(bag), "[true,true]");
}

TEST_F(MovesTest, VerificationIgnoresWhatTheEqualityOperatorIgnores) {
  detail::verifies_spaces = true;
  EXPECT_EQ(run_in_order(Enumeration(Caterpillar{10, &counts})).task_count, 21);
}

TEST_F(MovesTest, VerificationNamesTheFaultyMove) {
  detail::verifies_spaces = true;
  EXPECT_THAT([&] { run_in_order(Enumeration(Caterpillar{10, &counts, 3})); },
              ThrowsMessage<std::logic_error>(HasSubstr("of the path [true,true,false]")));
}

TEST_F(MovesTest, VerificationFindsAFaultAfterItsExhaustivePart) {
  detail::verifies_spaces = true;
  EXPECT_THAT([&] { run_in_order(Enumeration(Caterpillar{5000, &counts, 4000})); },
              ThrowsMessage<std::logic_error>(HasSubstr("or of a move below it")));
}

}  // namespace
}  // namespace lifeline::testing
