#include "storage/json_members.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace lifeline::detail {
namespace {

constexpr std::string_view sample_text =
    R"( {"a" : [ -0.5e-3,10,{"b\\":[[],{ }],"c":"\u00e9\"é"},true , null],"d":false,"":{"e":2E+1}} )";

TEST(JsonMembers, ValuesKeepTheirText) {
  const std::vector<JsonMember> members = split_json_object(sample_text).value();
  ASSERT_EQ(members.size(), 3);
  EXPECT_EQ(members[1].name, R"("d")");
  EXPECT_EQ(members[1].value, "false");
  EXPECT_EQ(members[2].value, R"({"e":2E+1})");
}

TEST(JsonMembers, ValidityAgreesWithTheParserAfterAnyChangeOfOneByte) {
  const auto expect_agreement = [](const std::string& text) {
    // The parser takes a zero byte as the end of its input.
    const bool is_valid = nlohmann::json::accept(text) && text.find('\0') == std::string::npos;
    ASSERT_EQ(split_json_object(text).has_value(), is_valid) << text;
  };
  for (std::size_t offset = 0; offset < sample_text.size(); ++offset) {
    expect_agreement(std::string(sample_text.substr(0, offset)));
    expect_agreement(std::string(sample_text).erase(offset, 1));
    for (int byte = 0; byte < 256; ++byte) {
      expect_agreement(std::string(sample_text).replace(offset, 1, 1, static_cast<char>(byte)));
      expect_agreement(std::string(sample_text).insert(offset, 1, static_cast<char>(byte)));
    }
  }
}

TEST(JsonMembers, DeepNestingNeedsNoStack) {
  constexpr std::size_t depth = 1'000'000;
  EXPECT_TRUE(split_json_object(R"({"a":)" + std::string(depth, '[') + std::string(depth, ']') + '}'));
}

}  // namespace
}  // namespace lifeline::detail
