#include "lifeline/detail/json.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <nlohmann/json.hpp>

#include "lifeline/results.hpp"

namespace lifeline::detail {
namespace {

struct Tour {
  std::vector<int> cities;
  int length = 0;
  [[nodiscard]] auto begin() const { return cities.begin(); }
  [[nodiscard]] auto end() const { return cities.end(); }
};

template <typename T>
struct Energy {
  T energy;
};

struct LabeledPath : std::vector<int> {
  int label = 0;
};

struct LabeledSum : Sum<> {
  int label = 0;
};

struct Overloaded {
  int count = 0;
  void combine(const Overloaded& other);
  void combine(Overloaded&& other);
};

struct LabeledOverloaded : Overloaded {
  int label = 0;
};

static_assert(Combinable<Overloaded> && !Combinable<LabeledOverloaded>);
static_assert(get_json_form<LabeledPath>() == JsonForm::unsupported);
static_assert(get_json_form<LabeledSum>() == JsonForm::unsupported && !Combinable<LabeledSum>);

TEST(Json, PrintsEveryDigit) {
  EXPECT_EQ(format_json(std::numeric_limits<std::uint64_t>::max()), "18446744073709551615");
  EXPECT_EQ(format_json(std::tuple(~UInt128{0}, static_cast<Int128>(UInt128{1} << 127U), Int128{0})),
            "[340282366920938463463374607431768211455,-170141183460469231731687303715884105728,0]");
  EXPECT_EQ(format_json(std::map<Int128, int>{{-5, 1}}), R"({"-5":1})");
  EXPECT_EQ(format_json(0x1p60L + 1), "1152921504606846977");
  for (const long double value :
       {std::exp(1000.0L), std::exp(-1000.0L), 0.1L, static_cast<long double>(0.1)}) {
    EXPECT_EQ(std::stold(format_json(value)), value);
  }
}

TEST(Json, PrintsCharacterArrayWithinItsBounds) {
  // NOLINTBEGIN(*-avoid-c-arrays)
  struct Moves {
    char full[4] = {'U', 'D', 'L', 'R'};
    char codes[4] = {1, 0, 2, 0};
    char names[2][3] = {"a", "bc"};
  };
  // NOLINTEND(*-avoid-c-arrays)
  EXPECT_EQ(format_json(Moves()), R"({"full":"UDLR","codes":"\u0001\u0000\u0002","names":["a","bc"]})");
}

TEST(Json, KeepsInvalidUtf8) {
  EXPECT_EQ(format_json(std::string("\xC3\xA4\"\n\xFF\xC3")), "\"\xC3\xA4\\\"\\n\uFFFDff\uFFFDc3\"");
  EXPECT_NE(format_json(std::string("\uFFFDff")), format_json(std::string("\xFF")));
}

RC_GTEST_PROP(Json, DifferentStringsAreDifferentKeys, (const std::map<std::string, int>& map)) {
  RC_ASSERT(nlohmann::json::parse(format_json(map)).size() == map.size());
}

TEST(Json, EmptyValueDiffersFromNoValue) {
  using Best = Minimum<std::optional<int>>;
  Best empty_value;
  empty_value.add(std::nullopt);
  EXPECT_EQ(format_json(std::pair(Best(), empty_value)), "[null,[null]]");
}

TEST(Json, VariantShowsItsIndexOnlyIfAlternativesCanPrintAlike) {
  EXPECT_EQ(format_json(std::variant<int, char>('a')), R"({"index":1,"value":97})");
  EXPECT_EQ(format_json(std::variant<Energy<int>, Energy<long>>()), R"({"index":0,"value":{"energy":0}})");
  EXPECT_EQ(format_json(std::variant<long, double, std::vector<int>>(1.0)), "1.0");
  EXPECT_EQ(format_json(std::variant<Energy<int>, Energy<double>, Tour>()), R"({"energy":0})");
}

TEST(Json, PrintsCompositeValues) {
  EXPECT_EQ(format_json(std::tuple(true, std::uint8_t{7}, std::complex(0.5, 2.0))), "[true,7,[0.5,2.0]]");
  EXPECT_EQ(format_json(std::map<std::pair<int, int>, int>{{{1, 2}, 3}}), "[[[1,2],3]]");
  EXPECT_EQ(format_json(std::vector<Tour>{{{1, 2}, 4}}), R"([{"cities":[1,2],"length":4}])");
}

}  // namespace
}  // namespace lifeline::detail
