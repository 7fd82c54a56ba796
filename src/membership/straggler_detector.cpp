#include "membership/straggler_detector.hpp"

#include <fmt/format.h>

namespace lifeline::detail {
namespace {

constexpr double max_slow_cpu_ratio = 0.1;
/// A sample up to this share continues a streak, whose mean decides.
constexpr double max_streak_cpu_share = SpeedMeter::min_ample_cpu_share;
/// Higher than the CPU's, because a short test underestimates a fast link, and not a saturated one.
constexpr double max_slow_link_ratio = 0.25;

/// Stands for the neighbors' links in a job of two nodes: 1 Gbit/s.
constexpr double nominal_link_bytes_per_second = 125e6;

constexpr double megabits_per_byte = 8e-6;
constexpr std::size_t max_peer_count = 3;

/// One long pause is one sample, and says nothing about the speed afterwards.
constexpr std::uint32_t min_slow_sample_count = 3;
constexpr int max_comparison_period_count = 3;
constexpr int max_interval_period_count = 30;

bool has_slow_link(const SpeedSample& sample) {
  return sample.link && sample.link->echo_time >= SpeedMeter::min_slow_echo_time;
}

/// Returns the value that a majority of `neighbor_count` neighbors reach, if that many have replied.
template <typename Value, typename Compare>
std::optional<Value> find_median(std::vector<Value> values, std::size_t neighbor_count, Compare is_faster) {
  if (values.size() <= neighbor_count / 2) {
    return std::nullopt;
  }
  std::ranges::sort(values, is_faster);
  return values[neighbor_count / 2];
}

LinkSpeed find_median_link(const std::map<NodeId, SpeedReply>& replies) {
  std::vector<double> link_speeds;
  std::vector<Duration> echo_times;
  for (const SpeedReply& reply : std::views::values(replies)) {
    if (reply.link) {
      link_speeds.push_back(reply.link->bytes_per_second);
      echo_times.push_back(reply.link->echo_time);
    }
  }
  return {.echo_time = find_median(echo_times, replies.size(), std::less()).value_or(never),
          .bytes_per_second = find_median(link_speeds, replies.size(), std::greater()).value_or(0)};
}

}  // namespace

StragglerDetector::StragglerDetector(MemberContext& context, Messenger& messenger,
                                     const FailureDetector& detector,
                                     std::function<std::uint32_t()> count_running_workers)
    : context_(context),
      messenger_(messenger),
      detector_(detector),
      count_running_workers_(std::move(count_running_workers)),
      meter_(context, messenger) {
  messenger.register_handler(this, &StragglerDetector::on_request);
  messenger.register_handler(this, &StragglerDetector::on_reply);
}

/// A pause below the lease is tolerated, and so is slowness. A short lease does not shorten the noise.
Duration StragglerDetector::get_period() const {
  return std::max(context_.get_settings().lease, JobSettings().lease);
}

void StragglerDetector::Streak::add_sample(Duration sample_duration, bool is_slow) {
  *this = is_slow ? Streak{sample_count + 1, duration + sample_duration} : Streak();
}

/// Returns random working neighbors, responsive ones first. Connections to them exist already.
std::vector<NodeId> StragglerDetector::choose_peers(NodeId excluded_node) const {
  std::vector<NodeId> peers = detector_.get_watched_nodes();
  std::erase_if(peers, [&](NodeId id) {
    const Member* member = context_.get_view().find_member(id);
    return id == excluded_node || member == nullptr || !member->is_working();
  });
  for (std::size_t count = peers.size(); count > 1; --count) {
    std::swap(peers[count - 1], peers[context_.draw_index(count)]);
  }
  std::ranges::stable_partition(peers, [this](NodeId id) { return detector_.is_responsive(id); });
  peers.resize(std::min(peers.size(), max_peer_count));
  return peers;
}

void StragglerDetector::on_request(const Sender& sender, const SpeedRequest& request) {
  requesters_.insert(sender.id);
  if (request.tests_cpu) {
    meter_.start_cpu_test();
  }
  if (request.tests_link) {
    meter_.start_link_test(choose_peers(sender.id));
  }
}

void StragglerDetector::on_reply(const Sender& sender, const SpeedReply& reply) {
  if (!comparison_ || !comparison_->replies.contains(sender.id)) {
    return;
  }
  SpeedReply& known = comparison_->replies[sender.id];
  // A neighbor that stalls like this node has an occasional good sample, so the worst one counts.
  if (reply.cpu_share) {
    known.cpu_share = std::min(*reply.cpu_share, known.cpu_share.value_or(1));
  }
  known.is_link_slow = reply.is_link_slow;
  // Noise only slows a link test, so the best one counts.
  if (reply.link && (!known.link || reply.link->bytes_per_second > known.link->bytes_per_second)) {
    known.link = reply.link;
  }
}

void StragglerDetector::poll() {
  const std::optional<SpeedSample> sample = meter_.poll([this] { return choose_peers(); });
  if (!sample || cause_) {
    return;
  }
  for (const NodeId requester : std::exchange(requesters_, {})) {
    messenger_.send(requester, SpeedReply{.cpu_share = sample->cpu_share,
                                          .link = sample->completed_link_test,
                                          .is_link_slow = has_slow_link(*sample)});
  }
  const Time now = context_.get_time();
  if (now < next_comparison_time_) {
    return;
  }
  continue_comparison(*sample);
  if (sample->has_late_echo && now >= next_link_test_time_) {
    next_link_test_time_ = now + get_period();
    meter_.start_link_test(choose_peers());
  }
}

void StragglerDetector::continue_comparison(const SpeedSample& sample) {
  const bool has_cpu_streak = comparison_ && comparison_->cpu.sample_count > 0;
  const double cpu_share = sample.cpu_share.value_or(1);
  const bool is_cpu_slow = cpu_share < (has_cpu_streak ? max_streak_cpu_share : max_slow_cpu_ratio);
  const bool is_link_slow = has_slow_link(sample);
  const Duration echo_time = sample.link.value_or(LinkSpeed()).echo_time;
  const Duration new_echo_time =
      echo_time - std::exchange(counted_echo_time_, sample.completed_link_test ? Duration{} : echo_time);
  if (sample.link && !is_link_slow) {
    saturation_end_time_ = {};
  }
  if (!is_cpu_slow && !is_link_slow) {
    comparison_.reset();
    return;
  }
  if (!comparison_) {
    comparison_ = Comparison();
  }
  std::erase_if(comparison_->replies, [this](const auto& entry) {
    return context_.get_view().find_member(entry.first) == nullptr;
  });
  for (const NodeId peer : choose_peers()) {
    if (comparison_->replies.size() < max_peer_count) {
      comparison_->replies.try_emplace(peer);
    }
  }
  // A pause of all nodes is one long sample, which the neighbors' replies do not cover.
  const Duration cpu_sample_duration = std::min(sample.duration, get_period() / 2);
  comparison_->cpu.add_sample(cpu_sample_duration, is_cpu_slow);
  comparison_->link.add_sample(sample.duration, is_link_slow);
  comparison_->cpu_time =
      is_cpu_slow ? comparison_->cpu_time + from_seconds(cpu_share * to_seconds(cpu_sample_duration))
                  : Duration{};
  // A slow link still carries answers from everyone. Nodes that are cut off together hear only each other.
  const std::vector<NodeId> peers = choose_peers();
  const auto answer_count = std::ranges::count_if(
      peers, [&](NodeId peer) { return detector_.find_answer_age(peer).value_or(never) < sample.duration; });
  const bool has_answer = answer_count * 2 > std::ssize(peers);
  comparison_->answered_sample_count =
      is_link_slow ? comparison_->answered_sample_count + (has_answer ? 1 : 0) : 0;
  comparison_->running_worker_sum =
      is_link_slow ? comparison_->running_worker_sum + count_running_workers_() : 0;
  // One late echo that ends just after the start of a sample is not a second observation.
  const bool has_waited_for_echo = new_echo_time >= SpeedMeter::min_slow_echo_time;
  if (comparison_->answered_sample_count > 1 && has_waited_for_echo) {
    const auto slow_count =
        std::ranges::count(std::views::values(comparison_->replies), true, &SpeedReply::is_link_slow);
    const bool is_alone = comparison_->replies.size() > 1 ? slow_count * 2 < std::ssize(comparison_->replies)
                                                          : is_pair_limited_by_link(*sample.link);
    saturation_end_time_ = is_alone ? context_.get_time() + get_period() : Time{};
    saturated_speed_ = sample.link->bytes_per_second;
  }
  cause_ = find_cause(sample, has_waited_for_echo);
  if (cause_) {
    return;
  }
  // A slowdown of all links may have ended between this node's test and those of its neighbors. Their results
  // therefore count only if this link is still slow in the next sample.
  comparison_->neighbor_link = find_median_link(comparison_->replies);
  if (has_lasted(comparison_->cpu, max_comparison_period_count) ||
      has_lasted(comparison_->link, max_comparison_period_count)) {
    context_.trace_branch("slow_node_has_slow_neighbors");
    comparison_interval_ =
        std::clamp(2 * comparison_interval_, get_period(), get_period() * max_interval_period_count);
    next_comparison_time_ = context_.get_time() + comparison_interval_;
    comparison_.reset();
    return;
  }
  for (const NodeId peer : std::views::keys(comparison_->replies)) {
    messenger_.send(peer, SpeedRequest{.tests_cpu = is_cpu_slow, .tests_link = is_link_slow});
  }
  if (is_link_slow) {
    meter_.start_link_test(choose_peers());
  }
}

std::optional<std::string> StragglerDetector::find_eviction_cause() const {
  if (context_.get_time() >= saturation_end_time_) {
    return std::nullopt;
  }
  context_.trace_branch("saturation_explains_eviction");
  return fmt::format("its link was saturated at {:.1f} Mbit/s", saturated_speed_ * megabits_per_byte);
}

bool StragglerDetector::has_lasted(const Streak& streak, int period_count) const {
  return streak.sample_count >= min_slow_sample_count && streak.duration >= get_period() * period_count;
}

/// Two nodes have no third link to compare with. If theirs keeps more than half of the workers from running,
/// the voter is faster alone, whichever end has the fault.
bool StragglerDetector::is_pair_limited_by_link(const LinkSpeed& link) const {
  const View& view = context_.get_view();
  const std::uint32_t worker_count = view.find_member(context_.get_self())->process.worker_count;
  return view.members.size() == 2 && !view.is_voter(context_.get_self()) &&
         link.bytes_per_second < max_slow_link_ratio * nominal_link_bytes_per_second &&
         2 * comparison_->running_worker_sum < worker_count * comparison_->link.sample_count;
}

std::optional<std::string> StragglerDetector::find_cause(const SpeedSample& sample,
                                                         bool has_waited_for_echo) const {
  std::vector<double> cpu_shares;
  for (const SpeedReply& reply : std::views::values(comparison_->replies)) {
    if (reply.cpu_share) {
      cpu_shares.push_back(*reply.cpu_share);
    }
  }
  const auto& [replies, cpu, link, answered_sample_count, running_worker_sum, cpu_time, neighbor_link] =
      *comparison_;
  const double cpu_share = find_median(cpu_shares, replies.size(), std::greater()).value_or(0);
  // The samples of an overloaded cluster vary too much for a short comparison.
  const int cpu_period_count = cpu_share < max_streak_cpu_share ? max_comparison_period_count : 1;
  if (has_lasted(cpu, cpu_period_count) && cpu_time < max_slow_cpu_ratio * cpu_share * cpu.duration) {
    return fmt::format("it got {:.1f}% of the CPU time that it needed, and its neighbors {:.0f}%",
                       100 * to_seconds(cpu_time) / to_seconds(cpu.duration), 100 * cpu_share);
  }
  // A busy node's link has a long echo time, and an idle node's link among busy ones has little traffic.
  const auto [echo_time, link_speed] = neighbor_link;
  if (!has_lasted(link, 1) || answered_sample_count < min_slow_sample_count || !sample.link ||
      !has_waited_for_echo) {
    return std::nullopt;
  }
  if (is_pair_limited_by_link(*sample.link)) {
    return fmt::format("its link to the only other node carried {:.1f} Mbit/s, and its workers mostly waited",
                       sample.link->bytes_per_second * megabits_per_byte);
  }
  // A test ends with its first echo. If all neighbors lack CPU time, their stalls explain up to a lease.
  // One that has reported no measurement may lack it too.
  const bool is_explained_by_stalls =
      sample.link->echo_time < get_period() &&
      std::ranges::all_of(
          std::views::values(replies),
          [](const SpeedReply& reply) {
            return reply.cpu_share ? *reply.cpu_share < max_slow_cpu_ratio : !reply.link;
          });
  if (!is_explained_by_stalls && sample.link->bytes_per_second < max_slow_link_ratio * link_speed &&
      max_slow_link_ratio * sample.link->echo_time > echo_time) {
    return fmt::format("its link carried {:.1f} Mbit/s, and those of its neighbors {:.0f} Mbit/s",
                       sample.link->bytes_per_second * megabits_per_byte, link_speed * megabits_per_byte);
  }
  return std::nullopt;
}

}  // namespace lifeline::detail
