#include "balancer/termination.hpp"

#include <fmt/format.h>

#include "object_store/provisional_update.hpp"
#include "objects/update_forwarder.hpp"

namespace lifeline::detail {
namespace {

/// Longer than a node of a busy cluster needs to steal.
constexpr Duration min_idle_duration = std::chrono::milliseconds(20);

void omit_large_results(IdleSummary& summary) {
  summary.omits_results |= std::ranges::any_of(
      summary.results, [](const SharedBytes& result) { return result.size() > piece_bytes; });
  if (summary.omits_results) {
    summary.results.clear();
  }
}

}  // namespace

TerminationDetector::TerminationDetector(MemberContext& context, Messenger& messenger,
                                         FailureDetector& detector, Coordinator& coordinator,
                                         Replication& replication, TaskService& tasks,
                                         SolutionService& solutions, ObjectService& objects,
                                         ValueService& values, PhaseValues& phase_values,
                                         const Application& application)
    : context_(context),
      detector_(detector),
      coordinator_(coordinator),
      replication_(replication),
      tasks_(tasks),
      solutions_(solutions),
      phase_values_(phase_values),
      application_(application),
      wave_(context, messenger, *this),
      idle_reporter_(context, messenger, detector, replication),
      collector_(context, messenger, detector, replication, values, application),
      final_incumbent_(context, replication, objects, application.find_progress_reporter()) {}

void TerminationDetector::on_view(const TreePosition& position) {
  wave_.on_view(position);
  collector_.on_view();
  final_incumbent_.resume_proposals();
  idle_reporter_.on_view(position);
  previous_counters_.reset();
  // Most phases end by the reports of idle nodes, and a wave would only load the nodes that work.
  const bool begins_phase =
      std::exchange(phase_index_, context_.get_view().phase.index) != context_.get_view().phase.index;
  wave_start_time_ = context_.get_time() + (begins_phase ? context_.get_settings().lease / 4 : Duration{});
  is_deferring_views_ = false;
  must_ask_root_ = application_.has_single_task(context_.get_view().phase.index) &&
                   !context_.get_view().has_unloaded_shard();
  has_deferred_views_ = false;
  has_completed_wave_ = false;
  final_summary_.reset();
  is_complete_ = false;
  if (context_.get_view().find_directory_holder() != nullptr) {
    directory_deadline_ = never;
  }
}

void TerminationDetector::poll() {
  collector_.poll();
  defer_views_while_idle();
  if (std::optional<IdleSummary> summary = tasks_.count_transfers_if_idle()) {
    summary->counters.merge(count_forwarded_updates(replication_));
    idle_reporter_.report_idle_node({.shard_count = summary->shard_count, .counters = summary->counters});
  }
  if (!coordinator_.is_active()) {
    is_complete_ = false;  // The coordinator discards its proposal when it steps down.
    final_summary_.reset();
  } else if (final_summary_) {
    propose_outcome_when_ready(*final_summary_);
  } else if (!is_complete_) {
    poll_waves();
  }
  wave_.poll();
}

void TerminationDetector::poll_waves() {
  if (wave_.is_running()) {
    // R4: the wave is pending traffic on the link to the root.
    detector_.watch_node(get_tree_root(context_.get_view()));
  }
  if (coordinator_.is_changing_view()) {
    return;
  }
  if (must_ask_root_) {
    if (!wave_.is_running()) {
      wave_.start_wave({.collects_results = true, .asks_only_root = true, .is_last = false});
    }
    return;
  }
  // R290: the reports precede the wave that starts now, like an earlier wave.
  const std::optional<TransferCounters> reported_counters = idle_reporter_.take_balanced_counters();
  if (reported_counters && reported_counters != previous_counters_) {
    context_.trace_branch("wave_confirms_reports");
    previous_counters_ = reported_counters;
  } else if (wave_.is_running() || (!has_completed_wave_ && !context_.is_due(wave_start_time_))) {
    return;
  }
  // Results are collected only when this wave can be the last, that is, after balanced counters.
  const bool is_balanced =
      previous_counters_ && previous_counters_->sent_count == previous_counters_->received_count;
  if (is_balanced) {
    is_deferring_views_ = true;
    coordinator_.defer_views();
  }
  wave_.start_wave(
      {.collects_results = is_balanced,
       .asks_only_root = false,
       .is_last = is_balanced && previous_counters_->sent_hash == previous_counters_->received_hash});
}

/// Each view cancels the wave, so a stream of joins could hide the end of a phase. The end is likely while
/// the coordinator's own workers find no task, and each epoch then lasts long enough for a wave.
void TerminationDetector::defer_views_while_idle() {
  const View& view = context_.get_view();
  const Primary* own_shard =
      coordinator_.is_active() && tasks_.is_working()
          ? replication_.find_serving_primary(view.find_member(context_.get_self())->task_shard)
          : nullptr;
  if (own_shard == nullptr || !get_task_machine(*own_shard).get_chunks().empty() ||
      view.has_unloaded_shard()) {
    idle_start_time_ = never;
    return;
  }
  idle_start_time_ = std::min(idle_start_time_, context_.get_time());
  if (!has_deferred_views_ && !is_complete_ &&
      context_.get_time() < idle_start_time_ + context_.get_settings().lease &&
      context_.is_due(idle_start_time_ + min_idle_duration)) {
    has_deferred_views_ = true;
    coordinator_.defer_views();
  }
}

std::optional<IdleSummary> TerminationDetector::summarize_node(const Query& query) {
  std::optional<IdleSummary> summary = tasks_.summarize_if_idle(query.collects_results);
  if (summary) {
    summary->counters.merge(count_forwarded_updates(replication_));
  }
  if (summary && query.is_last) {
    std::optional<SharedBytes> incumbent = final_incumbent_.poll_home_record();
    if (!incumbent) {
      return std::nullopt;
    }
    summary->incumbent = std::move(*incumbent);
  }
  return summary;
}

PendingValue<IdleSummary> TerminationDetector::combine_summaries(std::vector<Summary> summaries) const {
  IdleSummary total;
  for (IdleSummary& summary : summaries) {
    total.shard_count += summary.shard_count;
    total.solutions.merge(summary.solutions);
    total.counters.merge(summary.counters);
    total.statistics.merge(summary.statistics);
    std::ranges::move(summary.results, std::back_inserter(total.results));
    total.omits_results |= summary.omits_results;
    total.has_clients |= summary.has_clients;
    total.provisional_read = merge_read_errors(total.provisional_read, summary.provisional_read);
    if (!summary.incumbent.empty()) {
      total.incumbent = std::move(summary.incumbent);
    }
  }
  omit_large_results(total);
  // R37: an empty result means that no task has completed, and an accumulator would encode its identity.
  if (std::ranges::all_of(total.results, &SharedBytes::empty)) {
    total.results.resize(std::min<std::size_t>(total.results.size(), 1));
  }
  if (total.results.size() <= 1) {
    return make_ready_value(std::move(total));
  }
  const std::unique_ptr<ResultAccumulator> accumulator = application_.make_accumulator();
  for (SharedBytes& result : std::exchange(total.results, {})) {
    accumulator->merge_fragments({std::move(result)});
  }
  return [total, pending_result = accumulator->start_encoding()]() mutable -> std::optional<IdleSummary> {
    const std::optional<SharedBytes> result = pending_result();
    if (!result) {
      return std::nullopt;
    }
    total.results = {*result};
    omit_large_results(total);
    return total;
  };
}

// R37: a result commits with the removal of its task. Without one, the task is on another node.
void TerminationDetector::on_root_answer(Summary summary) {
  must_ask_root_ = false;
  if (summary.results.empty() || summary.results.front().empty()) {
    return context_.trace_branch("single_task_not_at_root");
  }
  context_.trace_branch("phase_ended_without_wave");
  is_complete_ = true;
  propose_outcome_when_ready(final_summary_.emplace(std::move(summary)));
}

void TerminationDetector::on_wave_complete(const Query& query, Summary summary) {
  if (query.asks_only_root) {
    return on_root_answer(std::move(summary));
  }
  summary.counters.merge(context_.get_view().deleted_totals.counters);
  summary.statistics.merge(context_.get_view().deleted_totals.statistics);
  const TransferCounters& counters = summary.counters;
  const bool is_first_wave = !std::exchange(has_completed_wave_, true);
  if (std::exchange(is_deferring_views_, false)) {
    coordinator_.resume_views();
  }
  if (summary.shard_count != context_.get_view().count_task_shards()) {
    is_complete_ = true;  // A shard is unavailable until another view.
  } else if (std::exchange(previous_counters_, counters) != counters ||
             (is_first_wave && summary.provisional_read)) {
    // The first wave may have visited a home before the confirmation of a task that ended during it.
    context_.trace_branch("wave_repeated");
  } else if (counters.sent_count != counters.received_count || counters.sent_hash != counters.received_hash) {
    is_complete_ = true;
    coordinator_.propose_outcome(
        {.state = RunState::failed,
         .text = SharedBytes(fmt::format("conservation_violated: {} task transfers with hash {:016x} were "
                                         "sent, and {} with hash {:016x} received",
                                         counters.sent_count, counters.sent_hash, counters.received_count,
                                         counters.received_hash))});
  } else if (summary.provisional_read && !is_witness_read_error(*summary.provisional_read)) {
    // R28: no task remains that could confirm the value.
    is_complete_ = true;
    coordinator_.propose_outcome({.state = RunState::failed, .text = SharedBytes(*summary.provisional_read)});
  } else if (summary.omits_results && !context_.get_view().is_phase_complete) {
    // R18: a collection outlives views, and any later view could make a result move past it.
    is_complete_ = true;
    coordinator_.propose_phase_completion();
  } else {
    is_complete_ = true;
    final_summary_ = summary;
    propose_outcome_when_ready(summary);
  }
}

std::optional<PhaseOutcome> TerminationDetector::poll_phase_outcome(const Summary& summary) {
  const PhaseDescriptor& phase = context_.get_view().phase;
  const SharedBytes& incumbent = summary.incumbent;
  if (!outcome_ || outcome_phase_index_ != phase.index || outcome_incumbent_ != incumbent) {
    const std::optional<SharedBytes> incumbent_part = final_incumbent_.poll_result_part(incumbent);
    if (!incumbent_part) {
      return std::nullopt;
    }
    std::optional<std::vector<SharedBytes>> parts =
        summary.omits_results ? collector_.poll_result_parts() : summary.results;
    const std::optional<Phase> completed_phase =
        phase.is_input_shared ? phase_values_.find_phase() : Phase{.index = phase.index};
    if (!parts || !completed_phase) {
      return std::nullopt;
    }
    if (!incumbent_part->empty()) {
      parts->push_back(*incumbent_part);
    }
    outcome_incumbent_ = incumbent;
    outcome_ = parts->size() == 1 ? application_.start_finishing_phase(*completed_phase, parts->front())
                                  : application_.start_finishing_parts(*completed_phase, std::move(*parts));
    outcome_phase_index_ = phase.index;
  }
  return context_.retry_unless_ready(outcome_());
}

void TerminationDetector::propose_outcome_when_ready(const Summary& summary) {
  const auto fail_job = [this](std::string cause) {
    final_summary_.reset();
    coordinator_.propose_outcome({.state = RunState::failed, .text = SharedBytes(std::move(cause))});
  };
  std::optional<PhaseOutcome> outcome;
  try {
    outcome = poll_phase_outcome(summary);
  } catch (const std::bad_alloc&) {
    return fail_job("result_too_large: the combined result does not fit in the coordinator's memory");
  } catch (const std::exception& error) {
    return fail_job(error.what());
  }
  if (!outcome) {
    return;
  }
  if (outcome->is_final && !has_completed_wave_) {  // The statistics and the checks need every shard.
    final_summary_.reset();
    is_complete_ = false;
    return context_.wake_at(context_.get_time());
  }
  if (outcome->is_final && summary.provisional_read) {  // R28: no set-up code remains to read the record.
    return fail_job(*summary.provisional_read);
  }
  const SharedBytes& output = outcome->output;
  if (output.size() > max_value_size) {
    return fail_job(fmt::format("result_too_large: the result or round has {} bytes, and the limit is {}",
                                output.size(), max_value_size));
  }
  // R133: the solution file of a later run may be at the same path.
  if (outcome->is_final && summary.has_clients && summary.solutions.size > 0 &&
      context_.get_view().find_directory_holder() == nullptr) {
    directory_deadline_ =
        std::min(directory_deadline_, context_.get_time() + context_.get_settings().recovery_timeout);
    if (!context_.is_due(directory_deadline_)) {
      return context_.trace_branch("publication_awaits_directory");
    }
    final_summary_.reset();
    return coordinator_.propose_outcome(
        {.state = RunState::lost,
         .text = SharedBytes("no member has the job directory, which a job with clients needs to publish its "
                             "solution file"),
         .may_continue = true});
  }
  const std::optional<ValueHandle> handle = phase_values_.poll_output_handle(output);
  if (!handle || (outcome->is_final && !solutions_.poll_publication(summary.solutions))) {
    return;
  }
  if (outcome->is_final) {
    coordinator_.propose_outcome({.state = RunState::finished,
                                  .text = handle->inline_bytes,
                                  .result_id = handle->id,
                                  .statistics = summary.statistics,
                                  .solutions = summary.solutions,
                                  .are_solutions_verified = solutions_.is_file_verified(),
                                  .has_clients = summary.has_clients});
  } else {
    const std::uint64_t index = context_.get_view().phase.index + 1;
    coordinator_.propose_phase(
        {.index = index, .input = *handle, .is_input_shared = application_.is_input_shared(index)});
  }
  final_summary_.reset();
  outcome_ = {};
}

}  // namespace lifeline::detail
