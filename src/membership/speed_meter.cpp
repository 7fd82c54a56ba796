#include "membership/speed_meter.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A stopped process shows only as the delay of its timers, so they become this frequent after a delay that
/// the network thread has not spent running or waiting for a CPU.
constexpr Duration frequent_tick_interval = 5ms;
constexpr Duration min_suspicious_tick_delay = 50ms;

/// After a sample below `min_ample_cpu_share`, no CPU test runs for this many samples.
constexpr int scarce_cpu_sample_count = 18;

/// A network thread that waits this long for a CPU in one sample explains late echoes.
constexpr Duration min_scarce_cpu_wait = SpeedMeter::min_slow_echo_time / 2;
/// After such a sample, no link test starts for this many samples.
constexpr int suppressed_link_test_sample_count = 3;
/// An overload of more samples must not hide a slow link.
constexpr int max_overload_sample_count = 45;

/// A link with less traffic in a sample is not in use, or has an outage, which is the failure detector's job.
constexpr std::uint64_t min_traffic_bytes = std::uint64_t{32} << 10U;
constexpr std::size_t test_echo_bytes = std::size_t{512} << 10U;

/// The samples of a job with a short lease would be dominated by noise.
constexpr Duration min_sample_interval = 333ms;

Duration get_sample_interval(const JobSettings& settings) {
  const Duration heartbeat_interval = settings.get_heartbeat_interval();
  return heartbeat_interval * ((min_sample_interval + heartbeat_interval - 1ns) / heartbeat_interval);
}

/// Returns the first multiple of `interval` after `time`. The failure detector's pings share these ticks.
Time get_next_multiple(Time time, Duration interval) {
  return time - time % interval + interval;
}

LinkSpeed compute_link_speed(const ResourceUsage& usage, Duration duration) {
  duration = std::max<Duration>(duration, 1us);
  return {.echo_time = duration,
          .bytes_per_second =
              static_cast<double>(std::max(usage.sent_bytes, usage.received_bytes)) / to_seconds(duration)};
}

std::optional<double> compute_cpu_share(const ResourceUsage& usage, Duration stall_time, Duration duration) {
  // A timer also waits for the network thread's own work.
  const Duration stop_time = std::max(stall_time - usage.network_thread.running, Duration{});
  const double unstopped_share = 1 - to_seconds(stop_time) / to_seconds(duration);
  if (const Duration demand = usage.all_threads.get_demand(); demand >= duration / 4) {
    return std::min(unstopped_share, to_seconds(usage.all_threads.running) / to_seconds(demand));
  }
  return stop_time >= duration / 4 ? std::optional(unstopped_share) : std::nullopt;
}

}  // namespace

SpeedMeter::SpeedMeter(MemberContext& context, Messenger& messenger)
    : context_(context), messenger_(messenger), tick_time_(never), sample_start_(take_reading()) {}

SpeedMeter::Reading SpeedMeter::take_reading() {
  return {.time = context_.get_time(),
          .usage = context_.get_environment().read_usage(),
          .stall_time = stall_time_};
}

void SpeedMeter::poll_tick() {
  const Time now = context_.get_time();
  const Duration sample_interval = get_sample_interval(context_.get_settings());
  if (now >= tick_time_) {
    stall_time_ += now - tick_time_;
    tick_time_ = never;
  }
  tick_time_ = std::min(tick_time_, now < frequent_tick_end_time_ ? now + frequent_tick_interval
                                                                  : get_next_multiple(now, sample_interval));
  context_.wake_at(tick_time_);
}

