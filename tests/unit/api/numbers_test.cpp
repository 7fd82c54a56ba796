// Also compiled with -Ofast, so special values come from their bits, and results are compared as text.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "lifeline/detail/search_program.hpp"
#include "lifeline/objects/accumulator.hpp"

namespace lifeline::detail {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

template <typename T = double>
T make_nan() {
  return FloatBits<T>::make_value(~typename FloatBits<T>::Bits{0});
}

template <typename T = double>
T make_negative_zero() {
  return FloatBits<T>::make_value(FloatBits<T>::sign_bit);
}

auto throws_for_nan() {
  return ThrowsMessage<std::domain_error>(HasSubstr("NaN"));
}

template <typename T>
class Floats : public testing::Test {};

using FloatTypes = testing::Types<float, double, long double>;
TYPED_TEST_SUITE(Floats, FloatTypes);

TYPED_TEST(Floats, SpecialValuesPrintDistinctly) {
  using T = TypeParam;
  const std::vector<std::optional<T>> values{make_nan<T>(),
                                             get_extreme_value<T>(true),
                                             get_extreme_value<T>(false),
                                             make_negative_zero<T>(),
                                             T{3},
                                             {}};
  EXPECT_EQ(format_json(values), R"(["NaN","Infinity","-Infinity",-0.0,3.0,null])");
}

TYPED_TEST(Floats, AdjacentValueComparesUnequal) {
  using T = TypeParam;
  for (const T value : {T{0}, make_negative_zero<T>(), T{1}, std::numeric_limits<T>::min()}) {
    EXPECT_GT(get_adjacent_value(value, true).value(), value);
    EXPECT_LT(get_adjacent_value(value, false).value(), value);
  }
  EXPECT_FALSE(get_adjacent_value(get_extreme_value<T>(true), true));
  EXPECT_EQ(get_adjacent_value(get_extreme_value<T>(true), false), std::numeric_limits<T>::max());
}

TYPED_TEST(Floats, NanIsNeverOrdered) {
  using T = TypeParam;
  for (const bool is_empty : {true, false}) {
    Minimum<T> minimum;
    TopK<T, 1> top;
    Histogram<T> histogram;
    if (!is_empty) {
      minimum.add(T{3});
      top.add(T{3});
      histogram.add(T{3});
    }
    EXPECT_THAT([&] { minimum.add(make_nan<T>()); }, throws_for_nan());
    EXPECT_THAT([&] { top.add(make_nan<T>()); }, throws_for_nan());
    EXPECT_THAT([&] { histogram.add(make_nan<T>()); }, throws_for_nan());
  }
}

TYPED_TEST(Floats, SumThatBecomesInfiniteIsAnOverflow) {
  Sum<TypeParam> sum{std::numeric_limits<TypeParam>::max()};
  EXPECT_THROW(sum.combine(sum), std::overflow_error);
  sum.add(get_extreme_value<TypeParam>(true));
  EXPECT_EQ(format_json(sum), R"("Infinity")");
}

TEST(Numbers, AddendBeyondTheRangeOfAFloatIsAnOverflow) {
  const auto throws_for_addend = ThrowsMessage<std::overflow_error>(HasSubstr("1e+39"));
  Sum<float> sum;
  EXPECT_THAT([&] { sum.add(1e39); }, throws_for_addend);
  EXPECT_THAT([&] { combine(sum.value, -1e39); }, throws_for_addend);
  EXPECT_THAT([] { DenseHistogram<float>().add(0, 1e39); }, throws_for_addend);
  EXPECT_THROW(sum.add(~UInt128{0}), std::overflow_error);
  EXPECT_THROW(Sum<double>().add(std::numeric_limits<long double>::max()), std::overflow_error);
  sum.add(0.1);
  EXPECT_EQ(sum.value, 0.1F);
  sum.add(get_extreme_value<double>(true));
  EXPECT_EQ(format_json(sum), R"("Infinity")");
}

/// `make_value` wraps a number. The NaN follows another value, in both orders.
template <typename T>
void expect_nan_is_refused_after_a_value(const auto& make_value) {
  const T value = make_value(1.0);
  const T nan = make_value(FloatBits<double>::make_value(0x7FF8000000000000U));
  const auto expect_refusal = [&](auto result) {
    result.add(value);
    EXPECT_THAT([&] { result.add(nan); }, throws_for_nan());
  };
  expect_refusal(Minimum<T>());
  expect_refusal(Maximum<T>());
  expect_refusal(TopK<T, 1>());
  expect_refusal(TopK<T, 1, std::less<>>());
}

template <typename Number>
class Energy {
 public:
  constexpr Energy() = default;
  explicit Energy(double value, int label = 0) : value_(static_cast<Number>(value)), label_(label) {}
  auto operator<=>(const Energy&) const = default;

