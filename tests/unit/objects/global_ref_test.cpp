#include "lifeline/global_ref.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <complex>
#include <numeric>
#include <thread>

#include "lifeline/cache.hpp"
#include "sequential_objects.hpp"

namespace lifeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

static_assert(std::is_trivially_copyable_v<GlobalRef<Register<std::string>>>);
static_assert(sizeof(GlobalRef<Table<int, int>>) == 16 && detail::is_raw<GlobalRef<Constant<int>>>());

struct Stack {
  static constexpr std::string_view name = "stack";
  std::vector<int> items;
};

struct Push {
  static constexpr std::string_view name = "push";
  int item;
  std::size_t apply(Stack& stack) const {
    stack.items.push_back(item);
    return item >= 0 ? stack.items.size() : throw std::runtime_error("negative item");
  }
};

struct GetTop {
  static constexpr std::string_view name = "get_top";
  static int apply(const Stack& stack) { return stack.items.back(); }
};

TEST_F(GlobalRefs, RegisterExistsFromCreateToDestroy) {
  const GlobalRef<Register<std::string>> text("text", 7);
  EXPECT_EQ(text, GlobalRef<Register<std::string>>("text/7"));
  EXPECT_THAT([&] { text.write(set_up, "a"); }, ThrowsMessage<ObjectError>(HasSubstr("not_found")));
  text.create(task, "a");
  text.create(task, "b");
  EXPECT_EQ(text.compare_exchange(set_up, "b", "c"), "a");
  EXPECT_EQ(text.compare_exchange(set_up, "a", "d"), "a");
  EXPECT_EQ(text.read(task), "d");
  EXPECT_THAT([&] { text.write(set_up, std::string(17 << 20, 'x')); },
              ThrowsMessage<ObjectError>(HasSubstr("too_large")));
  text.destroy(set_up);
  EXPECT_THROW(static_cast<void>(text.read(task)), ObjectError);
}

TEST_F(GlobalRefs, RecordKeepsTheFirstBestSolutionAndRefusesNan) {
  const GlobalRef<MinimumRecord<double, std::string>> best("best");
  EXPECT_EQ(best.get_cached_bound(task), INFINITY);
  EXPECT_THROW(best.update(task, NAN, "nan"), std::domain_error);
  EXPECT_THROW(best.propose(task, NAN, "nan"), std::domain_error);
  best.propose(task, 2, "first");
  best.propose(task, 2, "second");
  best.update(task, 3, "worse");
  EXPECT_EQ(best.get_cached_record(task).witness, "first");
  best.update(set_up, 1, "better");
  EXPECT_EQ(best.get_cached_bound(task), 1);
  end_round();
  EXPECT_EQ(best.get_cached_bound(task), 1);
  best.destroy(set_up);
  end_round();
  EXPECT_EQ(best.get_cached_bound(task), INFINITY);
}

TEST_F(GlobalRefs, RecordStoresASolutionOfTheWorstValue) {
  const GlobalRef<MaximumRecord<unsigned, int>> best("best");
  best.propose(task, 0, 5);
  EXPECT_EQ(best.read(task).witness, 5);
}

TEST_F(GlobalRefs, DeferredUpdatesAreCompleteWhenTheRoundEnds) {
  const GlobalRef<Accumulator<TopK<int, 3>>> top("top");
  for (int index = 0; index < 3000; ++index) {
    GlobalRef<Accumulator<int>>("sum", index % 1000).add(task, index);
    top.add(task, index / 2);
  }
  EXPECT_TRUE(service->may_have_deferred_updates());
  end_round();
  EXPECT_FALSE(service->may_have_deferred_updates());
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(GlobalRef<Accumulator<int>>("sum", index).read(set_up), 3000 + (3 * index));
  }
  EXPECT_THAT(top.read(set_up).items, ElementsAre(1499, 1499, 1498));
}

TEST_F(GlobalRefs, WrongTypeAndNullReferenceAreErrors) {
  GlobalRef<Register<std::complex<double>>>("x").create(set_up, 1);
  EXPECT_THAT([&] { GlobalRef<Register<long>>("x").write(set_up, 1); },
              ThrowsMessage<ObjectError>(HasSubstr("type_mismatch")));
  EXPECT_THAT([&] { GlobalRef<Accumulator<int>>().add(task, 1); },
              ThrowsMessage<ObjectError>(HasSubstr("null_reference")));
  GlobalRef<Accumulator<int>>("x").add(task, 1);
  EXPECT_THAT([&] { end_round(); }, ThrowsMessage<std::runtime_error>(HasSubstr("type_mismatch")));
}

