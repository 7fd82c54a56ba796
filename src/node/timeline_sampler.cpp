#include "node/timeline_sampler.hpp"

#include <algorithm>
#include <charconv>

#include "wire/hash.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration max_sample_interval = std::chrono::seconds(5);
/// Between its limits, the interval is this fraction of the time for which the initiator has been a member.
constexpr int samples_per_age = 20;

/// A sample costs every member a few packets, so a large job takes fewer.
Duration get_min_sample_interval(const View& view) {
  return std::chrono::milliseconds(20) * std::clamp<std::int64_t>(std::ssize(view.members), 5, 100);
}

/// Returns nothing unless `json_text` is a number.
std::optional<double> parse_chart_value(std::string_view json_text) {
  double value = 0;
  const bool is_number =
      std::from_chars(json_text.data(), json_text.data() + json_text.size(), value).ec == std::errc();
  return is_number ? std::optional(value) : std::nullopt;
}

std::uint64_t hash_shard_id(ShardId id) {
  return hash_pair(to_number(id), 1);
}

}  // namespace

TimelineSampler::TimelineSampler(MemberContext& context, Messenger& messenger, const TaskService& tasks,
                                 const Workers& workers, BoundTracker& bound_tracker,
                                 TimelineObserver* observer)
    : context_(context),
      tasks_(tasks),
      workers_(workers),
      bound_tracker_(bound_tracker),
      observer_(observer),
      wave_(context, messenger, *this),
      start_time_(context.get_time()) {}

void TimelineSampler::on_view(const TreePosition& position) {
  if (observer_ != nullptr) {
    observer_->set_job(context_.get_job());
  }
  wave_.on_view(position, 0);
  const View& view = context_.get_view();
  const Member* holder = view.find_directory_holder();
  is_initiator_ = (holder != nullptr ? *holder : view.members.front()).id == context_.get_self();
  if (!last_sample_ || last_sample_->join_count != to_number(view.last_node_id) ||
      last_sample_->node_count != view.members.size()) {
    next_wave_time_ = std::min(next_wave_time_, last_sample_time_ + get_min_sample_interval(view));
  }
}

void TimelineSampler::poll() {
  const std::optional<ProgressReport>& report = bound_tracker_.get_report();
  if (is_initiator_ && observer_ != nullptr && report &&
      std::exchange(observed_sequence_, report->sequence) != report->sequence) {
    if (std::exchange(observed_progress_, report->progress) != report->progress) {
      observer_->on_search_report(*report);
    }
  }
  if (is_initiator_ && observer_ != nullptr && report && !report->progress.instances.empty()) {
    bound_tracker_.set_stored_result(observer_->get_stored_result());
  }
  if (is_initiator_ && observer_ != nullptr && !wave_.is_running() && context_.is_due(next_wave_time_)) {
    start_wave();
  }
  wave_.poll();
}

void TimelineSampler::start_wave() {
  const View& view = context_.get_view();
  deleted_statistics_ = view.deleted_totals.statistics;
  expected_shard_hash_ = 0;
  for (const ShardConfig& shard : view.shards) {
    expected_shard_hash_ +=
        shard.kind == ShardKind::tasks && !shard.replicas.empty() ? hash_shard_id(shard.id) : 0;
  }
  wave_.start_wave({.previous_sample = last_sample_, .next_shard_id = view.next_shard_id});
}

std::optional<TimelineSampler::Summary> TimelineSampler::summarize_node(const Query& query) {
  if (observer_ != nullptr && query.previous_sample &&
      (!last_sample_ || last_sample_->unix_time_ns != query.previous_sample->unix_time_ns)) {
    last_sample_ = query.previous_sample;
    observer_->on_sample(*last_sample_, false);
  }
  ClusterTotals totals{
      .busy_worker_count = workers_.get_load().busy_worker_count,
      .unpublished_worker_ns = tasks_.get_unpublished_worker_ns(),
      .oldest_task_age_ns = static_cast<std::uint64_t>(workers_.get_oldest_task_age().count())};
  std::uint64_t shard_hash = 0;
  for (const auto& [shard, statistics] : tasks_.get_committed_statistics()) {
    if (shard < query.next_shard_id) {
      totals.work.merge(statistics);
      shard_hash += hash_shard_id(shard);
    }
  }
  return Summary{.totals = totals, .shard_hash = shard_hash};
}

TimelineSampler::Summary TimelineSampler::combine_summaries(const std::vector<Summary>& summaries) {
  ClusterTotals totals;
  std::uint64_t total_hash = 0;
  for (const auto& [summary, shard_hash] : summaries) {
    total_hash += shard_hash;
    totals.busy_worker_count += summary.busy_worker_count;
    totals.work.merge(summary.work);
    totals.unpublished_worker_ns += summary.unpublished_worker_ns;
    totals.oldest_task_age_ns = std::max(totals.oldest_task_age_ns, summary.oldest_task_age_ns);
  }
  return {.totals = totals, .shard_hash = total_hash};
}

void TimelineSampler::on_wave_complete(const Query& /*query*/, const Summary& summary) {
  if (!is_initiator_ || summary.shard_hash != expected_shard_hash_) {
    context_.trace_branch("timeline_wave_discarded");
    return context_.wake_at(context_.get_time());
  }
  const View& view = context_.get_view();
  TimelineSample sample{.unix_time_ns = observer_->get_unix_time_ns(),
                        .run_number = context_.get_job().run_number,
                        .node_count = static_cast<std::uint32_t>(view.members.size()),
                        .join_count = to_number(view.last_node_id),
                        .crash_count = view.crash_count,
                        .totals = summary.totals};
  sample.totals.work.merge(deleted_statistics_);
  for (const Member& member : view.members) {
    sample.worker_count += member.process.worker_count;
  }
  if (observed_progress_) {
    sample.incumbent_value = parse_chart_value(observed_progress_->value);
    sample.proven_bound = parse_chart_value(observed_progress_->proven_bound);
  }
  last_sample_ = sample;
  last_sample_time_ = context_.get_time();
  next_wave_time_ = context_.schedule_after(std::clamp((last_sample_time_ - start_time_) / samples_per_age,
                                                       get_min_sample_interval(view), max_sample_interval));
  observer_->on_sample(sample, true);
}

}  // namespace lifeline::detail
