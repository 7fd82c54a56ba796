#include "model/model_client.hpp"

namespace lifeline::detail::simulator {

void ModelClient::attach_to_run(Cluster& cluster) {
  const bool has_earlier_run = std::exchange(cluster_, &cluster) != nullptr;
  endpoint_ = cluster.get_network().add_endpoint();
  cluster.get_network().bind_endpoint(endpoint_, *this);
  clock_offset_ = poll_time_;
  timer_time_ = never;
  if (has_earlier_run) {
    poll_session();
  }
}

void ModelClient::submit_call(CallPointer call) {
  session_.submit_call(std::move(call));
  poll_session();
}

void ModelClient::send(const Address& address, Bytes message, Lane lane) {
  Network& network = cluster_->get_network();
  if (!network.has_endpoint(address)) {
    return;  // The address is from an earlier run.
  }
  network.send_packet({.source = endpoint_,
                       .destination = network.get_endpoint(address),
                       .lane = lane,
                       .message = std::move(message)});
}

void ModelClient::on_packet(const Packet& packet) {
  session_.on_message(cluster_->get_network().get_address(packet.source), packet.message);
  poll_session();
}

void ModelClient::on_connection_lost(EndpointIndex peer) {
  session_.on_connection_failure(cluster_->get_network().get_address(peer));
  poll_session();
}

void ModelClient::poll_session() {
  poll_time_ = get_time();
  if (session_.get_silence_start() < get_time() - 50ms) {
    // As the job directory would.
    for (const Process* process : cluster_->get_live_processes()) {
      session_.add_contacts({cluster_->get_network().get_address(process->get_endpoint())});
    }
  }
  if (const Time wake_time = std::max(session_.poll(), get_time() + 1us); wake_time < timer_time_) {
    timer_time_ = wake_time;
    cluster_->get_events().schedule_at(wake_time - clock_offset_, [this, wake_time] {
      if (timer_time_ == wake_time) {
        timer_time_ = never;
        poll_session();
      }
    });
  }
}

}  // namespace lifeline::detail::simulator
