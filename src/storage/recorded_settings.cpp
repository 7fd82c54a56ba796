#include "storage/recorded_settings.hpp"

#include <type_traits>

namespace lifeline::detail {

void merge_job_options(JobDescription& description, const std::set<std::string>& given_options,
                       JobSettings& settings) {
  const auto merge_value = [&]<typename Value>(const char* option, const char* name, Value& value) {
    if (given_options.contains(option)) {
      if constexpr (std::is_same_v<Value, Duration>) {
        description.settings[name] = value.count();
      } else {
        description.settings[name] = static_cast<std::int64_t>(value);
      }
    } else if (description.settings.contains(name)) {
      value = static_cast<Value>(description.settings.at(name));
    }
  };
  merge_value("--replicas", "replica_count", settings.replica_count);
  merge_value("--lease-ms", "lease_ns", settings.lease);
  merge_value("--recovery-timeout-s", "recovery_timeout_ns", settings.recovery_timeout);
  merge_value("--snapshot-interval-s", "snapshot_interval_ns", settings.snapshot_interval);
  merge_value("--checkpoint-interval-ms", "checkpoint_interval_ns", settings.checkpoint_interval);
  merge_value("--random-steals", "random_steal_count", settings.random_steal_count);
  merge_value("--lifeline-graph", "lifeline_graph", settings.lifeline_graph);
}

}  // namespace lifeline::detail
