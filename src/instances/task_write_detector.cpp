#include "instances/task_write_detector.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/core/demangle.hpp>

#include "os/system.hpp"
#include "program/instance_verification.hpp"
#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view waiver = "lifeline::ignore_task_writes";

StaticVariables record_known_variables() {
  std::optional<StaticVariables> values = StaticVariables::record_values();
  if (!values) {
    InstanceVerification::refuse_instances(
        "the executable is stripped or statically linked, so a task's write to one cannot be seen", waiver);
  }
  return *std::move(values);
}

[[noreturn]] void refuse_write(const std::string& variable) {
  InstanceVerification::refuse_instances(variable + " has changed in a task or in `make_search`", waiver);
}

}  // namespace

TaskWriteDetector::TaskWriteDetector(std::vector<ConstantTable> constant_tables)
    : values_(record_known_variables()), constant_tables_(std::move(constant_tables)) {
  values_.restrict_to_shared_memory([this](const void* address) {
    return std::ranges::none_of(constant_tables_, [address](const ConstantTable& table) {
      return address == table.memory.data() || address == table.guard;
    });
  });
}

bool TaskWriteDetector::has_expected_value(std::size_t table_index) const {
  RegionHashes& hashes = table_regions_[table_index];
  if (const std::scoped_lock lock(mutex_); hashes.empty()) {
    std::vector<BytesView> regions;
    if (constant_tables_[table_index].hash_value(regions) != constant_tables_[table_index].value_hash) {
      return false;
    }
    for (const BytesView region : regions) {
      hashes.emplace_back(region, hash_bytes(region));
    }
  }
  return std::ranges::all_of(hashes,
                             [](const auto& entry) { return hash_bytes(entry.first) == entry.second; });
}

void TaskWriteDetector::verify_variables() const {
  constexpr int interval_factor = 100;
  constexpr Duration negligible_duration = std::chrono::milliseconds(1);
  if (get_monotonic_time() < next_check_time_.load()) {
    return;
  }
  const Duration start_cpu_time = get_thread_cpu_time();
  if (const std::optional<std::string> variable = values_.find_changed_variable()) {
    refuse_write(*variable);
  }
  for (std::size_t index = 0; index < constant_tables_.size(); ++index) {
    if (const ConstantTable& table = constant_tables_[index];
        table.is_initialized() && !has_expected_value(index)) {
      refuse_write(fmt::format("the static variable `{}`", boost::core::demangle(table.name.c_str())));
    }
  }
  if (const Duration duration = get_thread_cpu_time() - start_cpu_time; duration > negligible_duration) {
    next_check_time_ = get_monotonic_time() + (interval_factor * duration);
  }
}

}  // namespace lifeline::detail
