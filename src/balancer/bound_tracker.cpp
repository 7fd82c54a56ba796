#include "balancer/bound_tracker.hpp"

#include "tasks/task_machine.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_interval = 10ms;
constexpr Duration final_report_timeout = 250ms;
/// Between its limits, the interval is this fraction of the time for which the initiator has been a member.
constexpr int reports_per_age = 20;
/// Keeps the results that a node sends below 250 kB/s.
constexpr Duration interval_per_result_byte = 4us;
/// A longer list of solutions is abridged. The last report of a run is all that its user gets.
constexpr std::size_t max_report_size = std::size_t{4} << 20U;
constexpr std::size_t max_final_report_size = std::size_t{64} << 20U;
constexpr Duration large_final_report_timeout = 5s;

/// Runs user code. Its exception is ignored here, since the end of the phase runs the same code and reports
/// it.
bool try_user_code(const auto& function) {
  try {
    const UserCodeScope scope;
    function();
    return true;
  } catch (...) {
    return false;
  }
}

/// Restarts the shard's record of its transfers with those that are still in its outboxes.
void restart_sent_bound(const View& view, const Primary& primary) {
  TaskMachine& machine = get_task_machine(primary);
  machine.clear_sent_bound();
  for (const auto& [target, outbox] : primary.get_replica().get_channels().outboxes) {
    if (const ShardConfig* config = view.find_shard(target);
        config != nullptr && config->kind == ShardKind::tasks) {
      for (const OutboxItem& item : outbox) {
        machine.record_sent_payload(decode<TaskPayload>(item.payload));
      }
    }
  }
}

void add_shard(const View& view, const Primary& primary, BoundTracker::Summary& summary) {
  const TaskMachine& machine = get_task_machine(primary);
  const bool lacks_root_chunk = primary.get_config().id == view.starting_shard &&
                                machine.get_summary().started_phase_count <= view.phase.index;
  const std::optional<BoundRank> sent_bound = machine.get_sent_bound();
  if (lacks_root_chunk || !sent_bound) {
    return;
  }
  ++summary.shard_count;
  summary.task_count += machine.get_summary().totals.statistics.task_count;
  summary.pending_bound = std::min(summary.pending_bound, *sent_bound);
  for (const auto& [id, chunk] : machine.get_chunks()) {
    summary.pending_bound = std::min(summary.pending_bound, read_chunk_bound(chunk.bytes.get_view()));
  }
}

}  // namespace

BoundTracker::BoundTracker(MemberContext& context, Messenger& messenger, Replication& replication,
                           const ObjectGateway& gateway, std::shared_ptr<const ProgressReporter> reporter,
                           std::function<std::optional<Phase>()> find_phase)
    : context_(context),
      replication_(replication),
      gateway_(gateway),
      reporter_(std::move(reporter)),
      find_phase_(std::move(find_phase)),
      wave_(context, messenger, *this),
      strand_(context.get_environment().get_executor()),
      start_time_(context.get_time()) {}

void BoundTracker::on_view(const TreePosition& position, bool is_initiator) {
  wave_.on_view(position);
  is_initiator_ = is_initiator;
  const View& view = context_.get_view();
  if (std::exchange(snapshot_, view.recovery.started_snapshot) != view.recovery.started_snapshot) {
    snapshot_epoch_ = view.epoch;
    final_report_start_time_ = never;
  }
}

void BoundTracker::set_stored_result(SharedBytes result) {
  has_new_stored_result_ |= result != stored_result_;
  stored_result_ = std::move(result);
}

bool BoundTracker::poll_final_report() {
  final_report_start_time_ = std::min(final_report_start_time_, context_.get_time());
  const Duration timeout = result_size_ > piece_bytes ? large_final_report_timeout : final_report_timeout;
  return !reporter_ || reported_epoch_ >= snapshot_epoch_ ||
         context_.is_due(final_report_start_time_ + timeout);
}

void BoundTracker::poll() {
  if (!reporter_) {
    return;
  }
  strand_.run_completions();
  if (is_initiator_ && !wave_.is_running() && strand_.has_finished(strand_.get_last_ticket()) &&
      context_.is_due(last_wave_time_ + get_interval())) {
    has_new_stored_result_ = false;
    wave_.start_wave({.is_second_wave = false,
                      .reported_epoch = reported_epoch_,
                      .stored_result = {},
                      .result_size = result_size_});
  }
  wave_.poll();
}

Duration BoundTracker::get_interval() const {
  const View& view = context_.get_view();
  if (view.is_stopping() && reported_epoch_ < snapshot_epoch_) {
    return min_interval;
  }
  const Duration max_interval =
      view.is_stopping() ? min_interval : 10ms * std::clamp<std::int64_t>(std::ssize(view.members), 25, 100);
  // What was stored is not sent again, so it needs no pause.
  return std::clamp((last_wave_time_ - start_time_) / reports_per_age, min_interval, max_interval) +
         (interval_per_result_byte * static_cast<std::int64_t>(has_new_stored_result_ ? 0 : result_size_));
}

