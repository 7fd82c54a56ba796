// R126: A sample of a link is compared only with the neighbors' results that arrived before it began. Without
// it, at the end of a slowdown of all links, a node compares its last slow test with their first fast ones,
// and leaves as a straggler.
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

/// Small messages can saturate a healthy link with few bytes, so each counts as this many more.
constexpr double message_cost_bytes = 8 << 10U;

constexpr double megabits_per_byte = 8e-6;
constexpr std::size_t max_peer_count = 3;

/// One long pause is one sample, and says nothing about the speed afterwards.
constexpr std::uint32_t min_slow_sample_count = 3;
constexpr int max_comparison_period_count = 3;
constexpr int max_interval_period_count = 30;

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
std::vector<NodeId> StragglerDetector::choose_peers() const {
  std::vector<NodeId> peers = detector_.get_watched_nodes();
  std::erase_if(peers, [&](NodeId id) {
    const Member* member = context_.get_view().find_member(id);
    return member == nullptr || !member->is_working();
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
    meter_.request_link_test();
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
  known.link = reply.link;
}

std::optional<SpeedSample> StragglerDetector::poll() {
  const std::optional<SpeedSample> sample = meter_.poll([this] { return choose_peers(); });
  poll_capacity_test();
  if (!sample || cause_) {
    return sample;
  }
  for (const NodeId requester : std::exchange(requesters_, {})) {
    messenger_.send(requester, SpeedReply{.cpu_share = sample->cpu_share,
                                          .link = sample->saturated_link ? std::nullopt : sample->link_test});
  }
  if (context_.get_time() >= next_comparison_time_ && !capacity_test_) {
    continue_comparison(*sample);
  }
  sample_message_count_ = 0;
  return sample;
}

void StragglerDetector::continue_comparison(const SpeedSample& sample) {
  const bool has_cpu_streak = comparison_ && comparison_->cpu.sample_count > 0;
  const double cpu_share = sample.cpu_share.value_or(1);
  const bool is_cpu_slow = cpu_share < (has_cpu_streak ? max_streak_cpu_share : max_slow_cpu_ratio);
  const bool is_link_slow = sample.saturated_link.has_value();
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
  comparison_->cpu_time =
      is_cpu_slow ? comparison_->cpu_time + from_seconds(cpu_share * to_seconds(cpu_sample_duration))
                  : Duration{};
  add_link_sample(sample);
  cause_ = find_cpu_cause();
  if (!cause_ && is_pair()) {
    start_capacity_test_if_pair_waits();
  } else if (!cause_ && sample.saturated_link) {
    cause_ = find_link_cause(sample.saturated_link->echo_time);
  }
  if (cause_ || capacity_test_) {
    return;
  }
  // A slowdown of all links may have ended between this node's test and those of its neighbors. Their results
  // therefore count only if this link is still slow in the next sample.
  comparison_->neighbor_link = find_median_link(comparison_->replies);
  if (has_lasted(comparison_->cpu, max_comparison_period_count) ||
      has_lasted(comparison_->link, max_comparison_period_count)) {
    context_.trace_branch("slow_node_has_slow_neighbors");
    postpone_comparison();
    return;
  }
  // A burst of the job's traffic causes no test.
  const bool tests_link = comparison_->link.sample_count >= min_slow_sample_count && !is_pair();
  for (const NodeId peer : std::views::keys(comparison_->replies)) {
    messenger_.send(peer, SpeedRequest{.tests_cpu = is_cpu_slow, .tests_link = tests_link});
  }
}

void StragglerDetector::postpone_comparison() {
  comparison_interval_ =
      std::clamp(2 * comparison_interval_, get_period(), get_period() * max_interval_period_count);
  next_comparison_time_ = context_.get_time() + comparison_interval_;
  comparison_.reset();
}

void StragglerDetector::add_link_sample(const SpeedSample& sample) {
  comparison_->link.add_sample(sample.duration, sample.saturated_link.has_value());
  if (!sample.saturated_link) {
    comparison_->answered_sample_count = comparison_->running_worker_sum = 0;
    comparison_->link_bytes = comparison_->link_message_count = 0;
    return;
  }
  // A slow link still carries answers from everyone. Nodes that are cut off together hear only each other.
  const std::vector<NodeId> peers = choose_peers();
  const auto answer_count =
      std::ranges::count_if(peers, [this](NodeId peer) { return detector_.is_responsive(peer); });
  comparison_->answered_sample_count =
      answer_count * 2 > std::ssize(peers) ? comparison_->answered_sample_count + 1 : 0;
  comparison_->running_worker_sum += count_running_workers_();
  comparison_->link_message_count += sample_message_count_;
  comparison_->link_bytes += sample.saturated_link->bytes_per_second * to_seconds(sample.duration);
}

bool StragglerDetector::has_lasted(const Streak& streak, int period_count) const {
  return streak.sample_count >= min_slow_sample_count && streak.duration >= get_period() * period_count;
}

/// Returns the rate of this node's link in bytes per second, once it has been saturated for long enough.
std::optional<double> StragglerDetector::get_saturated_rate() const {
  if (!has_lasted(comparison_->link, 1) || comparison_->answered_sample_count < min_slow_sample_count) {
    return std::nullopt;
  }
  return comparison_->link_bytes / to_seconds(comparison_->link.duration);
}

/// Returns the voter of a job of two nodes, unless this node is one.
std::optional<NodeId> StragglerDetector::find_only_other_voter() const {
  const View& view = context_.get_view();
  return is_pair() && !view.is_voter(context_.get_self()) ? std::optional(view.voters.front()) : std::nullopt;
}

/// Two nodes have no third link to compare with. If theirs keeps more than half of the workers from running,
/// the voter is faster alone, whichever end has the fault. But the echoes of a busy voter are as late as
/// those on a saturated link, so a test must tell them apart.
void StragglerDetector::start_capacity_test_if_pair_waits() {
  const std::optional<double> bytes_per_second = get_saturated_rate();
  const std::optional<NodeId> voter = find_only_other_voter();
  const std::uint32_t worker_count =
      context_.get_view().find_member(context_.get_self())->process.worker_count;
  if (voter && bytes_per_second && *bytes_per_second < max_slow_link_ratio * nominal_link_bytes_per_second &&
      2 * comparison_->running_worker_sum < worker_count * comparison_->link.sample_count) {
    capacity_test_.emplace(context_, messenger_, *voter, *bytes_per_second);
  }
}

void StragglerDetector::poll_capacity_test() {
  if (!capacity_test_) {
    return;
  }
  const std::optional<bool> is_link_slow =
      find_only_other_voter() == capacity_test_->get_peer() ? capacity_test_->poll() : false;
  if (!is_link_slow) {
    return;
  }
  if (*is_link_slow) {
    cause_ =
        fmt::format("its link to the only other node carried {:.1f} Mbit/s, and its workers mostly waited",
                    capacity_test_->get_bytes_per_second() * megabits_per_byte);
  } else {
    context_.trace_branch("capacity_test_refutes_slow_link");
    postpone_comparison();
  }
  capacity_test_.reset();
}

std::optional<std::string> StragglerDetector::find_cpu_cause() const {
  std::vector<double> cpu_shares;
  for (const SpeedReply& reply : std::views::values(comparison_->replies)) {
    if (reply.cpu_share) {
      cpu_shares.push_back(*reply.cpu_share);
    }
  }
  const Streak& cpu = comparison_->cpu;
  const Duration cpu_time = comparison_->cpu_time;
  const double cpu_share = find_median(cpu_shares, comparison_->replies.size(), std::greater()).value_or(0);
  // The samples of an overloaded cluster vary too much for a short comparison.
  const int cpu_period_count = cpu_share < max_streak_cpu_share ? max_comparison_period_count : 1;
  if (has_lasted(cpu, cpu_period_count) && cpu_time < max_slow_cpu_ratio * cpu_share * cpu.duration) {
    return fmt::format("it got {:.1f}% of the CPU time that it needed, and its neighbors {:.0f}%",
                       100 * to_seconds(cpu_time) / to_seconds(cpu.duration), 100 * cpu_share);
  }
  return std::nullopt;
}

std::optional<std::string> StragglerDetector::find_link_cause(Duration echo_time) const {
  const std::optional<double> bytes_per_second = get_saturated_rate();
  if (!bytes_per_second) {
    return std::nullopt;
  }
  // If all neighbors lack CPU time, their stalls explain the late echoes. One that has reported no
  // measurement may lack it too.
  const bool is_explained_by_stalls =
      std::ranges::all_of(std::views::values(comparison_->replies), [](const SpeedReply& reply) {
        return reply.cpu_share ? *reply.cpu_share < max_slow_cpu_ratio : !reply.link;
      });
  const LinkSpeed& neighbor_link = comparison_->neighbor_link;
  const double message_bytes_per_second =
      message_cost_bytes * comparison_->link_message_count / to_seconds(comparison_->link.duration);
  if (!is_explained_by_stalls &&
      *bytes_per_second + message_bytes_per_second < max_slow_link_ratio * neighbor_link.bytes_per_second &&
      max_slow_link_ratio * echo_time > neighbor_link.echo_time) {
    return fmt::format("its link carried {:.1f} Mbit/s, and those of its neighbors {:.0f} Mbit/s",
                       *bytes_per_second * megabits_per_byte,
                       neighbor_link.bytes_per_second * megabits_per_byte);
  }
  return std::nullopt;
}

}  // namespace lifeline::detail
