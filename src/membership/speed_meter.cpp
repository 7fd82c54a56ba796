// R51: A node that lacks CPU time adds no load for a neighbor's comparison. Without it, the tests slow a
// shared host, cause further tests, and stall the failure detector.
#include "membership/speed_meter.hpp"

#include <cmath>

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// A stopped process shows only as the delay of its timers, so they become this frequent after a delay that
/// the network thread has not spent running or waiting for a CPU.
constexpr Duration frequent_tick_interval = 5ms;
constexpr Duration min_suspicious_tick_delay = 50ms;

/// After a sample below `min_ample_cpu_share`, no CPU test runs for this many samples.
constexpr int scarce_cpu_sample_count = 18;

/// A link with less traffic in a sample is not in use, or has an outage, which is the failure detector's job.
constexpr std::uint64_t min_traffic_bytes = std::uint64_t{32} << 10U;
constexpr std::size_t test_echo_bytes = std::size_t{512} << 10U;
/// A test is followed by a pause of this many times its duration, and of this many samples at least.
constexpr int link_test_pause_factor = 20;
constexpr int link_test_pause_sample_count = 3;

/// The flow control of a single peer keeps the queue near `min_slow_echo_time`, so many echoes return early.
/// Its link stays saturated for this many samples, while the traffic changes by less than this share.
constexpr int max_early_echo_count = 9;
constexpr double max_speed_change = 0.125;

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

Duration compute_stop_time(const ResourceUsage& usage, Duration stall_time) {
  // A timer also waits for the network thread's own work.
  return std::max(stall_time - usage.network_thread.running, Duration{});
}

double compute_utilization(const ResourceUsage& usage, Duration stall_time, Duration duration) {
  const Duration busy_time =
      std::max({usage.network_thread.get_demand(), usage.all_threads.runnable, usage.time_per_cpu});
  // A late timer of a thread that waits for a CPU shows no stop.
  const Duration stop_time = compute_stop_time(usage, stall_time - usage.network_thread.runnable);
  return std::min(1.0, to_seconds(busy_time) / to_seconds(std::max(duration - stop_time, duration / 20)));
}

std::optional<double> compute_cpu_share(const ResourceUsage& usage, Duration stall_time, Duration duration) {
  const Duration stop_time = compute_stop_time(usage, stall_time);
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
  poll_echoes();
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
                     .utilization = compute_utilization(usage, stall_time, now - start.time),
                     .bytes_per_second = static_cast<double>(usage.sent_bytes + usage.received_bytes) /
                                         to_seconds(now - start.time),
                     .link_test = now < next_link_test_time_ ? link_test_result_ : std::nullopt};
  if (stall_time - usage.network_thread.get_demand() >= min_suspicious_tick_delay) {
    frequent_tick_end_time_ = now + 2 * interval;
    poll_tick();
  }
  if (sample.cpu_share.value_or(1) < min_ample_cpu_share) {
    next_cpu_test_time_ = now + scarce_cpu_sample_count * interval;
  }
  const std::optional<Echoes> echoes = std::exchange(empty_echoes_, std::nullopt);
  const bool has_traffic = usage.sent_bytes + usage.received_bytes >= min_traffic_bytes;
  const Duration echo_time = echoes ? get_network_delay(*echoes, reading) : Duration{};
  const bool is_late = echo_time >= min_slow_echo_time;
  LinkSpeed speed = compute_link_speed(usage, sample.duration);
  if (is_late && has_traffic && echoes && echoes->has_all_peers) {
    speed.echo_time = echo_time;
    sample.saturated_link = last_saturation_ = speed;
    saturation_end_time_ = now + (max_early_echo_count * interval);
  } else if (context_.get_view().members.size() == 2 && now < saturation_end_time_ &&
             std::abs((speed.bytes_per_second / last_saturation_.bytes_per_second) - 1) < max_speed_change) {
    sample.saturated_link = last_saturation_;
  }
  if (has_traffic || is_link_test_requested_) {
    send_empty_echoes(choose_peers(), is_late, reading);
  }
  return sample;
}

void SpeedMeter::send_empty_echoes(std::vector<NodeId> peers, bool was_late, const Reading& start) {
  const bool precedes_test = std::exchange(is_link_test_requested_, false);
  const bool has_all_peers = was_late || precedes_test;
  peers.resize(has_all_peers ? peers.size() : std::min<std::size_t>(peers.size(), 1));
  if (!peers.empty()) {
    empty_echoes_ = send_echoes(std::move(peers), 0, start);
    empty_echoes_->has_all_peers = has_all_peers;
    empty_echoes_->precedes_test = precedes_test;
  }
}

/// A test takes only a path whose empty echo has just returned in time. So it adds nothing to an overload of
/// either endpoint's link or CPU.
void SpeedMeter::poll_echoes() {
  const Time now = context_.get_time();
  const Duration interval = get_sample_interval(context_.get_settings());
  if (poll_first_answer(link_test_) && link_test_ && link_test_->end) {
    const Duration duration = now - link_test_->start.time;
    link_test_result_ = compute_link_speed(link_test_->end->usage - link_test_->start.usage, duration);
    next_link_test_time_ =
        now + std::max(link_test_pause_factor * duration, link_test_pause_sample_count * interval);
  }
  const std::optional<NodeId> peer = poll_first_answer(empty_echoes_);
  if (peer && empty_echoes_ && empty_echoes_->precedes_test && now >= next_link_test_time_ &&
      now - empty_echoes_->start.time < min_slow_echo_time) {
    context_.trace_branch("link_test_started");
    link_test_ = send_echoes({*peer}, test_echo_bytes, take_reading());
    link_test_result_.reset();
    next_link_test_time_ = now + link_test_pause_factor * interval;  // Applies if the echo is lost.
  }
}

/// Ends `echoes` at their first answer, and returns its sender, once.
std::optional<NodeId> SpeedMeter::poll_first_answer(std::optional<Echoes>& echoes) {
  if (!echoes || echoes->end) {
    return std::nullopt;
  }
  for (const NodeId peer : echoes->peers) {
    if (messenger_.get_echoed_time(peer) >= echoes->start.time) {
      echoes->end = take_reading();
      return peer;
    }
  }
  return std::nullopt;
}

/// Returns the time of `echoes` up to `reading` that this node's own CPU time and stalls do not explain.
Duration SpeedMeter::get_network_delay(const Echoes& echoes, const Reading& reading) {
  const Reading end = echoes.end.value_or(reading);
  const Duration own_delay = std::max((end.usage - echoes.start.usage).network_thread.get_demand(),
                                      end.stall_time - echoes.start.stall_time);
  return end.time - echoes.start.time - own_delay;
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

SpeedMeter::Echoes SpeedMeter::send_echoes(std::vector<NodeId> peers, std::size_t padding_size,
                                           const Reading& start) {
  for (const NodeId peer : peers) {
    messenger_.send_echo(peer, padding_size);
  }
  return {.start = start, .peers = std::move(peers)};
}

}  // namespace lifeline::detail