std::optional<SpeedSample> SpeedMeter::poll(const std::function<std::vector<NodeId>()>& choose_peers) {
  poll_tick();
  const Time now = context_.get_time();
  if (small_echo_ && now - small_echo_->start.time < min_slow_echo_time && is_answered(*small_echo_)) {
    small_echo_.reset();
  }
  if (link_test_ && !link_test_->end && is_answered(*link_test_)) {
    link_test_->end = take_reading();
  }
  // A sample lasts at least half an interval, so the rest of one short time slice is never a sample.
  const Duration interval = get_sample_interval(context_.get_settings());
  if (now < get_next_multiple(sample_start_.time + interval / 2, interval)) {
    return std::nullopt;
  }
  const Reading reading = take_reading();
  const Reading start = std::exchange(sample_start_, reading);
  const ResourceUsage usage = reading.usage - start.usage;
  const Duration stall_time = reading.stall_time - start.stall_time;
  SpeedSample sample{.duration = now - start.time,
                     .cpu_share = compute_cpu_share(usage, stall_time, now - start.time),
                     .has_late_echo = small_echo_.has_value()};
  if (stall_time - usage.network_thread.get_demand() >= min_suspicious_tick_delay) {
    frequent_tick_end_time_ = now + 2 * interval;
    poll_tick();
  }
  if (sample.cpu_share.value_or(1) < min_ample_cpu_share) {
    next_cpu_test_time_ = now + scarce_cpu_sample_count * interval;
  }
  if (usage.network_thread.runnable >= min_scarce_cpu_wait) {
    if (now > overload_end_time_) {
      overload_start_time_ = now;
    }
    overload_end_time_ = now + suppressed_link_test_sample_count * interval;
    next_link_test_time_ =
        std::min(overload_end_time_, overload_start_time_ + max_overload_sample_count * interval);
  }
  small_echo_.reset();
  const bool has_traffic = usage.sent_bytes + usage.received_bytes >= min_traffic_bytes;
  if (link_test_) {
    add_link_speed(sample, reading);
    sample.link = has_traffic ? sample.link : std::nullopt;
  } else if (std::vector<NodeId> peers = has_traffic ? choose_peers() : std::vector<NodeId>();
             !peers.empty()) {
    small_echo_ = send_echoes({peers.front()}, 0, reading);
  }
  return sample;
}

void SpeedMeter::add_link_speed(SpeedSample& sample, const Reading& reading) {
  const Reading& start = link_test_->start;
  const Reading end = link_test_->end.value_or(reading);
  const ResourceUsage usage = end.usage - start.usage;
  const Duration own_delay = std::max(usage.network_thread.get_demand(), end.stall_time - start.stall_time);
  sample.link = compute_link_speed(usage, end.time - start.time - own_delay);
  if (link_test_->end) {
    sample.completed_link_test = compute_link_speed(usage, end.time - start.time);
    link_test_.reset();
  }
}

// R51: on a host whose CPU time is scarce, the load of a test makes other nodes slow, which request more
// tests.
void SpeedMeter::start_cpu_test() {
  if (context_.get_time() < next_cpu_test_time_) {
    return;
  }
  context_.trace_branch("cpu_test_started");
  const Duration duration = 2 * get_sample_interval(context_.get_settings());
  frequent_tick_end_time_ = context_.get_time() + duration;
  context_.get_environment().start_cpu_load(duration);
}

void SpeedMeter::start_link_test(std::vector<NodeId> peers) {
  if (are_link_tests_paused_) {
    link_test_.reset();
    return;
  }
  if (!link_test_) {
    if (!peers.empty() && context_.get_time() >= next_link_test_time_) {  // R171
      context_.trace_branch("link_test_started");
      link_test_ = send_echoes(std::move(peers), test_echo_bytes, take_reading());
    }
    return;
  }
  if (link_test_->end) {
    return;
  }
  // These probes follow the test's echoes, so they end the test early only if those were lost.
  for (const NodeId peer : link_test_->peers) {
    messenger_.send_echo(peer, 0);
  }
  const auto peer = std::ranges::find_if(
      peers, [this](NodeId id) { return std::ranges::count(link_test_->peers, id) == 0; });
  if (peer != peers.end()) {
    link_test_->peers.push_back(*peer);
    messenger_.send_echo(*peer, test_echo_bytes);
  }
}

SpeedMeter::Echoes SpeedMeter::send_echoes(std::vector<NodeId> peers, std::size_t padding_size,
                                           const Reading& start) {
  for (const NodeId peer : peers) {
    messenger_.send_echo(peer, padding_size);
  }
  return {.start = start, .peers = std::move(peers)};
}

bool SpeedMeter::is_answered(const Echoes& echoes) const {
  return std::ranges::any_of(
      echoes.peers, [&](NodeId peer) { return messenger_.get_echoed_time(peer) >= echoes.start.time; });
}

}  // namespace lifeline::detail
