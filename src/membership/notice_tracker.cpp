// R31: A leaver keeps its primaries and their contents for the expected write time of a snapshot, if that is
// above 0.1 s, and for at most 1 s. Without it, the notices of one reclaim arrive over some time, and the
// last node must write the whole job.
//
// R61: A join request is ignored once its process has announced the leave of that membership. Without it, a
// delayed copy of the request admits a process that has exited, which then counts as a crash.
//
// R93: A leaver whose notice ends before the final snapshot exits alone if the members with later notices
// keep the quorum and every shard. Without it, one early notice ends the final snapshot of all others.
#include "membership/notice_tracker.hpp"

#include <algorithm>
#include <ranges>

#include "membership/view_dependence.hpp"

namespace lifeline::detail {
namespace {

using std::chrono::milliseconds;

/// Assumed for the state that no snapshot has measured yet. It equals 10 MB/s.
constexpr Duration write_time_per_byte = std::chrono::nanoseconds(100);

/// Below this write time, a few nodes can write the shares of all.
constexpr Duration min_retention_period = milliseconds(100);
constexpr Duration max_retention_period = milliseconds(1000);

/// Copies of this size can fill the links, so that each view takes a second or more.
constexpr std::uint64_t min_large_copy_bytes = std::uint64_t{4} << 20U;

/// Far longer than a request stays in the queues of members that are not evicted.
constexpr int former_request_lease_count = 30;

std::uint64_t count_copied_bytes(const View& view) {
  std::uint64_t byte_count = 0;
  for (const ShardConfig& shard : view.shards) {
    byte_count += shard.memory_bytes * shard.learners.size();
  }
  return byte_count;
}

std::uint64_t count_bytes_per_member(const View& view) {
  std::uint64_t byte_count = 0;
  for (const ShardConfig& shard : view.shards) {
    byte_count += shard.memory_bytes;
  }
  return byte_count / std::max<std::size_t>(view.members.size(), 1);
}

}  // namespace

void NoticeTracker::on_view(const View& view, Time now, Duration lease) {
  while (!former_requests_.empty() && former_requests_.front().expiry_time < now) {
    former_requests_.pop_front();
  }
  std::erase_if(notices_, [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
  for (const Member& member : view.members) {
    const ProcessInfo& process = member.process;
    const bool is_new_notice =
        member.is_leaving &&
        notices_.try_emplace(member.id, Notice{.time = now, .exit_deadline = now + process.leave_timeout})
            .second;
    // R152: an evicted replica is admitted as a leaver, so it may not know its id, and may need its request.
    if (is_new_notice && !(process.has_notice && process.previous_id != NodeId::none)) {
      former_requests_.push_back(
          {process.nonce, process.previous_id, now + (former_request_lease_count * lease)});
    }
  }
  has_large_copies_ = count_copied_bytes(view) >= min_large_copy_bytes;
  const std::uint64_t byte_count = count_bytes_per_member(view);
  if (view.recovery.saved_snapshot > saved_snapshot_ && view.recovery.saved_snapshot == started_snapshot_) {
    saved_duration_ = now - snapshot_start_time_;
    saved_bytes_ = byte_count;
  }
  saved_snapshot_ = view.recovery.saved_snapshot;
  is_writing_ = view.recovery.has_running_snapshot() && !view.has_seed_member();
  if (view.recovery.started_snapshot > started_snapshot_) {
    started_snapshot_ = view.recovery.started_snapshot;
    snapshot_start_time_ = now;
  }
  const auto added_bytes = static_cast<std::int64_t>(byte_count - std::min(byte_count, saved_bytes_));
  // The write time of members without the directory depends on their writer, and not on who holds the shards.
  expected_write_time_ =
      view.has_seed_member() ? Duration{} : saved_duration_ + added_bytes * write_time_per_byte;
}

bool NoticeTracker::has_left_since_request(const ProcessInfo& process) const {
  return std::ranges::any_of(former_requests_, [&](const FormerRequest& request) {
    return request.nonce == process.nonce && request.previous_id >= process.previous_id;
  });
}

Time NoticeTracker::get_notice_time(NodeId leaver, Time now) const {
  const auto notice = notices_.find(leaver);
  return notice == notices_.end() ? now : notice->second.time;
}

Time NoticeTracker::get_vote_end_time(const Member& leaver, Time now) const {
  return get_notice_time(leaver.id, now) + leaver.process.leave_timeout * (has_large_copies_ ? 2 : 3) / 4;
}

Time NoticeTracker::get_retention_end_time(const Member& leaver, Time now) const {
  const Time notice_time = get_notice_time(leaver.id, now);
  const Duration write_time =
      std::max(expected_write_time_, is_writing_ ? notice_time - snapshot_start_time_ : Duration{});
  if (write_time < min_retention_period) {
    return notice_time;
  }
  return notice_time + std::min({write_time, max_retention_period, leaver.process.leave_timeout / 10});
}

bool NoticeTracker::has_overdue_leave(Time now) const {
  return std::ranges::any_of(std::views::values(notices_), [now](const Notice& notice) {
    return 5 * (now - notice.time) >= notice.exit_deadline - notice.time;
  });
}

bool NoticeTracker::has_time_for_new_snapshot(Time now) const {
  // Unless an earlier snapshot took longer, the running one is assumed to be half written.
  const Time end_time = now + std::max(saved_duration_, 2 * (now - snapshot_start_time_));
  return std::ranges::all_of(notices_,
                             [&](const auto& entry) { return end_time < entry.second.exit_deadline; });
}

bool NoticeTracker::can_outlast_leaver(const View& view, const Member& leaver) const {
  const auto own_notice = notices_.find(leaver.id);
  return own_notice != notices_.end() && can_continue_with(view, [&](NodeId id) {
           const auto notice = notices_.find(id);
           return notice == notices_.end() ||
                  notice->second.exit_deadline >
                      own_notice->second.exit_deadline + leaver.process.leave_timeout / 5;
         });
}

}  // namespace lifeline::detail
