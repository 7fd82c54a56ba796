// The codec reproduces classes that it copies as bytes, and the buckets of unordered containers. The expected
// values come from assignments to fields, and from the original container.
#include <gtest/gtest.h>

#include <random>

#include "lifeline/serialization.hpp"

namespace lifeline::detail {
namespace {

#ifndef __clang__  // Clang accepts no class with padding.

template <typename First, typename Second>
struct PaddedPair {
  First first;
  Second second;
};

/// Has padding before, inside and after an array, and inside a second one.
template <typename Head, typename Element, std::size_t Count, typename Tail>
struct ArrayClass {
  using PointerFreeType = ArrayClass;

  constexpr ArrayClass() {}  // NOLINT(*-use-equals-default): it must not be an aggregate.

  Head head{};
  std::array<Element, Count> elements{};
  Tail tail{};
  std::array<std::array<Element, 3>, 4> rows{};
  Tail last{};

  void visit_fields(const auto& visit) {
    const auto visit_elements = [&](auto& array) {
      for (Element& element : array) {
        visit(element.first);
        visit(element.second);
      }
    };
    visit(head);
    visit_elements(elements);
    visit(tail);
    std::ranges::for_each(rows, visit_elements);
    visit(last);
  }
};

template <typename T>
class ClassLayout : public testing::Test {};

using ArrayClasses = testing::Types<ArrayClass<char, PaddedPair<double, int>, 8, int>,
                                    ArrayClass<std::int64_t, PaddedPair<char, std::int64_t>, 5, std::int16_t>,
                                    ArrayClass<std::int16_t, PaddedPair<std::int16_t, char>, 33, char>,
                                    ArrayClass<int, PaddedPair<char, int>, 3000, std::int64_t>>;
TYPED_TEST_SUITE(ClassLayout, ArrayClasses);

TYPED_TEST(ClassLayout, EncodingHasEveryFieldAndZeroPadding) {
  const auto value = std::make_unique<TypeParam>();
  char* const object = reinterpret_cast<char*>(value.get());
  std::memset(object, 0xEE, sizeof(TypeParam));
  Bytes expected(sizeof(TypeParam), '\0');
  int fill_byte = 0;
  value->visit_fields([&](auto& field) {
    fill_byte = (fill_byte % 100) + 1;
    std::memset(&field, fill_byte, sizeof(field));
    std::memset(expected.data() + (reinterpret_cast<char*>(&field) - object), fill_byte, sizeof(field));
  });
  EXPECT_TRUE(encode(*value) == expected);
  EXPECT_TRUE(encode(decode<TypeParam>(expected)) == expected);
}

struct Unit {
  constexpr Unit() {}  // NOLINT(*-use-equals-default): it must not be an aggregate.
};

struct WithUnit {
  int count = 0;
  [[no_unique_address]] Unit unit;
};

TEST(ClassLayout, EmptyClassLeavesItsNeighborAlone) {
  EXPECT_EQ(std::get<0>(decode<std::tuple<int, Unit>>(encode(std::tuple(1025, Unit())))), 1025);
  EXPECT_EQ(decode<WithUnit>(encode(WithUnit{.count = 1025, .unit = {}})).count, 1025);
  EXPECT_EQ(encode(WithUnit{.count = 1025, .unit = {}}), Bytes("\1\4\0\0\0", 5));
}

struct Base {
  using PointerFreeType = Base;

  constexpr Base() {}  // NOLINT(*-use-equals-default): it must not be an aggregate.
  std::int64_t wide = 0;
  char narrow = 0;
};

struct InTailPadding : Base {
  int own_field = 0;
};

TEST(ClassLayout, BaseClassLeavesAFieldInItsTailPaddingAlone) {
  Base base;
  base.narrow = 3;
  const Bytes bytes = encode(base);
  InTailPadding derived;
  derived.own_field = 7;
  Decoder(bytes).read_into<Base>(derived);
  EXPECT_EQ(derived.narrow, 3);
  EXPECT_EQ(derived.own_field, 7);
}

#endif

/// The operation depends only on `seed`.
template <typename Set>
void apply_random_operation(Set& set, std::uint32_t seed) {
  std::mt19937 random(seed);
  constexpr std::array factors{0.05F, 0.25F, 0.5F, 1.0F, 1.0F, 2.0F, 12.0F, 100.0F};
  switch (random() % 16) {
    case 0:
      return set.clear();
    case 1:
      return set.reserve(random() % 100);
    case 2:
      return set.rehash(random() % 20);
    case 3:
    case 4:
      return set.max_load_factor(factors.at(random() % factors.size()));
    case 5:
      set.erase(set.begin(), set.empty() ? set.end() : std::next(set.begin()));
      return;
    default:
      for (std::size_t count = 1 + (random() % 3); count > 0; --count) {
        set.insert(static_cast<int>(random() % 200));
      }
  }
}

template <typename Set>
void expect_equal_futures() {
  std::mt19937 random(1);  // NOLINT(cert-msc*): the test is reproducible.
  const auto make_seed = [&] { return static_cast<std::uint32_t>(random()); };
  for (int trial = 0; trial < 3000; ++trial) {
    Set original;
    for (int step = 0; step < trial % 20; ++step) {
      apply_random_operation(original, make_seed());
    }
    Set copy(50);  // Decoding must replace these buckets.
    const Bytes bytes = encode(original);
    Decoder(bytes).read_into(copy);
    for (int step = 0; step < 10; ++step) {
      ASSERT_EQ(copy.bucket_count(), original.bucket_count()) << "trial " << trial << ", step " << step;
      ASSERT_EQ(copy.max_load_factor(), original.max_load_factor());
      ASSERT_TRUE(std::ranges::equal(copy, original)) << "trial " << trial << ", step " << step;
      const std::uint32_t seed = make_seed();
      apply_random_operation(original, seed);
      apply_random_operation(copy, seed);
    }
  }
}

TEST(BucketLayout, DecodedSetKeepsTheOrderOfTheOriginalThroughLaterOperations) {
  expect_equal_futures<std::unordered_set<int>>();
  expect_equal_futures<std::unordered_multiset<int>>();
}

TEST(BucketLayout, NewContainerHasNoLayout) {
  EXPECT_EQ(encode(std::unordered_map<int, int>()), Bytes(1, '\0'));
}

TEST(BucketLayout, OverloadedContainerOfVersion2IsRead) {
  const Bytes bytes = Bytes(bucket_layout_marker) + encode(BucketLayout{2, 0.5F}, std::vector{2, 4, 1});
  const auto set = decode<std::unordered_set<int>>(bytes);
  EXPECT_EQ(std::vector(set.begin(), set.end()), (std::vector{1, 4, 2}));
  EXPECT_EQ(set.max_load_factor(), 0.5F);
}

TEST(BucketLayout, ContentsDoNotDependOnIt) {
  std::unordered_set<double> emptied{1, 2, 3};
  emptied.clear();
  EXPECT_EQ(encode_contents(emptied), encode_contents(std::unordered_set<double>()));
  EXPECT_NE(encode_contents(std::unordered_set{0.0}), encode_contents(std::unordered_set{-0.0}));
}

TEST(DecodedTypes, LargestOneIsRegistered) {
  using Nested = std::map<int, std::vector<std::array<char, 3'000'000>>>;
  EXPECT_TRUE(decode<Nested>(encode(Nested())).empty());
  EXPECT_GE(max_decoded_type_size, 3'000'000U);
}

}  // namespace
}  // namespace lifeline::detail
