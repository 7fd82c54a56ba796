#include "checkers/bound_checker.hpp"

#include "core/check.hpp"
#include "tasks/task_machine.hpp"

namespace lifeline::detail::simulator {

void BoundChecker::on_step(const Process& process) {
  for (const auto& [shard, replica] : process.get_node().get_replicas()) {
    const ShardConfig* config = cluster_->get_latest_view().find_shard(shard);
    if (config == nullptr || config->kind != ShardKind::tasks ||
        std::ranges::count(config->replicas, process.get_id()) == 0) {
      continue;
    }
    for (const auto& [id, chunk] : static_cast<const TaskMachine&>(replica->get_machine()).get_chunks()) {
      const BoundRank bound =
          chunk.bytes.empty()
              ? BoundRank{cluster_->get_settings().workload.get_phase_range(id.sequence).begin}
              : read_chunk_bound(chunk.bytes.get_view());
      check_property(bound >= latest_report_.progress.bound, "proven bound",
                     "task {} is pending in shard {} after the bound {} was reported", to_number(bound),
                     to_number(shard), to_number(latest_report_.progress.bound));
    }
  }
}

void BoundChecker::on_branch(const Process& process, std::string_view branch) {
  if (branch != "progress_reported") {
    return;
  }
  const ProgressReport report = process.get_node().get_status().search_report.value();
  const std::uint64_t bound = to_number(report.progress.bound);
  check_property(std::stoull(report.progress.value) >= bound, "proven bound",
                 "the results of the report with the bound {} have only {} tasks", bound,
                 report.progress.value);
  if (report.get_version() > latest_report_.get_version()) {
    check_property(report.progress.bound >= latest_report_.progress.bound, "proven bound",
                   "the bound falls from {} to {}", to_number(latest_report_.progress.bound), bound);
    latest_report_ = report;
  }
}

}  // namespace lifeline::detail::simulator