TEST_F(GlobalRefs, TableEntriesStayUntilTheTableIsDestroyed) {
  const GlobalRef<Table<std::string, int>> table("table");
  const GlobalRef<Table<std::string, int>> other("other");
  const std::vector<std::string> keys{"a", "b"};
  EXPECT_EQ(table.get_or_insert(task, "a", 1), 1);
  EXPECT_EQ(table.get_or_insert(task, "a", 2), 1);
  EXPECT_TRUE(other.claim(task, "a", 3));
  EXPECT_THAT(table.find_all(task, keys), ElementsAre(1, std::nullopt));
  EXPECT_THAT(table.claim_all(task, keys, 2), ElementsAre(false, true));
  table.destroy(set_up);
  end_round();
  EXPECT_FALSE(table.find(task, "a"));
  EXPECT_EQ(other.find(task, "a"), 3);
}

TEST_F(GlobalRefs, EqualKeysAreOneKey) {
  using Key = std::pair<std::unordered_set<int>, double>;
  const Key first{{1, 2, 3}, 0.0};
  const Key second{{3, 2, 1}, -0.0};
  const GlobalRef<Table<Key, Key>> table("table");
  EXPECT_TRUE(table.claim(task, first, first));
  EXPECT_TRUE(table.claim(task, second, second));
  EXPECT_FALSE(table.claim(task, second, Key()));
  EXPECT_THROW(static_cast<void>(table.find(task, {{}, NAN})), std::domain_error);
  EXPECT_EQ(GlobalRef<Register<int>>("family", first), GlobalRef<Register<int>>("family", second));

  const auto value = GlobalRef<Register<Key>>("value").create(set_up, first);
  value.compare_exchange(set_up, {{}, NAN}, Key());
  EXPECT_EQ(value.compare_exchange(set_up, second, {{7}, 1}), first);
  EXPECT_EQ(value.read(set_up), Key({7}, 1));
}

TEST_F(GlobalRefs, CharacterArrayNamesAnObjectWithinItsBounds) {
  // NOLINTBEGIN(*-avoid-c-arrays)
  const struct {
    char moves[2] = {'U', 'D'};
    char codes[3] = {1, 0, 2};
  } keys;
  // NOLINTEND(*-avoid-c-arrays)
  EXPECT_EQ(GlobalRef<Register<int>>("x", keys.moves), GlobalRef<Register<int>>("x", "UD"));
  EXPECT_EQ(GlobalRef<Register<int>>("x", keys.codes), GlobalRef<Register<int>>("x", std::string{1, 0, 2}));
}

TEST_F(GlobalRefs, ObjectThatOrdersItsValuesIsNotCreatedWithANan) {
  const double nan = std::numeric_limits<double>::quiet_NaN();
  const GlobalRef<MinimumRecord<double, int>> record("record");
  EXPECT_THROW(record.create(set_up, {.value = nan}), std::domain_error);
  record.create(set_up, {.value = 9});
  record.update(set_up, 1, 0);
  EXPECT_EQ(record.read(set_up).value, 1);
  EXPECT_THROW(GlobalRef<Accumulator<Minimum<double>>>("minimum").create(set_up, {nan}), std::domain_error);
  EXPECT_NO_THROW(GlobalRef<Accumulator<Sum<double>>>("sum").create(set_up, {nan}));
  EXPECT_THROW(GlobalRef<Accumulator<float>>("narrow").add(task, 1e39), std::overflow_error);
}

/// While this class is incomplete, its nested types are not default-constructible.
struct ReferencesToNestedTypes {
  struct Key {
    int depth = 0;
  };
  struct Total {
    Sum<> count{};
  };

  Cache<Key, int> cache{"cache"};
  GlobalRef<Table<Key, int>> table{"table"};
  GlobalRef<Register<Key>> value{"value"};
  GlobalRef<Accumulator<Total>> total{"total"};
};

TEST_F(GlobalRefs, ReferenceToANestedTypeCanBeAFieldOfItsClass) {
  const ReferencesToNestedTypes references;
  references.cache.insert(task, {1}, 2);
  EXPECT_EQ(references.cache.find(task, {1}), 2);
  EXPECT_EQ(references.table.get_or_insert(task, {1}, 3), 3);
  EXPECT_EQ(references.value.create(set_up, {4}).read(set_up).depth, 4);
  references.total.add(set_up, Sum<>{5});
  EXPECT_EQ(references.total.read(set_up).count.value, 5U);
}

