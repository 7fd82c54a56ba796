#include "os/failure_description.hpp"

#include <fmt/format.h>

namespace lifeline::detail {
namespace {

constexpr std::size_t max_printed_task_size = 2000;

}  // namespace

std::string TaskFailure::format_details() const {
  std::string text;
  if (!task_json.empty()) {
    text += fmt::format("\ntask: {}{}", std::string_view(task_json).substr(0, max_printed_task_size),
                        task_json.size() > max_printed_task_size ? "..." : "");
  }
  return backtrace.empty() ? text : fmt::format("{}\nbacktrace:{}", text, backtrace);
}

}  // namespace lifeline::detail
