#include "frame_stack.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "searches.hpp"

namespace uts {
namespace {

using Children = std::multiset<std::tuple<State, std::uint32_t, std::uint32_t>>;

FrameStack make_stack(const std::vector<std::uint32_t>& child_counts) {
  FrameStack stack;
  for (std::uint32_t index = 0; index < child_counts.size(); ++index) {
    stack.push_frame(
        {hash_root(static_cast<std::int32_t>(index)), index + 1, index, index + child_counts[index]});
  }
  return stack;
}

FrameStack generate_stack() {
  return make_stack(
      *rc::gen::nonEmpty(rc::gen::container<std::vector<std::uint32_t>>(rc::gen::inRange(1U, 130U))));
}

Children list_children(const FrameStack& stack) {
  Children children;
  for (std::size_t index = 0; index < stack.get_size(); ++index) {
    const Frame frame = stack.get_frame(index);
    EXPECT_LT(frame.child_begin, frame.child_end);
    for (std::uint32_t child_index = frame.child_begin; child_index < frame.child_end; ++child_index) {
      children.emplace(frame.state, frame.child_depth, child_index);
    }
  }
  return children;
}

RC_GTEST_PROP(FrameStackTest, SplitAndAppendPreserveChildren, ()) {
  FrameStack stack = generate_stack();
  const Children expected = list_children(stack);
  const FrameStack other = stack.split_off();
  RC_ASSERT(stack.get_size() > 0U);
  RC_ASSERT((other.get_size() > 0) == (expected.size() > 1));
  stack.append(other);
  RC_ASSERT(list_children(stack) == expected);
}

RC_GTEST_PROP(FrameStackTest, DivideIntervalsPreservesChildren, ()) {
  FrameStack stack = generate_stack();
  const Children expected = list_children(stack);
  const std::size_t expected_size = std::max(stack.get_size(), std::min<std::size_t>(expected.size(), 48));
  stack.divide_intervals(48);
  RC_ASSERT(stack.get_size() == expected_size);
  RC_ASSERT(list_children(stack) == expected);
}

RC_GTEST_PROP(FrameStackTest, EncodingPreservesChildrenAndDetectsTruncation, ()) {
  const FrameStack stack = generate_stack();
  auto bytes = lifeline::detail::encode(stack);
  RC_ASSERT(list_children(lifeline::detail::decode<FrameStack>(bytes)) == list_children(stack));
  bytes.resize(*rc::gen::inRange<std::size_t>(0, bytes.size()));
  RC_ASSERT_THROWS_AS(lifeline::detail::decode<FrameStack>(bytes), lifeline::DecodeError);
}

TEST(FrameStackTest, SplitHalvesSingleChildIntervals) {
  FrameStack stack = make_stack(std::vector<std::uint32_t>(1000, 1));
  EXPECT_EQ(stack.split_off().get_size(), 500);
  EXPECT_EQ(stack.get_size(), 500);
}

TEST(FrameStackTest, SplitHalvesWideIntervalAtAnyIndex) {
  for (const std::size_t index : {0, 99}) {
    std::vector<std::uint32_t> child_counts(100, 1);
    child_counts[index] = 20000;
    EXPECT_NEAR(list_children(make_stack(child_counts).split_off()).size(), 10050, 1);
  }
}

TEST(FrameStackTest, SplitTopRemovesTopFrames) {
  FrameStack stack = make_stack({1, 2, 4, 8});
  EXPECT_EQ(list_children(stack.split_top(2)).size(), 12);
  EXPECT_EQ(list_children(stack).size(), 3);
}

TEST(FrameStackTest, RootBagCannotBeSplit) {
  FrameBag bag = BatchedSearch::make_root_bag();
  EXPECT_EQ(bag.split().size(), 0);
  EXPECT_EQ(bag.size(), 1);
}

}  // namespace
}  // namespace uts
