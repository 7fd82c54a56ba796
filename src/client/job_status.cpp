#include "client/job_status.hpp"

#include <algorithm>
#include <set>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration member_timeout = 1s;
constexpr Duration task_rate_window = 3s;
constexpr unsigned max_attempt_count = 4;

template <typename GetValue>
std::uint64_t sum_over_nodes(const std::vector<MemberStatus>& members, const GetValue& get_value) {
  std::uint64_t sum = 0;
  for (const MemberStatus& member : members) {
    sum += member.node ? get_value(*member.node) : 0;
  }
  return sum;
}

}  // namespace

JobStatus make_final_status(const JobEnd& end) {
  if (const auto* result = std::get_if<ResultDocument>(&end)) {
    return {.state = result->state,
            .cause = result->error,
            .invocation = result->fingerprints.invocation,
            .epoch = result->epoch,
            .work = {.task_count = result->task_count}};
  }
  return {.state = RunState::suspended, .cause = std::get<RunEnd>(end).cause};
}

std::string_view MemberStatus::get_state_name() const {
  if (member.is_leaving) {
    return "leaving";
  }
  return node ? "active" : "unreachable";
}

void JobStatus::add_search_report(const std::optional<ProgressReport>& report) {
  if (report && (!search_report || report->get_version() > search_report->get_version())) {
    search_report = report;
    search_report->progress.ended_instances.clear();  // They are on their way to `instances.jsonl`.
  }
}

SearchProgress JobStatus::get_search_progress() const {
  return search_report ? search_report->progress : SearchProgress{.value = incumbent_value.value_or("")};
}

std::uint64_t JobStatus::get_worker_count() const {
  std::uint64_t worker_count = 0;
  for (const MemberStatus& status : members) {
    worker_count += status.member.process.worker_count;
  }
  return worker_count;
}

std::uint64_t JobStatus::get_busy_worker_count() const {
  return sum_over_nodes(members, [](const NodeStatus& node) { return node.load.busy_worker_count; });
}

std::uint64_t JobStatus::get_rejected_message_count() const {
  return sum_over_nodes(members, [](const NodeStatus& node) { return node.rejected_message_count; });
}

double JobStatus::get_repeated_work_fraction() const {
  return work.get_repeated_fraction(
      sum_over_nodes(members, [](const NodeStatus& node) { return node.unpublished_worker_ns; }));
}

const MemberStatus* JobStatus::find_member_with_oldest_task() const {
  const auto get_age = [](const MemberStatus& member) {
    return member.node ? member.node->oldest_task_age : Duration();
  };
  const auto member = std::ranges::max_element(members, {}, get_age);
  return member != members.end() && get_age(*member) > Duration() ? &*member : nullptr;
}

JobStatus StatusCollector::collect_status(Duration timeout) {
  JobStatus status = collect_once(timeout);
  // A shard that changes its primary during a collection is reported by neither node.
  for (unsigned attempt = 1; attempt < max_attempt_count && status.unreported_shard_count > 0; ++attempt) {
    const Time start_time = get_monotonic_time();
    if (std::ranges::count(status.members, "unreachable", &MemberStatus::get_state_name) > 0 ||
        client_->follow_job(10ms * attempt, timeout)) {
      break;
    }
    status = collect_once(timeout);
    if (get_monotonic_time() - start_time >= member_timeout) {
      break;
    }
  }
  if (status.run) {
    add_rates(status);
    add_progress(status);
  }
  return status;
}