TEST_F(GlobalRefs, InitialValueOfARecordIsExactOrRefused) {
  using Best = MinimumRecord<int, std::string>;
  const std::int64_t large = (std::int64_t{1} << 32U) + 1;
  EXPECT_THROW(GlobalRef<Best>("large").create(set_up, {large, "witness"}), std::range_error);
  EXPECT_EQ(GlobalRef<Best>("braces").create(set_up, {std::int64_t{2}, "a"}).read(set_up).value, 2);
  EXPECT_EQ(GlobalRef<Best>("record").create(set_up, Best{3, "b"}).read(set_up).witness, "b");
  EXPECT_EQ(GlobalRef<Best>("empty").create(set_up, {}).read(set_up).value, std::nullopt);
}

struct WeightTotals {
  std::int64_t count = 0;
  std::int32_t weight = 0;
  float mass = 0;

  void combine(const WeightTotals& other) {
    count += other.count;
    weight += other.weight;
    mass += other.mass;
  }
};

TEST_F(GlobalRefs, FieldsOfAnAddendAreExactOrRefused) {
  const GlobalRef<Accumulator<WeightTotals>> totals("totals");
  EXPECT_THROW(totals.add(task, 1, 5'000'000'000), std::range_error);
  totals.add(set_up, 1, std::int64_t{5}, 0.5);
  totals.add(set_up, WeightTotals{1, 2, 1});
  const WeightTotals result = totals.read(set_up);
  EXPECT_EQ(std::tuple(result.count, result.weight, result.mass), std::tuple(2, 7, 1.5F));
}

TEST_F(GlobalRefs, SequentialReadIncludesTheAddOfAnEarlierTask) {
  const GlobalRef<Accumulator<int>> total("total");
  total.add(task, 3);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_EQ(total.read(task), 3);
}

TEST_F(GlobalRefs, NumbersAreExactOrRefused) {
  constexpr std::int64_t large = std::int64_t{1} << 32U;
  const auto counter = GlobalRef<Register<std::uint8_t>>("counter").create(set_up, 0);
  counter.fetch_add(set_up, -1);
  EXPECT_EQ(counter.fetch_add(set_up, 2), 255);
  EXPECT_THROW(counter.write(set_up, 256), std::range_error);
  EXPECT_THROW(counter.update_max(task, 256), std::range_error);
  EXPECT_THROW(GlobalRef<MinimumRecord<int>>("best").propose(task, large), std::range_error);
  EXPECT_THROW(static_cast<void>(GlobalRef<Table<int, int>>("table").find_all(task, std::vector{large})),
               std::range_error);

  const auto energy = GlobalRef<Register<double>>("energy").create(set_up, NAN);
  EXPECT_THAT([&] { energy.update_min(set_up, 1); }, ThrowsMessage<ObjectError>(HasSubstr("NaN")));
  EXPECT_THROW(energy.update_min(task, NAN), std::domain_error);

  const GlobalRef<Accumulator<int>> total("total");
  EXPECT_THROW(total.add(task, large), std::range_error);
  total.add(set_up, INT_MAX);
  total.add(task, 1);
  EXPECT_THAT([&] { end_round(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("2147483647 and 1 overflows")));
}

TEST_F(GlobalRefs, ConstantArraysOfAnySizeAreWholeAcrossChunks) {
  constexpr std::size_t chunk_size = std::size_t{256} << 10U;
  for (const std::size_t size : {0UL, 1UL, chunk_size - 4, chunk_size - 3, chunk_size - 2, 2 * chunk_size}) {
    std::string text(size, 'a');
    std::iota(text.begin(), text.end(), 'b');
    EXPECT_TRUE(GlobalRef<Constant<std::string>>(set_up, text).get_value(task) == text) << size;
    std::vector<std::array<std::uint32_t, 3>> triples;
    for (std::uint32_t index = 0; index < size / 5; ++index) {
      triples.push_back({index, ~index, index * index});
    }
    EXPECT_TRUE(GlobalRef<Constant<decltype(triples)>>(set_up, triples).get_value(task) == triples) << size;
  }
}

TEST_F(GlobalRefs, ConstantMayExceedTheSizeOfAnObject) {
  std::vector<int> values(5'000'000, 1);
  values.back() = 2;
  const GlobalRef<Constant<std::vector<int>>> constant(set_up, values);
  EXPECT_TRUE(constant.get_value(task) == values);
  constant.destroy(set_up);
  EXPECT_THROW(static_cast<void>(constant.read(set_up)), ObjectError);
}

TEST_F(GlobalRefs, UserOperationThatThrowsChangesNothing) {
  const GlobalRef<Stack> stack("stack");
  EXPECT_EQ(stack.apply(set_up, Push{4}), 1U);
  EXPECT_THAT([&] { stack.apply(set_up, Push{-1}); }, ThrowsMessage<ObjectError>(HasSubstr("negative item")));
  EXPECT_EQ(stack.apply(task, GetTop{}), 4);
}

}  // namespace
}  // namespace lifeline
