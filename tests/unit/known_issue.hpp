#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <string_view>

namespace lifeline::detail {

/// The last statement of an expected failure. GoogleTest has no such outcome, so the test is skipped if
/// `is_reproduced`. Otherwise it fails, until an assertion of the fixed behavior replaces this call.
inline void expect_known_issue(bool is_reproduced, std::string_view description) {
  ASSERT_TRUE(is_reproduced) << "Require the opposite of this fixed known issue: " << description;
  GTEST_SKIP() << "Known issue: " << description;
}

/// The last statement of a test whose bug shows only with some seeds. It fails if the promise is broken
/// without its known symptom. Check the run's result first.
inline void excuse_known_symptom(bool is_kept, bool has_known_symptom, std::string_view description) {
  if (!is_kept) {
    ASSERT_TRUE(has_known_symptom) << "This is not the known symptom: " << description;
    expect_known_issue(true, description);
  }
}

/// The same for a `delay` that should be at most `limit`, and is known to be at most `known_limit`.
inline void excuse_known_delay(std::chrono::nanoseconds delay, std::chrono::nanoseconds limit,
                               std::chrono::nanoseconds known_limit, std::string_view description) {
  SCOPED_TRACE(testing::Message() << "the delay is " << std::chrono::duration<double>(delay).count() << " s");
  excuse_known_symptom(delay <= limit, delay <= known_limit, description);
}

}  // namespace lifeline::detail
