// What the waves of BoundTracker carry in a job with `--instances`. A report has the ledgers of all running
// instances, but a large result only once an earlier report has shown that its instance has ended.
#pragma once

#include <set>

#include "instances/instance_results.hpp"

namespace lifeline::detail {

/// An instance with a larger result or line on one node gets its line at the end of the job, since the
/// network thread copies the lines of a report.
inline constexpr std::size_t max_reported_instance_size = std::size_t{32} << 20U;

/// Without the fields after `results`, its encoding is that of a partial result.
struct InstanceReport {
  InstanceResults results;
  /// The instances whose `results` are incomplete, each with the size of the largest part that is missing.
  std::map<InstanceIndex, std::uint64_t> omitted_sizes;
  std::set<InstanceIndex> requested_indices;  ///< The instances whose results are needed for their lines.

  static InstanceReport decode_report(BytesView bytes);
  [[nodiscard]] Bytes encode_report() const;

  void merge_report(InstanceReport other, const Program& program);
  void erase_stored_instances();

  /// Leaves about 4 MiB each of lines, requested results and ledgers, and `max_running_size` of other large
  /// results. R315: a report without some publications of an instance is still right.
  void limit_size(std::size_t max_running_size);
};

/// Returns the report that each node adds to its results. `is_stored` has the instances with a line in the
/// file, and `instances_json` is SearchProgress::instances of the latest report.
Bytes encode_report_feedback(const std::vector<bool>& is_stored, std::string_view instances_json);

/// Returns the text that adds `indices` to SearchProgress::instances, for encode_report_feedback().
std::string format_requested_member(const std::vector<InstanceIndex>& indices);

}  // namespace lifeline::detail