JobStatus StatusCollector::collect_once(Duration timeout) {
  JobStatus status{.run = client_->fetch_description(timeout)};
  if (!status.run) {
    return make_final_status(*client_->get_end());
  }
  const View& view = status.run->view;
  status.epoch = view.epoch;
  status.invocation = status.run->invocation;
  if (view.has_ended() && !view.outcome.has_clients) {  // R133: only the stored result finishes such a job.
    return {
        .state = view.outcome.state == RunState::lost ? RunState::suspended : view.outcome.state,
        .cause = std::string(view.outcome.state == RunState::finished ? "" : view.outcome.text.get_view()),
        .epoch = view.epoch,
        .work = view.outcome.statistics};
  }
  if (std::exchange(run_id_, view.run_id) != view.run_id) {
    shard_statistics_.clear();
    recent_statistics_.clear();
    phase_index_ = UINT64_MAX;
  }
  if (std::exchange(phase_index_, view.phase.index) != view.phase.index) {
    progress_estimator_ = {};
    progress_.reset();
    phase_start_task_count_.reset();
  }
  std::vector<Address> addresses;
  addresses.reserve(view.members.size());
  for (const Member& member : view.members) {
    addresses.push_back(member.process.address);
  }
  const auto replies = client_->ask_members(
      addresses, StatusRequest{.estimates_progress = estimates_progress_}, member_timeout);
  std::set<ShardId> reported_shards;
  for (const Member& member : view.members) {
    status.members.push_back({.member = member});
    const auto reply = replies.find(member.process.address);
    if (reply == replies.end() || reply->second.node.id != member.id) {
      continue;
    }
    status.members.back().node = reply->second.node;
    status.members.back().remaining_task_count = reply->second.remaining_task_count;
    status.incumbent_value =
        status.incumbent_value ? status.incumbent_value : reply->second.node.incumbent_value;
    status.add_search_report(reply->second.node.search_report);
    status.snapshot_age = std::max(status.snapshot_age, reply->second.node.snapshot_age);
    for (const auto& [shard, statistics] : reply->second.node.shard_statistics) {
      reported_shards.insert(shard);
      if (statistics.task_count >= shard_statistics_[shard].task_count) {
        shard_statistics_[shard] = statistics;
      }
    }
  }
  std::erase_if(shard_statistics_, [&](const auto& entry) { return view.is_shard_deleted(entry.first); });
  status.work = view.deleted_totals.statistics;
  for (const auto& [shard, statistics] : shard_statistics_) {
    status.work.merge(statistics);
  }
  status.unreported_shard_count = std::ranges::count_if(view.shards, [&](const ShardConfig& shard) {
    return shard.kind == ShardKind::tasks && !reported_shards.contains(shard.id);
  });
  return status;
}

void StatusCollector::add_rates(JobStatus& status) {
  const Time now = get_monotonic_time();
  while (recent_statistics_.size() > 1 && now - recent_statistics_.begin()->first > task_rate_window) {
    recent_statistics_.erase(recent_statistics_.begin());
  }
  if (!recent_statistics_.empty()) {
    const auto& [time, work] = *recent_statistics_.begin();
    status.tasks_per_second =
        static_cast<double>(status.work.task_count - work.task_count) / to_seconds(now - time);
    if (status.work.granted_worker_ns > work.granted_worker_ns) {
      // A task's time is committed when it ends, so it can exceed the time granted in the window.
      status.recent_efficiency =
          std::min(static_cast<double>(status.work.busy_worker_ns - work.busy_worker_ns) /
                       static_cast<double>(status.work.granted_worker_ns - work.granted_worker_ns),
                   1.0);
    }
  }
  recent_statistics_[now] = status.work;
}

void StatusCollector::add_progress(JobStatus& status) {
  // The tool knows only the tasks of a later round that were committed since it first saw that round.
  if (!phase_start_task_count_) {
    phase_start_task_count_ = status.run->view.phase.index > 1 ? status.work.task_count : 0;
  }
  double remaining_task_count = 0;
  std::uint64_t reporting_worker_count = 0;
  for (const MemberStatus& member : status.members) {
    remaining_task_count += member.remaining_task_count.value_or(0);
    reporting_worker_count += member.remaining_task_count ? member.member.process.worker_count : 0;
  }
  const auto reporting_share =
      static_cast<double>(reporting_worker_count) / static_cast<double>(status.get_worker_count());
  if (reporting_share > 0.5 && status.unreported_shard_count == 0) {
    progress_ = progress_estimator_.add_sample(get_monotonic_time(),
                                               status.work.task_count - *phase_start_task_count_,
                                               remaining_task_count / reporting_share);
  }
  status.estimates_progress = estimates_progress_;
  status.progress = progress_;
}

}  // namespace lifeline::detail
