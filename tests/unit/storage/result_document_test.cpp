#include "storage/result_document.hpp"

#include <gmock/gmock.h>

namespace lifeline::detail {
namespace {

ResultDocument make_document(RunState state, const std::string& text) {
  const View view{.epoch = 7,
                  .outcome = {.state = state, .text = SharedBytes(text), .statistics = {.task_count = 9}}};
  return make_result_document(view, {.fingerprints = {"aa", "bb"}}, 1);
}

TEST(ResultDocument, KeepsTheResultTextUnchanged) {
  const std::string result = R"({"z":340282366920938463463374607431768211455,"a":1})";
  const ResultDocument document = *parse_result_document(make_document(RunState::finished, result).text);
  EXPECT_THAT(document.text, testing::HasSubstr(result));
  EXPECT_EQ(document.get_exit_code(), ExitCode::success);
  EXPECT_EQ(document.fingerprints.problem, "bb");
  EXPECT_EQ(document.task_count, 9);
  EXPECT_EQ(document.epoch, 7);
}

TEST(ResultDocument, ErrorMayHoldAnyBytes) {
  const ResultDocument document =
      *parse_result_document(make_document(RunState::failed, "a \"b\"\n\xFF").text);
  EXPECT_EQ(document.error, "a \"b\"\n\xEF\xBF\xBD");
  EXPECT_EQ(document.get_exit_code(), ExitCode::failure);
}

TEST(ResultDocument, TruncatedTextIsNoDocument) {
  const std::string text = make_document(RunState::finished, "1").text;
  for (std::size_t size = 0; size + 1 < text.size(); ++size) {
    ASSERT_FALSE(parse_result_document(text.substr(0, size))) << size;
  }
}

TEST(ResultDocument, FieldsArePrintedInTheirOrderWithoutRounding) {
  const auto format_fields = [](const std::string& result) {
    return format_result_fields(make_document(RunState::finished, result).text);
  };
  EXPECT_EQ(format_fields("724"), "724\n");
  EXPECT_NE(format_fields(R"("null")"), format_fields("null"));
  EXPECT_NE(format_fields(R"("\"null\"")"), format_fields(R"("null")"));
  EXPECT_EQ(format_fields(R"("a\"b")"), "a\"b\n");
  EXPECT_EQ(format_fields("[1,{\"a\":null}]"), "[1,{\"a\":null}]\n");
  EXPECT_EQ(format_fields(R"({"z":18446744073709551617,"sum":"0a","m":{"2":[1.5,true],"10":"x"},"e":[]})"),
            "z: 18446744073709551617\nsum: 0a\nm: {\"2\":[1.5,true],\"10\":\"x\"}\ne: []\n");
}

}  // namespace
}  // namespace lifeline::detail
