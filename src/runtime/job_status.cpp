#include "runtime/job_status.hpp"

#include <algorithm>
#include <set>

#include "runtime/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration member_timeout = 1s;
constexpr Duration task_rate_window = 3s;
constexpr unsigned max_attempt_count = 4;

JobStatus make_final_status(const JobEnd& end) {
  if (const auto* result = std::get_if<ResultDocument>(&end)) {
    return {.state = result->state,
            .cause = result->error,
            .epoch = result->epoch,
            .work = {.task_count = result->task_count}};
  }
  return {.state = RunState::suspended, .cause = std::get<RunEnd>(end).cause};
}

template <typename GetValue>
std::uint64_t sum_over_nodes(const std::vector<MemberStatus>& members, const GetValue& get_value) {
  std::uint64_t sum = 0;
  for (const MemberStatus& member : members) {
    sum += member.node ? get_value(*member.node) : 0;
  }
  return sum;
}

}  // namespace

std::optional<std::string> find_snapshot_obstacle(const View& view) {
  if (!view.has_shared_directory()) {
    return "a node that was started with --seed does not share the job directory";
  }
  if (std::ranges::any_of(view.shards, [](const ShardConfig& shard) { return shard.replicas.empty(); })) {
    return "a shard has no reachable replica";
  }
  return std::nullopt;
}

std::string_view MemberStatus::get_state_name() const {
  if (member.is_leaving) {
    return "leaving";
  }
  return node ? "active" : "unreachable";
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
  add_task_rate(status);
  return status;
}

JobStatus StatusCollector::collect_once(Duration timeout) {
  JobStatus status{.run = client_->fetch_description(timeout)};
  if (!status.run) {
    return make_final_status(*client_->get_end());
  }
  const View& view = status.run->view;
  status.epoch = view.epoch;
  if (view.has_ended()) {
    return {
        .state = view.outcome.state == RunState::lost ? RunState::suspended : view.outcome.state,
        .cause = std::string(view.outcome.state == RunState::finished ? "" : view.outcome.text.get_view()),
        .epoch = view.epoch,
        .work = view.outcome.statistics};
  }
  if (std::exchange(run_id_, view.run_id) != view.run_id) {
    shard_statistics_.clear();
    recent_task_counts_.clear();
  }
  std::vector<Address> addresses;
  addresses.reserve(view.members.size());
  for (const Member& member : view.members) {
    addresses.push_back(member.process.address);
  }
  const auto replies = client_->ask_members(addresses, StatusRequest{}, member_timeout);
  std::set<ShardId> reported_shards;
  for (const Member& member : view.members) {
    status.members.push_back({.member = member});
    const auto reply = replies.find(member.process.address);
    if (reply == replies.end() || reply->second.node.id != member.id) {
      continue;
    }
    status.members.back().node = reply->second.node;
    status.snapshot_age = std::max(status.snapshot_age, reply->second.snapshot_age);
    for (const auto& [shard, statistics] : reply->second.node.shard_statistics) {
      reported_shards.insert(shard);
      if (statistics.task_count >= shard_statistics_[shard].task_count) {
        shard_statistics_[shard] = statistics;
      }
    }
  }
  for (const auto& [shard, statistics] : shard_statistics_) {
    status.work.merge(statistics);
  }
  status.unreported_shard_count = std::ranges::count_if(view.shards, [&](const ShardConfig& shard) {
    return shard.kind == ShardKind::tasks && !reported_shards.contains(shard.id);
  });
  return status;
}

void StatusCollector::add_task_rate(JobStatus& status) {
  if (!status.run) {
    return;
  }
  const Time now = get_monotonic_time();
  while (recent_task_counts_.size() > 1 && now - recent_task_counts_.begin()->first > task_rate_window) {
    recent_task_counts_.erase(recent_task_counts_.begin());
  }
  if (!recent_task_counts_.empty()) {
    const auto& [time, task_count] = *recent_task_counts_.begin();
    status.tasks_per_second =
        static_cast<double>(status.work.task_count - task_count) / to_seconds(now - time);
  }
  recent_task_counts_[now] = status.work.task_count;
}

}  // namespace lifeline::detail
