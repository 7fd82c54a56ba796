#include "instances/instance_reporter.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/parallel_loop.hpp"
#include "storage/progress_file.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_reported_size = std::size_t{4} << 20U;

/// Returns nothing if the instance has ended.
std::optional<BoundRank> find_pending_bound(const InstanceResult& result) {
  return result.line.empty() ? result.ledger.find_pending_bound() : std::nullopt;
}

void erase_stored_instances(InstanceResults& results) {
  for (const auto& [begin, end] : results.stored_ranges) {
    results.instances.erase(results.instances.lower_bound(begin), results.instances.lower_bound(end));
  }
}

/// R315: a report without some publications of an instance is still right.
void limit_encoded_size(InstanceResults& results) {
  std::size_t size = 0;
  std::erase_if(results.instances, [&size](const auto& instance) {
    const std::size_t instance_size = size < max_reported_size ? encode(instance).size() : max_reported_size;
    const bool is_omitted = instance_size >= max_reported_size;
    size += is_omitted ? 0 : instance_size;
    return is_omitted;
  });
}

}  // namespace

Bytes InstanceReporter::abridge_results(const std::vector<SharedBytes>& results, BytesView /*incumbent*/,
                                        std::size_t max_size) const {
  InstanceResults total;
  for (const SharedBytes& result : results) {
    total.merge_results(InstanceResults::decode_results(result.get_view()), *instances_->get_prototype());
  }
  erase_stored_instances(total);
  if (max_size < SIZE_MAX) {
    limit_encoded_size(total);
  }
  return total.encode_results();
}

SearchProgress InstanceReporter::report_progress(const Phase& /*phase*/, BytesView result,
                                                 ProgressBounds bounds) const {
  const InstanceResults total = InstanceResults::decode_results(result);
  std::vector<std::string> lines;
  std::vector<std::string> descriptions;
  Programs programs;
  for (const auto& [index, instance] : total.instances) {
    if (const std::optional<BoundRank> bound = find_pending_bound(instance)) {
      // Only `sequential`, which runs one instance at a time, has a `pending_bound`.
      descriptions.push_back(
          describe_instance(index, instance, std::max(*bound, bounds.pending_bound), programs));
    } else {
      lines.push_back(format_line(index, instance));
    }
  }
  std::size_t ended_count = lines.size();
  for (const auto& [begin, end] : total.stored_ranges) {
    ended_count += end - begin;
  }
  const std::scoped_lock lock(mutex_);
  running_programs_.swap(programs);
  return {.instances = fmt::format(R"({{"count":{},"ended_count":{},"running":[{}]}})",
                                   instances_->get_count(), ended_count, fmt::join(descriptions, ",")),
          .ended_instances = lines.empty() ? "" : fmt::format("[{}]", fmt::join(lines, ","))};
}

Proposal InstanceReporter::evaluate_proposal(std::string_view /*json_text*/) const {
  throw InputError(
      fmt::format("a job with {} takes a witness only as --initial-solution in a line", instances_option));
}

std::string InstanceReporter::format_final_result(BytesView result) const {
  const InstanceResults total = InstanceResults::decode_results(result);
  std::vector<std::string> lines(instances_->get_count());
  run_parallel_loop(lines.size(), [&](std::size_t index) {
    const auto instance = total.instances.find(static_cast<InstanceIndex>(index));
    check_invariant(instance != total.instances.end() && !find_pending_bound(instance->second),
                    "every instance has ended once no task remains");
    lines[index] = format_line(instance->first, instance->second);
  });
  return fmt::format(R"({{"instance_count":{},"failed_count":{},"instances":[{}]}})", lines.size(),
                     std::ranges::count_if(lines, is_failed_line), fmt::join(lines, ","));
}

std::string InstanceReporter::format_line(InstanceIndex index, const InstanceResult& result) const {
  if (!result.line.empty()) {
    return result.line;
  }
  if (const std::scoped_lock lock(mutex_); formatted_lines_.contains(index)) {
    return formatted_lines_.at(index);
  }
  std::string line;
  try {
    line = format_finished_line(index, result, *instances_->acquire_program(index, false));
  } catch (...) {
    line = format_failed_line(index);
  }
  const std::scoped_lock lock(mutex_);
  return formatted_lines_.try_emplace(index, std::move(line)).first->second;
}

std::string InstanceReporter::describe_instance(InstanceIndex index, const InstanceResult& result,
                                                BoundRank pending_bound, Programs& programs) const {
  std::string text = fmt::format(R"({{"index":{},"task_count":{}}})", index, result.task_count);
  if (!instances_->get_prototype()->find_progress_reporter()) {
    return text;
  }
  try {
    const Program& program = *(programs[index] = instances_->acquire_program(index, false));
    return add_progress_members(text, program.find_progress_reporter()->report_progress(
                                          {}, result.results.combine_parts(program), {pending_bound}));
  } catch (...) {
    return text;  // The end of the instance runs the same code, and reports its error.
  }
}

}  // namespace lifeline::detail
