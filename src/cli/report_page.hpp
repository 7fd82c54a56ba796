#pragma once

#include <optional>
#include <string>

#include "storage/timeline_file.hpp"

namespace lifeline::detail {

struct ReportData {
  std::string job_name;
  Invocation invocation;
  Timeline timeline;  ///< Sorted.
  std::optional<ResultDocument> result;
  std::optional<RunEnd> run_end;
};

/// Returns an HTML page that has no scripts and loads nothing.
std::string format_report_page(const ReportData& data);

}  // namespace lifeline::detail
