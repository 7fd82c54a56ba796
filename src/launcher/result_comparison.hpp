#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace lifeline::detail {

/// Compares the `result` of two result documents, and describes the first difference. Skips object members,
/// at any depth, whose name is in `ignored_fields`. Fractional numbers may differ by the relative
/// `tolerance`.
std::optional<std::string> find_result_difference(const std::string& expected_document,
                                                  const std::string& actual_document,
                                                  const std::set<std::string>& ignored_fields,
                                                  double tolerance);

/// Identifies the lines of a file, whatever their order.
struct LineDigest {
  std::uint64_t line_count = 0;
  std::uint64_t hash_sum = 0;

  /// `lines` ends with a line break.
  void add_lines(std::string_view lines);

  friend bool operator==(const LineDigest&, const LineDigest&) = default;
};

LineDigest compute_line_digest(const std::filesystem::path& path);

}  // namespace lifeline::detail
