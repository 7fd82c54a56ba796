// R31: A leaver keeps its primaries and their contents for the expected write time of a snapshot, if that is
// above 0.1 s, and for at most 1 s. Without it, the notices of one reclaim arrive over some time, and the
// last node must write the whole job.
//
// R93: A leaver whose notice ends before the final snapshot exits alone if the members with later notices
// keep the quorum and every shard. Without it, one early notice ends the final snapshot of all others.
#include "membership/notice_tracker.hpp"

#include <algorithm>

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

void NoticeTracker::on_view(const View& view, Time now) {
  std::erase_if(notices_, [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
  for (const Member& member : view.members) {
    if (member.is_leaving) {
      notices_.try_emplace(member.id,
                           Notice{.time = now, .exit_deadline = now + member.process.leave_timeout});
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
