#include "program/set_up_trial.hpp"

#include <algorithm>
#include <atomic>
#include <set>

#include "lifeline/detail/codec.hpp"
#include "os/forked_call.hpp"
#include "os/heap_blocks.hpp"
#include "program/task_scope.hpp"
#include "program/task_trial.hpp"

namespace lifeline::detail {
namespace {

using Regions = std::vector<StaticVariables::SavedRegion>;

/// These cover `set_up` and two calls of `set_up_next_round`. A trial can take longer than many short rounds.
constexpr std::uint64_t max_trial_count = 3;
constexpr std::size_t max_saved_size = std::size_t{64} << 20U;

/// An abandoned task could free a block while it is being read.
bool are_other_tasks_stopped() {
  return TaskExclusion::wait_for_other_scopes(std::chrono::milliseconds(5));
}

/// Such a variable is a cache, a counter or a generator of random numbers. Removes all if the trial fails.
void remove_variables_that_tasks_write(Regions& regions, const StaticVariables& values,
                                       const BagFactory& make_bag) {
  const auto list_written_indices = [&] {
    const Regions present_regions = values.save_regions(SIZE_MAX).value();
    run_trial(make_bag, std::nullopt);
    std::set<std::size_t> indices;
    for (const StaticVariables::SavedRegion& region : present_regions) {
      if (!is_mapped(region.memory) || region.memory != region.value) {
        indices.insert(region.variable_index);
      }
    }
    return encode(indices);
  };
  const std::optional<Bytes> reply =
      regions.empty() ? std::nullopt : call_in_forked_child(list_written_indices, {});
  const auto indices = reply ? decode<std::set<std::size_t>>(*reply) : std::set<std::size_t>();
  std::erase_if(regions,
                [&](const auto& region) { return !reply || indices.contains(region.variable_index); });
}

bool does_outcome_depend_on(const Regions& old_regions, const BagFactory& make_bag) {
  const auto run_with_new_values = [&](std::optional<std::uint64_t> batch_count) {
    return run_trial(make_bag, batch_count);
  };
  const auto run_with_old_values = [&](std::optional<std::uint64_t> batch_count) {
    for (const StaticVariables::SavedRegion& region : old_regions) {
      overwrite_memory(region.memory, region.value);
    }
    return run_trial(make_bag, batch_count);
  };
  return do_outcomes_differ(run_with_new_values, run_with_old_values, {});
}

}  // namespace

SetUpTrial::SetUpTrial() {
  static std::atomic<std::uint64_t> call_count = 0;
  if (call_count++ >= max_trial_count || !is_runtime_in_executable() ||
      !StaticVariables::has_shared_variables() || !are_other_tasks_stopped()) {
    return;
  }
  if (const std::optional<StaticVariables> values = StaticVariables::record_values()) {
    regions_ = values->save_regions(max_saved_size).value_or(Regions());
  }
}

std::optional<std::string> SetUpTrial::find_input_variable(const BagFactory& make_bag) const {
  const std::optional<StaticVariables> values =
      regions_.empty() ? std::nullopt : StaticVariables::record_values();
  if (!values || !values->has_regions(regions_)) {  // A block that was freed cannot get its old bytes.
    return std::nullopt;
  }
  Regions changed_regions;
  std::ranges::copy_if(regions_, std::back_inserter(changed_regions),
                       [](const auto& region) { return region.memory != region.value; });
  remove_variables_that_tasks_write(changed_regions, *values, make_bag);
  if (changed_regions.empty() || !does_outcome_depend_on(changed_regions, make_bag)) {
    return std::nullopt;
  }
  std::set<std::size_t> indices;
  for (const StaticVariables::SavedRegion& region : changed_regions) {
    indices.insert(region.variable_index);
  }
  // The last candidate needs no trial of its own.
  while (indices.size() > 1) {
    const std::size_t index = indices.extract(indices.begin()).value();
    Regions other_regions = changed_regions;
    std::erase_if(other_regions, [&](const auto& region) { return region.variable_index == index; });
    if (!does_outcome_depend_on(other_regions, make_bag)) {
      return values->get_variable(index).name;
    }
    changed_regions = std::move(other_regions);
  }
  return values->get_variable(*indices.begin()).name;
}

}  // namespace lifeline::detail
