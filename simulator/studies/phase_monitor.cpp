#include "studies/phase_monitor.hpp"

#include "membership/message_relay.hpp"
#include "wire/message_names.hpp"

namespace lifeline::detail::simulator {

PhaseMonitor::PhaseMonitor(Cluster& cluster, std::ostream& output) : cluster_(&cluster), output_(&output) {
  if (cluster.get_settings().calls) {
    cluster.add_observer(*this);
    cluster.get_network().add_interceptor([this](const Packet& packet) { count_packet(packet); });
  }
}

void PhaseMonitor::count_packet(const Packet& packet) {
  const auto add_message = [this](bool is_relayed, MessageType type, std::size_t size) {
    Traffic& traffic = traffic_[{is_relayed, type}];
    ++traffic.message_count;
    traffic.byte_count += size;
  };
  add_message(false, packet.get_type(), packet.message.size());
  if (packet.get_type() == RelayBundle::type) {
    for (const RelayedMessage& message :
         decode<std::pair<MessageHeader, RelayBundle>>(BytesView(packet.message)).second.messages) {
      add_message(true, message.type, message.body.size());
    }
  }
}

void PhaseMonitor::on_view(const View& view) {
  if (view.phase.index == phase_index_ && !view.has_ended()) {
    return;
  }
  const Time now = cluster_->get_time();
  const auto node_count = static_cast<double>(view.members.size());
  Duration total_cpu_time{};
  Duration max_cpu_time{};
  cpu_times_.resize(cluster_->get_processes().size());
  for (const Process& process : cluster_->get_processes()) {
    const Duration total = cluster_->get_network().get_cpu_time(process.get_endpoint());
    const Duration cpu_time = total - std::exchange(cpu_times_[process.get_index()], total);
    total_cpu_time += cpu_time;
    max_cpu_time = std::max(max_cpu_time, cpu_time);
  }
  *output_ << fmt::format(
      "phase {}: {:.3f} s, {:.3f} after the last task; {} views, {} object shards; CPU time of messages: "
      "mean "
      "{:.2f} s, max {:.2f} s\n  sent per node:",
      std::exchange(phase_index_, view.phase.index), to_seconds(now - start_time_),
      to_seconds(now - std::max(cluster_->get_work_context().last_task_time, start_time_)),
      to_number(view.epoch) - to_number(std::exchange(start_epoch_, view.epoch)),
      std::ranges::count(view.shards, ShardKind::objects, &ShardConfig::kind),
      to_seconds(total_cpu_time) / node_count, to_seconds(max_cpu_time));
  start_time_ = now;
  for (const auto& [key, traffic] : std::exchange(traffic_, {})) {
    if (const double count = static_cast<double>(traffic.message_count) / node_count; count >= 10) {
      *output_ << fmt::format(" {}{} {:.0f} ({:.0f} kB);", key.first ? "relayed " : "",
                              get_message_name(key.second), count,
                              static_cast<double>(traffic.byte_count) / node_count / 1e3);
    }
  }
  *output_ << '\n' << std::flush;
}

}  // namespace lifeline::detail::simulator