 private:
  Number value_ = 0;
  int label_ = 0;
};

template <typename T>
void expect_nan_in_class_is_refused() {
  if constexpr (Serializable<T>) {
    expect_nan_is_refused_after_a_value<T>([](double value) { return T(value); });
    EXPECT_NO_THROW(Minimum<T>().add(T(1, 0x7FC00000)));
  }
}

TEST(Numbers, NanInsideALaterValueIsRefused) {
  expect_nan_is_refused_after_a_value<std::pair<double, int>>(
      [](double value) { return std::pair(value, 1); });
  expect_nan_is_refused_after_a_value<std::vector<double>>([](double value) { return std::vector{value}; });
  expect_nan_is_refused_after_a_value<std::optional<double>>([](double value) { return value; });
  expect_nan_in_class_is_refused<Energy<double>>();
  expect_nan_in_class_is_refused<Energy<float>>();
}

TEST(Numbers, NanInsideAValueOrKeyIsRefused) {
  Maximum<std::pair<double, std::string>> maximum;
  EXPECT_THAT([&] { maximum.add({make_nan(), "witness"}); }, throws_for_nan());
  Histogram<std::vector<double>> histogram;
  EXPECT_THAT([&] { histogram.add({1, make_nan()}); }, throws_for_nan());
  using Counts = std::map<double, int>;
  Counts counts{{1, 1}, {2, 1}};
  EXPECT_THAT([&] { combine(counts, Counts{{make_nan(), 1}}); }, throws_for_nan());
  Counts unordered{{make_nan(), 1}};
  EXPECT_THAT([&] { FlatResult<Counts>().merge_moved_containers(tie_containers(unordered)); },
              throws_for_nan());
  EXPECT_THAT([] { encode(std::multiset<double>{make_nan()}); }, throws_for_nan());
  EXPECT_THAT([] { encode(std::unordered_map<double, int>{{make_nan(), 1}}); }, throws_for_nan());
  EXPECT_THROW(parse_number<double>("nan"), InputError);
}

TEST(Numbers, BothZerosAreOneKey) {
  Histogram<double> histogram;
  histogram.add(make_negative_zero());
  histogram.add(0.0);
  EXPECT_EQ(format_json(histogram), "[[0.0,2]]");
  EXPECT_EQ(encode_key(std::vector{make_negative_zero()}, "key"), encode(std::vector{0.0}));
}

TEST(Numbers, OverflowNamesItsOperandsAndChangesNothing) {
  constexpr std::uint64_t addend = (std::uint64_t{1} << 62U) + 1;
  Sum<> sum{3 * addend};
  EXPECT_THAT([&] { sum.add(addend); },
              ThrowsMessage<std::overflow_error>(HasSubstr("13835058055282163715 and 4611686018427387905")));
  EXPECT_EQ(sum.value, 3 * addend);
  int count = INT_MIN;
  EXPECT_THROW(combine(count, -1), std::overflow_error);
  std::array<std::uint8_t, 2> counts{1, 200};
  EXPECT_THROW(combine(counts, std::as_const(counts)), std::overflow_error);
  Histogram<> histogram{{{7, UINT64_MAX}}};
  EXPECT_THROW(histogram.add(7), std::overflow_error);
  EXPECT_THROW(histogram.combine(histogram), std::overflow_error);
  SearchAccumulator<Histogram<>> accumulator;
  const Bytes delta = encode(ResultKind::search, Histogram<>{{{7, UINT64_MAX}}});
  accumulator.merge(delta);
  EXPECT_THROW(accumulator.merge(delta), std::overflow_error);
}

TEST(Numbers, WideAndWrappingSumsAcceptWhatOverflowsASum) {
  Sum128 wide;
  WrappingSum<> checksum;
  for (int index = 0; index < 4; ++index) {
    wide.add((std::int64_t{1} << 62U) + 1);
    checksum.add((std::int64_t{1} << 62U) + 1);
  }
  checksum.add(-1);
  EXPECT_EQ(format_json(std::pair(decode<Sum128>(encode(wide)), checksum)), "[18446744073709551620,3]");
}

template <typename Best>
struct BracedSearch {
  using Task = int;
  using Result = Best;
  static inline std::function<void(Context<BracedSearch>&)> add_values;

