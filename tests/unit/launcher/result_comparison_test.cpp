#include "launcher/result_comparison.hpp"

#include <gmock/gmock.h>

#include "../known_issue.hpp"

namespace lifeline::detail {
namespace {

std::string compare_results(const std::string& expected, const std::string& actual, bool has_target = false) {
  return find_result_difference("{\"result\":" + expected + "}", "{\"result\":" + actual + "}", {"witness"},
                                1e-9, has_target)
      .value_or("equal");
}

TEST(ResultComparisonTest, AcceptsRoundingAndOtherWitnesses) {
  EXPECT_EQ(compare_results("[0.1, 2]", "[0.10000000000000002, 2]"), "equal");
  EXPECT_EQ(compare_results(R"([{"witness":[1,2]}])", R"([{"witness":[3,4,5]}])"), "equal");
}

TEST(ResultComparisonTest, AcceptsTheRoundingErrorsOfASumThatCancels) {
  expect_known_issue(compare_results("1.5e-12", "1.8e-12") != "equal",
                     "the result does not show the size of the terms of a sum");
}

TEST(ResultComparisonTest, AcceptsAnyValueThatReachesATarget) {
  const std::string expected = R"({"is_found":true,"value":112,"witness":[1]})";
  EXPECT_EQ(compare_results(expected, R"({"is_found":true,"value":111,"witness":[2]})", true), "equal");
  EXPECT_NE(compare_results(expected, R"({"is_found":false,"value":null,"witness":null})", true), "equal");
  EXPECT_NE(compare_results(R"({"value":112,"witness":[1]})", R"({"value":111,"witness":[1]})"), "equal");
}

TEST(ResultComparisonTest, ComparesTheValueOfASearchWithoutATarget) {
  EXPECT_EQ(compare_results(R"({"is_found":true,"value":112,"witness":[1]})",
                            R"({"is_found":true,"value":111,"witness":[1]})"),
            "result/value is 111, but the sequential search gives 112");
}

TEST(ResultComparisonTest, NamesTheFirstDifference) {
  EXPECT_EQ(compare_results("1", "2"), "result is 2, but the sequential search gives 1");
  EXPECT_EQ(compare_results(R"({"a":[1]})", R"({"a":[1,2]})"),
            "result/a is [1,2], but the sequential search gives [1]");
  EXPECT_EQ(compare_results(R"({"a":1})", "{}"), "result/a is null, but the sequential search gives 1");
  EXPECT_NE(compare_results("0.1", "0.1001"), "equal");
}

TEST(ResultComparisonTest, ComparesNumbersBeyondTheRangeOfADouble) {
  EXPECT_EQ(compare_results("[1.5e+434, 0.5]", "[1.5000000000000000001e+434, 0.5000000000000000001]"),
            "equal");
  EXPECT_EQ(compare_results("1e+434", "2e+434"),
            R"(result is "2e+434", but the sequential search gives "1e+434")");
  EXPECT_NE(compare_results("1e-434", "2e-434"), "equal");
  EXPECT_NE(compare_results(R"("Infinity")", "null"), "equal");
  EXPECT_NE(compare_results(R"("0.1")", R"("0.10000000000000002")"), "equal");
}

TEST(ResultComparisonTest, ComparesLargeIntegersExactly) {
  EXPECT_EQ(
      compare_results(R"(["\"100000000000000000000000000001"])", R"(["\"100000000000000000000000000001"])"),
      "equal");
  EXPECT_NE(compare_results("18446744073709551614", "18446744073709551615"), "equal");
  EXPECT_NE(compare_results("100000000000000000000000000001", "100000000000000000000000000002"), "equal");
}

}  // namespace
}  // namespace lifeline::detail
