#include "seed_sweep.hpp"

#include <atomic>
#include <mutex>
#include <ranges>
#include <thread>

namespace lifeline::detail::simulator {
namespace {

constexpr std::size_t maximum_listed_failure_count = 1000;

void add_report(SweepSummary& summary, std::uint64_t seed, const SimulationReport& report) {
  ++summary.seed_count;
  if (!report.failure.empty()) {
    summary.failures[seed] = report.failure;
  }
  summary.exceeded_budget_count += report.has_exceeded_budget ? 1 : 0;
  summary.single_run_count += report.run_statuses == std::vector{RunStatus::finished} ? 1 : 0;
  for (const RunStatus status : report.run_statuses) {
    ++summary.status_counts[status];
  }
  for (const auto& [branch, count] : report.branch_counts) {
    ++summary.branch_seed_counts[branch];
  }
  summary.simulated_seconds += to_seconds(report.simulated_time);
  summary.event_count += report.event_count;
}

}  // namespace

SweepSummary sweep_seeds(std::uint64_t first_seed, std::uint64_t seed_count, unsigned thread_count,
                         const std::function<SimulationReport(std::uint64_t seed)>& simulate) {
  SweepSummary summary;
  std::mutex summary_mutex;
  std::atomic<std::uint64_t> next_offset = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::uint64_t offset = next_offset++; offset < seed_count; offset = next_offset++) {
        const SimulationReport report = simulate(first_seed + offset);
        const std::scoped_lock lock(summary_mutex);
        add_report(summary, first_seed + offset, report);
      }
    });
  }
  threads.clear();
  return summary;
}

std::string format_summary(const SweepSummary& summary) {
  std::string text;
  for (const auto& [seed, failure] : summary.failures | std::views::take(maximum_listed_failure_count)) {
    text += fmt::format("FAILED seed {}: {}\n", seed, failure);
  }
  for (const auto& [branch, count] : summary.branch_seed_counts) {
    text += fmt::format("{:9} seeds reached {}\n", count, branch);
  }
  for (const auto& [status, count] : summary.status_counts) {
    text += fmt::format("{:9} runs {}\n", count, get_name(status));
  }
  return text +
         fmt::format(
             "{} seeds, {} failed; {} exceeded the fault budget, {} finished in their first run; {:.0f} "
             "simulated seconds, {} events\n",
             summary.seed_count, summary.failures.size(), summary.exceeded_budget_count,
             summary.single_run_count, summary.simulated_seconds, summary.event_count);
}

}  // namespace lifeline::detail::simulator
