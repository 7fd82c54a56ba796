#include "balancer/termination.hpp"

#include <fmt/format.h>

namespace lifeline::detail {

TerminationDetector::TerminationDetector(MemberContext& context, Messenger& messenger,
                                         FailureDetector& detector, Coordinator& coordinator,
                                         TaskService& tasks, const Application& application)
    : context_(context),
      detector_(detector),
      coordinator_(coordinator),
      tasks_(tasks),
      application_(application),
      wave_(context, messenger, *this) {}

void TerminationDetector::on_view(const TreePosition& position) {
  wave_.on_view(position);
  previous_counters_.reset();
  is_complete_ = false;
}

void TerminationDetector::poll() {
  if (!coordinator_.is_active()) {
    is_complete_ = false;  // The coordinator forgets its proposal when it steps down.
  } else if (wave_.is_running()) {
    // R4: the wave is pending traffic on the link to the root.
    detector_.watch_node(get_tree_root(context_.get_view()));
  } else if (!is_complete_ && !coordinator_.is_changing_view()) {
    // Results are collected only when this wave can be the last, that is, after a balanced one.
    const bool is_balanced =
        previous_counters_ && previous_counters_->sent_count == previous_counters_->received_count;
    if (is_balanced) {
      coordinator_.defer_views();
    }
    wave_.start_wave({.collects_results = is_balanced});
  }
  wave_.poll();
}

std::optional<IdleSummary> TerminationDetector::summarize_node(const Query& query) {
  return tasks_.summarize_if_idle(query.collects_results);
}

IdleSummary TerminationDetector::combine_summaries(std::vector<Summary> summaries) const {
  IdleSummary total;
  for (IdleSummary& summary : summaries) {
    total.shard_count += summary.shard_count;
    total.counters.merge(summary.counters);
    total.statistics.merge(summary.statistics);
    std::ranges::move(summary.results, std::back_inserter(total.results));
  }
  if (total.results.size() > 1) {
    const std::unique_ptr<ResultAccumulator> accumulator = application_.make_accumulator();
    for (const Bytes& result : total.results) {
      accumulator->merge(result);
    }
    total.results = {accumulator->encode_result()};
  }
  return total;
}

void TerminationDetector::on_wave_complete(const Query& query, const Summary& summary) {
  const auto task_shard_count =
      std::ranges::count(context_.get_view().shards, ShardKind::tasks, &ShardConfig::kind);
  const TransferCounters& counters = summary.counters;
  if (query.collects_results) {
    coordinator_.resume_views();
  }
  if (std::cmp_not_equal(summary.shard_count, task_shard_count)) {
    is_complete_ = true;  // A shard is unavailable until another view.
  } else if (std::exchange(previous_counters_, counters) != counters) {
    context_.trace_branch("wave_repeated");
  } else if (counters.sent_count != counters.received_count || counters.sent_hash != counters.received_hash) {
    is_complete_ = true;
    coordinator_.propose_outcome(
        {.state = RunState::failed,
         .text = SharedBytes(fmt::format("conservation_violated: {} task transfers with hash {:016x} were "
                                         "sent, and {} with hash {:016x} received",
                                         counters.sent_count, counters.sent_hash, counters.received_count,
                                         counters.received_hash))});
  } else {
    is_complete_ = true;
    finish_phase(summary);
  }
}

void TerminationDetector::finish_phase(const Summary& summary) {
  const Phase& phase = context_.get_view().phase;
  PhaseOutcome outcome;
  try {
    outcome = application_.finish_phase(phase, summary.results.at(0));
  } catch (const std::exception& error) {
    coordinator_.propose_outcome({.state = RunState::failed, .text = SharedBytes(error.what())});
    return;
  }
  SharedBytes output(std::move(outcome.output));
  if (outcome.is_final) {
    coordinator_.propose_outcome(
        {.state = RunState::finished, .text = output, .statistics = summary.statistics});
  } else {
    coordinator_.propose_phase({.index = phase.index + 1, .input = output});
  }
}

}  // namespace lifeline::detail
