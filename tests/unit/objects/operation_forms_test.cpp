// However a user declares `apply`, an operation that can change its object is an update.
#include <gmock/gmock.h>

#include <unordered_set>

#include "sequential_objects.hpp"

namespace lifeline {
namespace {

struct Tally {
  static constexpr std::string_view name = "tally";
  int count = 0;
};

struct GenericIncrement {
  static constexpr std::string_view name = "generic";
  int step = 1;
  int apply(auto& tally) const { return tally.count += step; }
};

struct ForwardingIncrement {
  static constexpr std::string_view name = "forwarding";
  static void apply(auto&& tally) noexcept { ++tally.count; }
};

struct DeducedIncrement {
  static constexpr std::string_view name = "deduced";
  int step = 1;
  auto apply(auto& tally) { return tally.count += step; }
};

struct InheritedIncrement : GenericIncrement {
  static constexpr std::string_view name = "inherited";
};

struct OverloadedIncrement {
  static constexpr std::string_view name = "overloaded";
  static int apply(Tally& tally) { return ++tally.count; }
  static int apply(const Tally& tally) { return tally.count; }
};

struct GenericRead {
  static constexpr std::string_view name = "generic_read";
  static int apply(const auto& tally) { return tally.count; }
};

struct CopyingRead {
  static constexpr std::string_view name = "copying_read";
  static int apply(Tally tally) { return tally.count++; }
};

struct FailingAllocation {
  static constexpr std::string_view name = "failing_allocation";
  static void apply(Tally& tally) {
    ++tally.count;
    throw std::bad_alloc();
  }
};

using OperationForms = GlobalRefs;

TEST_F(OperationForms, EveryFormThatTakesAMutableObjectUpdatesIt) {
  const GlobalRef<Tally> tally("tally");
  EXPECT_EQ(tally.apply(set_up, GenericIncrement{}), 1);
  tally.apply(set_up, ForwardingIncrement{});
  EXPECT_EQ(tally.apply(set_up, DeducedIncrement{}), 3);
  EXPECT_EQ(tally.apply(set_up, InheritedIncrement{}), 4);
  EXPECT_EQ(tally.apply(set_up, OverloadedIncrement{}), 5);
  EXPECT_EQ(tally.apply(task, CopyingRead{}), 5);
  EXPECT_EQ(tally.apply(task, GenericRead{}), 5);
}

TEST_F(OperationForms, FailedAllocationIsAnErrorInSequentialToo) {
  const GlobalRef<Tally> tally("tally");
  EXPECT_THAT([&] { tally.apply(set_up, FailingAllocation{}); },
              testing::ThrowsMessage<ObjectError>(testing::HasSubstr("operation_failed")));
  EXPECT_EQ(tally.read(set_up).count, 0);
}

TEST_F(OperationForms, AccumulatorOfASetTakesASet) {
  const GlobalRef<Accumulator<std::unordered_set<int>>> items("items");
  items.add(set_up, std::unordered_set{42});
  items.add(task, std::unordered_set{7});
  end_round();
  EXPECT_THAT(items.read(set_up), testing::UnorderedElementsAre(7, 42));
}

}  // namespace
}  // namespace lifeline