std::optional<BoundTracker::Summary> BoundTracker::summarize_node(const Query& query) {
  if (std::exchange(reported_epoch_, std::max(reported_epoch_, query.reported_epoch)) <
      query.reported_epoch) {
    context_.wake_at(context_.get_time());
  }
  if (!query.is_second_wave) {
    result_size_ = query.result_size;
    read_summary_.reset();
    Summary summary;
    for (const Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
      if (primary->is_serving()) {
        restart_sent_bound(context_.get_view(), *primary);
        ++summary.shard_count;
      }
    }
    return summary;
  }
  if (!read_summary_) {
    read_summary_ = read_shards();
    if (read_summary_ && !query.stored_result.empty()) {
      read_summary_->results.push_back(query.stored_result);
    }
  }
  // A busy shard always has some uncommitted entry, so the answer waits only for those that it has read.
  for (const auto& [shard, index] : read_indices_) {
    if (const Primary* primary = replication_.find_serving_primary(shard);
        primary == nullptr || primary->get_replica().get_commit_index() < index) {
      return std::nullopt;
    }
  }
  return read_summary_ ? std::optional(std::move(*std::exchange(read_summary_, nullptr))) : std::nullopt;
}

std::unique_ptr<BoundTracker::Summary> BoundTracker::read_shards() {
  const View& view = context_.get_view();
  read_indices_.clear();
  Summary summary;
  for (Primary* primary : replication_.get_primaries(ShardKind::tasks)) {
    if (!primary->is_serving()) {
      continue;
    }
    std::optional<SharedBytes> result =
        context_.retry_unless_ready(get_task_machine(*primary).poll_encoded_result(view.phase.index));
    if (!result) {
      return nullptr;
    }
    summary.results.push_back(std::move(*result));
    add_shard(view, *primary, summary);
    read_indices_.emplace_back(primary->get_config().id, primary->get_replica().get_last_index());
    primary->release_entries();
  }
  return std::make_unique<Summary>(std::move(summary));
}

PendingValue<BoundTracker::Summary> BoundTracker::combine_summaries(std::vector<Summary> summaries) {
  const auto total = std::make_shared<Summary>();
  for (Summary& summary : summaries) {
    total->shard_count += summary.shard_count;
    total->task_count += summary.task_count;
    total->pending_bound = std::min(total->pending_bound, summary.pending_bound);
    std::ranges::move(summary.results, std::back_inserter(total->results));
  }
  if (total->results.empty()) {
    return make_ready_value(*total);
  }
  // The record has the best solution up to a checkpoint interval earlier than a result.
  strand_.post_operation([total, reporter = reporter_,
                          max_size =
                              context_.get_view().is_stopping() ? max_final_report_size : max_report_size,
                          incumbent = gateway_.find_record(make_address("incumbent"))] {
    Bytes result;
    if (!try_user_code([&] { result = reporter->abridge_results(total->results, incumbent, max_size); })) {
      *total = {};
    } else {
      total->results = {SharedBytes(std::move(result))};
    }
  });
  return [this, total, ticket = strand_.get_last_ticket()] {
    return strand_.has_finished(ticket) ? std::optional(*total) : std::nullopt;
  };
}

void BoundTracker::on_wave_complete(const Query& query, const Summary& summary) {
  last_wave_time_ = context_.get_time();
  const std::optional<Phase> phase = find_phase_();
  if (summary.shard_count != context_.get_view().count_task_shards() || !phase) {
    return;
  }
  query.is_second_wave ? start_report(*phase, summary)
                       : wave_.start_wave({.is_second_wave = true,
                                           .reported_epoch = reported_epoch_,
                                           .stored_result = stored_result_,
                                           .result_size = result_size_});
}

void BoundTracker::start_report(const Phase& phase, const Summary& summary) {
  const View& view = context_.get_view();
  const auto report = std::make_shared<ProgressReport>(
      ProgressReport{.run_number = context_.get_job().run_number,
                     .epoch = view.epoch,
                     .sequence = ++report_count_,
                     .task_count = summary.task_count + view.deleted_totals.statistics.task_count});
  const ProgressBounds bounds{summary.pending_bound,
                              report_ ? report_->progress.bound : BoundRank::unbounded};
  const SharedBytes result = summary.results.empty() ? SharedBytes() : summary.results.front();
  result_size_ = result.size();
  const auto compute_progress = [report, reporter = reporter_, phase, result, bounds] {
    try_user_code([&] { report->progress = reporter->report_progress(phase, result.get_view(), bounds); });
  };
  strand_.post_operation(compute_progress, 0, [this, report] {
    reported_epoch_ = report->epoch;
    if (!report_ || report->progress != SearchProgress{}) {  // A set-up phase knows nothing.
      report_ = std::move(*report);
      context_.trace_branch("progress_reported");
    }
  });
  context_.wake_at(context_.get_time());
}

}  // namespace lifeline::detail
