#include "studies/load_monitor.hpp"

#include <malloc.h>

#include <numeric>

#include "wire/message_names.hpp"

namespace lifeline::detail::simulator {

double count_granted_seconds(const Cluster& cluster, Duration minimum_notice) {
  double seconds = 0;
  for (const Process& process : cluster.get_processes()) {
    const ProcessHistory& history = process.get_history();
    const Time charged_time = process.is_leaving() ? history.leave_time + minimum_notice : Time{};
    const Time end_time = std::min(std::max(history.end_time, charged_time), cluster.get_time());
    seconds += process.get_spec().worker_count * to_seconds(end_time - history.start_time);
  }
  return seconds;
}

LoadMonitor::LoadMonitor(Cluster& cluster, Duration interval, std::ostream& output)
    : cluster_(&cluster), interval_(interval), output_(&output) {
  output << " time_s  nodes  epoch  busy_% | sent/s: mean     max  coord | kB/s: mean   coord | connections: "
            "mean  max"
            "  voter | heap_kB/node  channels/node\n";
  cluster.get_events().schedule_periodically(std::min<Duration>(interval, 5s),
                                             [this] { sample_connections(); });
  cluster.get_events().schedule_periodically(interval, [this] { write_row(); });
  cluster.get_network().add_interceptor(
      [this](const Packet& packet) { ++message_counts_.at(to_number(packet.get_type())); });
}

void LoadMonitor::sample_connections() {
  for (const Process* process : cluster_->get_live_processes()) {
    const std::size_t count = cluster_->get_network().count_connections(process->get_endpoint());
    std::size_t& peak = cluster_->get_latest_view().is_voter(process->get_id()) ? voter_connection_peak_
                                                                                : interval_connection_peak_;
    peak = std::max(peak, count);
    maximum_connection_count_ = std::max(maximum_connection_count_, count);
    connection_sum_ += count;
    ++connection_sample_count_;
  }
}

void LoadMonitor::write_row() {
  const View& view = cluster_->get_latest_view();
  const std::vector<Process*>& processes = cluster_->get_live_processes();
  previous_traffic_.resize(cluster_->get_processes().size());
  std::size_t channel_count = 0;
  double message_rate_sum = 0;
  double byte_rate_sum = 0;
  double maximum_message_rate = 0;
  double coordinator_message_rate = 0;
  double coordinator_byte_rate = 0;
  for (const Process* process : processes) {
    const TrafficCounters& traffic = process->get_history().traffic;
    const TrafficCounters previous = std::exchange(previous_traffic_[process->get_index()], traffic);
    const double message_rate =
        static_cast<double>(traffic.sent_message_count - previous.sent_message_count) / to_seconds(interval_);
    const double byte_rate =
        static_cast<double>(traffic.sent_byte_count - previous.sent_byte_count) / to_seconds(interval_);
    for (const auto& [shard, replica] : process->get_node().get_replicas()) {
      channel_count +=
          replica->get_channels().sent_counts.size() + replica->get_channels().received_counts.size();
    }
    message_rate_sum += message_rate;
    byte_rate_sum += byte_rate;
    maximum_message_rate = std::max(maximum_message_rate, message_rate);
    if (process->get_id() == view.voters.front()) {
      coordinator_message_rate = message_rate;
      coordinator_byte_rate = byte_rate;
    }
  }
  const double granted_seconds = count_granted_seconds(*cluster_);
  const std::uint64_t task_count = cluster_->get_work_context().executed_task_count;
  const double busy_seconds =
      static_cast<double>(task_count - std::exchange(previous_task_count_, task_count)) *
      to_seconds(cluster_->get_settings().workload.task_duration);
  const auto node_count = static_cast<double>(std::max<std::size_t>(processes.size(), 1));
  *output_ << fmt::format(
                  "{:7.0f} {:6} {:6} {:7.2f} | {:12.1f} {:7.0f} {:6.0f} | {:10.1f} {:7.1f} | {:17.1f} {:4} "
                  "{:6} | {:12.0f} {:14.0f}\n",
                  to_seconds(cluster_->get_time()), processes.size(), to_number(view.epoch),
                  100 * busy_seconds /
                      (granted_seconds - std::exchange(previous_granted_seconds_, granted_seconds)),
                  message_rate_sum / node_count, maximum_message_rate, coordinator_message_rate,
                  byte_rate_sum / node_count / 1e3, coordinator_byte_rate / 1e3,
                  static_cast<double>(connection_sum_) / static_cast<double>(connection_sample_count_),
                  interval_connection_peak_, voter_connection_peak_,
                  static_cast<double>(mallinfo2().uordblks) / node_count / 1e3,
                  static_cast<double>(channel_count) / node_count)
           << std::flush;
  connection_sum_ = connection_sample_count_ = interval_connection_peak_ = voter_connection_peak_ = 0;
}

std::string LoadMonitor::describe_traffic() const {
  const std::uint64_t total =
      std::accumulate(message_counts_.begin(), message_counts_.end(), std::uint64_t{0});
  std::string text = fmt::format("{} in all", total);
  for (std::size_t type = 0; type < message_counts_.size(); ++type) {
    if (const std::uint64_t count = message_counts_.at(type); count > total / 200) {
      text += fmt::format(", {} {:.1f}%", get_message_name(static_cast<MessageType>(type)),
                          100 * static_cast<double>(count) / static_cast<double>(total));
    }
  }
  return text;
}

}  // namespace lifeline::detail::simulator
