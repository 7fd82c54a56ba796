#include "instances/instance_reporter.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "instances/instance_report.hpp"
#include "instances/instance_thread.hpp"
#include "lifeline/detail/parallel_loop.hpp"
#include "object_access/worker_access.hpp"
#include "os/system.hpp"
#include "storage/progress_file.hpp"
#include "wire/invariant.hpp"

namespace lifeline::detail {
namespace {

/// The large results of running instances get this part of a report, since each byte delays the next one.
constexpr std::size_t running_size_divisor = 32;

/// Lines wait for the descriptions, so constructing searches and roots only for those takes at most a tenth
/// of the time, with a burst of a tenth of `construction_credit_duration`.
constexpr int construction_time_divisor = 10;
constexpr Duration construction_credit_duration = std::chrono::seconds(2);

/// Returns nothing if the instance has ended.
std::optional<BoundRank> find_pending_bound(const InstanceResult& result) {
  return result.line.empty() ? result.ledger.find_pending_bound() : std::nullopt;
}

/// Calls `function` on a thread that has the thread_local variables of the instance's `make_root`.
void call_after_root(const InstanceSet& instances, InstanceIndex index, const Program& program,
                     const std::function<void()>& function) {
  if (!instances.needs_instance_threads()) {
    return function();
  }
  InstanceThread().call_function([&] {
    const std::unique_ptr<WorkerService> service = make_sequential_access();
    service->begin_phase({});
    const std::unique_ptr<WorkerBag> bag = program.make_bag({}, service.get());
    if (instances.needs_root_call(index)) {
      instances.load_root(index, *bag);
    }
    function();
  });
}

}  // namespace

Bytes InstanceReporter::abridge_results(const std::vector<SharedBytes>& results, BytesView /*incumbent*/,
                                        std::size_t max_size) const {
  InstanceReport total;
  for (const SharedBytes& result : results) {
    total.merge_report(InstanceReport::decode_report(result.get_view()), *instances_->get_prototype());
  }
  total.erase_stored_instances();
  if (max_size < SIZE_MAX) {
    total.limit_size(max_size / running_size_divisor);
  }
  return total.encode_report();
}

SearchProgress InstanceReporter::report_progress(const Phase& /*phase*/, BytesView result,
                                                 ProgressBounds bounds) const {
  const InstanceReport report = InstanceReport::decode_report(result);
  std::size_t ended_count = 0;
  for (const auto& [begin, end] : report.results.stored_ranges) {
    ended_count += end - begin;
  }
  std::vector<InstanceIndex> complete_indices;
  std::vector<InstanceIndex> requested_indices;
  std::vector<std::string> descriptions;
  Programs programs;
  for (const auto& [index, instance] : report.results.instances) {
    const auto omitted_size = report.omitted_sizes.find(index);
    const bool has_result = omitted_size == report.omitted_sizes.end();
    if (const std::optional<BoundRank> bound = find_pending_bound(instance)) {
      std::string text = fmt::format(R"({{"index":{},"task_count":{}}})", index, instance.task_count);
      // Only `sequential`, which runs one instance at a time, has a `pending_bound`.
      descriptions.push_back(has_result ? add_bounds(std::move(text), index, instance,
                                                     std::max(*bound, bounds.pending_bound), programs)
                                        : std::move(text));
      continue;
    }
    ++ended_count;
    if (has_result || !instance.line.empty()) {
      complete_indices.push_back(index);
    } else if (omitted_size->second <= max_reported_instance_size) {
      requested_indices.push_back(index);
    }
  }
  const std::vector<std::string> lines = format_lines(complete_indices, report.results);
  const std::scoped_lock lock(mutex_);
  running_programs_.swap(programs);
  return {.instances = fmt::format(R"({{"count":{},"ended_count":{},"running":[{}]{}}})",
                                   instances_->get_count(), ended_count, fmt::join(descriptions, ","),
                                   format_requested_member(requested_indices)),
          .ended_instances = lines.empty() ? "" : fmt::format("[{}]", fmt::join(lines, ","))};
}

Proposal InstanceReporter::evaluate_proposal(std::string_view /*json_text*/) const {
  throw InputError(
      fmt::format("a job with {} takes a witness only as --initial-solution in a line", instances_option));
}

std::string InstanceReporter::format_final_result(BytesView result) const {
  const InstanceResults total = InstanceResults::decode_results(result);
  std::vector<InstanceIndex> indices;
  for (const auto& [index, instance] : total.instances) {
    if (!find_pending_bound(instance)) {
      indices.push_back(index);
    }
  }
  check_invariant(indices.size() == instances_->get_count(), "every instance has ended once no task remains");
  const std::vector<std::string> lines = format_lines(indices, total);
  return fmt::format(R"({{"instance_count":{},"failed_count":{},"instances":[{}]}})", lines.size(),
                     std::ranges::count_if(lines, is_failed_line), fmt::join(lines, ","));
}

std::vector<std::string> InstanceReporter::format_lines(const std::vector<InstanceIndex>& indices,
                                                        const InstanceResults& results) const {
  std::vector<std::string> lines(indices.size());
  run_parallel_loop(lines.size(), [&](std::size_t position) {
    lines[position] = format_line(indices[position], results.instances.at(indices[position]));
  });
  return lines;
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
    const std::shared_ptr<const Program> program = instances_->acquire_program(index, false);
    call_after_root(*instances_, index, *program,
                    [&] { line = format_finished_line(index, result, *program); });
  } catch (...) {
    line = format_failed_line(index);
  }
  const std::scoped_lock lock(mutex_);
  return formatted_lines_.try_emplace(index, std::move(line)).first->second;
}

std::shared_ptr<const Program> InstanceReporter::find_running_program(InstanceIndex index) const {
  const Time start_time = get_monotonic_time();
  if (!has_construction_credit() && !instances_->has_program(index)) {
    return nullptr;
  }
  std::shared_ptr<const Program> program = instances_->acquire_program(index, false);
  record_construction(start_time);
  return program;
}

bool InstanceReporter::has_construction_credit() const {
  const std::scoped_lock lock(mutex_);
  return get_monotonic_time() >= construction_time_;
}

void InstanceReporter::record_construction(Time start_time) const {
  const std::scoped_lock lock(mutex_);
  construction_time_ = std::max(construction_time_, start_time - construction_credit_duration) +
                       (construction_time_divisor * (get_monotonic_time() - start_time));
}

std::string InstanceReporter::add_bounds(std::string text, InstanceIndex index, const InstanceResult& result,
                                         BoundRank pending_bound, Programs& programs) const {
  try {
    const std::shared_ptr<const Program> program =
        instances_->get_prototype()->find_progress_reporter() ? find_running_program(index) : nullptr;
    if (!program) {
      return text;
    }
    programs[index] = program;
    const bool needs_root_call = instances_->needs_root_call(index);
    if (needs_root_call && !has_construction_credit()) {
      return text;
    }
    const Time start_time = get_monotonic_time();
    call_after_root(*instances_, index, *program, [&] {
      if (needs_root_call) {
        record_construction(start_time);
      }
      text = add_progress_members(text, program->find_progress_reporter()->report_progress(
                                            {}, result.results.combine_parts(*program), {pending_bound}));
    });
    return text;
  } catch (...) {
    return text;  // The end of the instance runs the same code, and reports its error.
  }
}

}  // namespace lifeline::detail
