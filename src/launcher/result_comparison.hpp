#pragma once

#include <optional>
#include <set>
#include <string>

namespace lifeline::detail {

/// Compares the `result` of two result documents, and describes the first difference. Skips object members,
/// at any depth, whose name is in `ignored_fields`. Fractional numbers may differ by the relative
/// `tolerance`. With `has_target`, the member `value` of the result may differ.
std::optional<std::string> find_result_difference(const std::string& expected_document,
                                                  const std::string& actual_document,
                                                  const std::set<std::string>& ignored_fields,
                                                  double tolerance, bool has_target);

}  // namespace lifeline::detail
