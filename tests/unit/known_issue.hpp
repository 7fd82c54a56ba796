#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace lifeline::detail {

/// The last statement of an expected failure. GoogleTest has no such outcome, so the test is skipped if
/// `is_reproduced`. Otherwise it fails, until an assertion of the fixed behavior replaces this call.
inline void expect_known_issue(bool is_reproduced, std::string_view description) {
  ASSERT_TRUE(is_reproduced) << "Require the opposite of this fixed known issue: " << description;
  GTEST_SKIP() << "Known issue: " << description;
}

}  // namespace lifeline::detail