  static Task make_root() { return 0; }
  static void execute(Task /*task*/, Context<BracedSearch>& context) { add_values(context); }
};

template <typename Best>
std::string run_braced_search(const auto& add_values) {
  BracedSearch<Best>::add_values = add_values;
  const std::shared_ptr<Program> program = make_program<BracedSearch<Best>>();
  program->load_problem({});
  return run_sequential(*program).result_json;
}

TEST(Numbers, BracesDoNotHideANarrowingConversion) {
  const std::int64_t large = (std::int64_t{1} << 32U) + 1;
  EXPECT_THROW(run_braced_search<Minimum<int>>([&](auto& context) { context.add({large}); }),
               std::range_error);
  EXPECT_EQ(run_braced_search<Minimum<int>>([](auto& context) {
              context.add({std::int64_t{5}});
              context.add({std::nullopt});
              context.add({.value = 7});
              context.add({});
            }),
            "5");
}

TEST(Numbers, ConstructedExtremumIsExactOrRefused) {
  const std::int64_t large = (std::int64_t{1} << 32U) + 1;
  using Best = Minimum<std::pair<int, std::string>>;
  EXPECT_THROW(std::ignore = Minimum<int>{large}, std::range_error);
  EXPECT_THROW(std::ignore = Maximum<int>{.value = std::optional(large)}, std::range_error);
  EXPECT_THROW(Minimum<int>().value = large, std::range_error);
  EXPECT_THROW(std::ignore = Best{std::pair(large, "pair")}, std::range_error);
  EXPECT_THROW((std::ignore = Best{{{large, "braces"}}}), std::range_error);
  EXPECT_THROW((Best().value = {large, "assignment"}), std::range_error);
  Best best{{{std::int64_t{5}, "exact"}}};
  EXPECT_EQ(best.value->first, 5);
  best.value = {};
  EXPECT_FALSE(best.value);
  static_assert(Minimum<int>{5}.value == 5 && std::is_trivially_copyable_v<Minimum<int>>);
}

TEST(Numbers, ValueOfAnExtremumDeducesAndHashesAsAnOptional) {
  const Minimum<int> empty;
  const std::optional copy = empty.value;
  static_assert(std::is_same_v<decltype(copy), const std::optional<int>>);
  EXPECT_FALSE(copy);
  EXPECT_FALSE(std::optional(Minimum<int>().value));
  EXPECT_EQ(std::hash<decltype(empty.value)>()(Minimum<int>{5}.value), std::hash<std::optional<int>>()(5));
}

TEST(Numbers, ValueOfAnExtremumComparesAndEncodesAsAnOptional) {
  const auto compare_values = [](const auto& left, const auto& right) {
    return std::tuple(left == right, left != right, (left < right), left <= right, (left > right),
                      left >= right, std::is_lt(left <=> right));
  };
  const std::vector<std::optional<int>> values{std::nullopt, 1, 2};
  for (const std::optional<int>& left : values) {
    const Minimum<int> minimum{left};
    EXPECT_EQ(detail::encode(minimum), detail::encode(left));
    EXPECT_EQ(compare_values(minimum.value, 1), compare_values(left, 1));
    EXPECT_EQ(compare_values(minimum.value, std::nullopt), compare_values(left, std::nullopt));
    for (const std::optional<int>& right : values) {
      EXPECT_EQ(compare_values(minimum.value, right), compare_values(left, right));
      EXPECT_EQ(compare_values(right, minimum.value), compare_values(right, left));
      EXPECT_EQ(compare_values(minimum.value, Maximum<int>{right}.value), compare_values(left, right));
    }
  }
}

TEST(Numbers, ValueThatItsParameterCannotHoldIsRefused) {
  const auto throws_for = [](const char* value) { return ThrowsMessage<std::range_error>(HasSubstr(value)); };
  constexpr std::int64_t large = (std::int64_t{1} << 60U) + 1;
  EXPECT_THAT([] { Sum<>().add(-1); }, throws_for("-1"));
  EXPECT_THAT([] { Histogram<>().add(1, -2); }, throws_for("-2"));
  EXPECT_THAT([] { Histogram<std::uint8_t>().add(256); }, throws_for("256"));
  EXPECT_THAT([&] { Minimum<double>().add(large); }, throws_for("1152921504606846977"));
  EXPECT_THAT(([&] { TopK<int, 3>().add(large); }), throws_for("1152921504606846977"));
  using Best = Minimum<std::pair<int, std::string>>;
  EXPECT_THAT([&] { Best().add({large, "braces"}); }, throws_for("1152921504606846977"));
  EXPECT_THAT([&] { Best().add(std::pair(large, "pair")); }, throws_for("1152921504606846977"));

  struct Flags {
    unsigned depth : 4;
  } flags{5};
  Maximum<std::tuple<double, std::pair<std::uint8_t, bool>, std::vector<int>>> nested;
  nested.add({large - 1, {flags.depth, true}, {1, 2}});
  EXPECT_EQ(format_json(nested), "[1.152921504606847e+18,[5,true],[1,2]]");
}

}  // namespace
}  // namespace lifeline::detail
