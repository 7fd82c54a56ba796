#include "core/network.hpp"

#include "core/check.hpp"

namespace lifeline::detail::simulator {
namespace {

/// One round trip for TCP and one for TLS 1.3.
constexpr int handshake_delay_count = 4;

/// The CPU time of a handshake at each end, in messages.
constexpr int handshake_message_count = 5;

/// A control message overtakes the data lane, but not what the kernel and the switches have queued.
constexpr Duration maximum_control_queueing_delay = 200ms;

}  // namespace

Network::Network(EventQueue& events, Random& random)
    : events_(&events),
      random_(&random),
      queued_links_(events, conditions_.link_capacity,
                    [this](Packet packet) { propagate_packet(std::move(packet)); }) {}

Time Network::Link::pass_packet(const Packet& packet, Time time) {
  byte_count += packet.message.size();
  if (time >= limit_end_time) {
    return time;
  }
  free_time =
      std::max(free_time, time) + from_seconds(static_cast<double>(packet.message.size()) / bytes_per_second);
  return std::min({free_time, limit_end_time,
                   packet.lane == Lane::control ? time + maximum_control_queueing_delay : never});
}

std::uint64_t Network::Link::count_passed_bytes(Time now) const {
  const Duration backlog = now < limit_end_time ? std::max(free_time - now, Duration{}) : Duration{};
  return byte_count -
         std::min(byte_count, static_cast<std::uint64_t>(to_seconds(backlog) * bytes_per_second));
}

void Network::limit_link(EndpointIndex endpoint, double bytes_per_second, Time end_time) {
  for (Link* link : {&endpoints_[endpoint].outbound_link, &endpoints_[endpoint].inbound_link}) {
    if (events_->get_time() >= link->limit_end_time) {
      *link = {
          .bytes_per_second = bytes_per_second, .limit_end_time = end_time, .byte_count = link->byte_count};
    }
  }
}

ResourceUsage Network::get_link_usage(EndpointIndex endpoint) const {
  const Endpoint& source = endpoints_[endpoint];
  const Link data_lane{.bytes_per_second = conditions_.bytes_per_second,
                       .limit_end_time = never,
                       .free_time = source.data_lane_free_time,
                       .byte_count = source.outbound_link.byte_count};
  return {.sent_bytes = std::min(data_lane.count_passed_bytes(events_->get_time()),
                                 source.outbound_link.count_passed_bytes(events_->get_time())),
          .received_bytes = endpoints_[endpoint].inbound_link.count_passed_bytes(events_->get_time())};
}

EndpointIndex Network::add_endpoint() {
  const auto index = static_cast<EndpointIndex>(endpoints_.size());
  endpoints_.push_back({.address = fmt::format("host{}:7000", index)});
  endpoint_by_address_.emplace(endpoints_.back().address, index);
  return index;
}

void Network::bind_endpoint(EndpointIndex endpoint, NetworkListener& listener) {
  endpoints_[endpoint].listener = &listener;
}

void Network::close_endpoint(EndpointIndex endpoint, CloseMode mode) {
  Endpoint& closed = endpoints_[endpoint];
  closed.listener = nullptr;
  closed.close_mode = mode;
  if (mode == CloseMode::reset) {
    count_connections(endpoint);
    for (const auto& [peer, connection] : closed.connections) {
      // The reset follows the packets that were already sent.
      events_->schedule_at(std::ranges::max(connection.last_arrival_times),
                           [this, endpoint, destination = peer] {
                             endpoints_[destination].connections.erase(endpoint);
                             notify_listener(endpoint, destination,
                                             random_->draw_boolean(conditions_.unread_data_probability)
                                                 ? &NetworkListener::on_connection_lost
                                                 : &NetworkListener::on_connection_closed);
                           });
    }
  }
  closed.connections = decltype(closed.connections)();
}

EndpointIndex Network::get_endpoint(const Address& address) const {
  const auto entry = endpoint_by_address_.find(address);
  check_property(entry != endpoint_by_address_.end(), "addressing", "no endpoint has address '{}'", address);
  return entry->second;
}

void Network::send_packet(Packet packet) {
  for (const Interceptor& interceptor : interceptors_) {
    interceptor(packet);
  }
  if (packet.is_dropped || random_->draw_boolean(conditions_.loss_probability)) {
    return;
  }
  if (conditions_.link_capacity) {
    const bool is_connected = endpoints_[packet.source].connections.contains(packet.destination);
    queued_links_.send_packet(std::move(packet), is_connected);
  } else {
    propagate_packet(std::move(packet));
  }
}

void Network::propagate_packet(Packet packet) {
  Time arrival_time = compute_arrival_time(packet) + packet.extra_delay;
  if (random_->draw_boolean(conditions_.duplication_probability)) {
    schedule_arrival(
        arrival_time + random_->draw_log_uniform_duration(1us, conditions_.maximum_reordering_delay), packet);
  }
  if (random_->draw_boolean(conditions_.reordering_probability)) {
    arrival_time += random_->draw_log_uniform_duration(1us, conditions_.maximum_reordering_delay);
  }
  schedule_arrival(arrival_time, std::move(packet));
}

void Network::reset_connection(EndpointIndex first, EndpointIndex second) {
  for (const auto& [source, destination] : {std::pair(first, second), std::pair(second, first)}) {
    if (endpoints_[destination].connections.erase(source) > 0) {
      notify_listener(source, destination, &NetworkListener::on_connection_lost);
    }
  }
}

Network::BlockId Network::add_block(PacketBlock block) {
  blocks_.emplace(next_block_id_, ActiveBlock{.block = std::move(block)});
  return next_block_id_++;
}

void Network::remove_block(BlockId id) {
  if (auto entry = blocks_.extract(id)) {
    for (Packet& packet : entry.mapped().retained_packets) {
      const Time arrival_time = compute_arrival_time(packet);
      schedule_arrival(arrival_time, std::move(packet));
    }
  }
}

std::size_t Network::count_connections(EndpointIndex endpoint) {
  auto& connections = endpoints_[endpoint].connections;
  boost::unordered::erase_if(connections, [this](const auto& entry) {
    return entry.second.last_use_time + idle_connection_timeout < events_->get_time();
  });
  return connections.size();
}

Duration Network::draw_delay() {
  return conditions_.minimum_delay + random_->draw_duration(0ns, conditions_.maximum_jitter);
}

void Network::charge_cpu(Endpoint& endpoint, const Packet& packet, Time& completion_time) {
  if (conditions_.byte_cpu_time > 0ns) {
    occupy_cpu(endpoint, conditions_.byte_cpu_time * std::ssize(packet.message));
  }
  if (completion_time > events_->get_time()) {
    return;
  }
  occupy_cpu(endpoint,
             conditions_.message_cpu_time * (packet.opens_connection ? 1 + handshake_message_count : 1));
  completion_time = endpoint.cpu_free_time;
}

void Network::add_cpu_work(EndpointIndex endpoint, Duration cpu_time) {
  if (conditions_.message_cpu_time > 0ns) {
    occupy_cpu(endpoints_[endpoint], cpu_time);
  }
}

void Network::occupy_cpu(Endpoint& endpoint, Duration cpu_time) {
  cpu_time_ += cpu_time;
  endpoint.cpu_time += cpu_time;
  endpoint.cpu_free_time = std::max(endpoint.cpu_free_time, events_->get_time()) +
                           std::chrono::duration_cast<Duration>(cpu_time / conditions_.cpu_share);
}

Time Network::compute_arrival_time(Packet& packet) {
  const Time now = events_->get_time();
  Endpoint& source = endpoints_[packet.source];
  const auto [entry, is_new] = source.connections.try_emplace(packet.destination);
  Connection& connection = entry->second;
  packet.opens_connection = is_new || connection.last_use_time + idle_connection_timeout < now;
  charge_cpu(source, packet, connection.send_completion_time);
  Time departure_time = connection.send_completion_time;
  if (packet.opens_connection) {
    departure_time += handshake_delay_count * draw_delay();
  }
  connection.last_use_time = now;
  if (packet.lane == Lane::data) {
    source.data_lane_free_time =
        std::max(source.data_lane_free_time, now) +
        from_seconds(static_cast<double>(packet.message.size()) / conditions_.bytes_per_second);
    departure_time = std::max(departure_time, source.data_lane_free_time);
  }
  departure_time = std::max(departure_time, source.outbound_link.pass_packet(packet, now));
  Time& arrival_time = connection.last_arrival_times.at(to_number(packet.lane));
  arrival_time = std::max(arrival_time, departure_time + draw_delay());
  return arrival_time;
}

void Network::schedule_arrival(Time time, Packet packet) {
  // The callback holds an index and not the packet, so that std::function allocates no memory.
  if (free_packet_indices_.empty()) {
    free_packet_indices_.push_back(packets_in_flight_.size());
    packets_in_flight_.emplace_back();
  }
  const std::size_t index = free_packet_indices_.back();
  free_packet_indices_.pop_back();
  packets_in_flight_[index] = std::move(packet);
  events_->schedule_at(time, [this, index] {
    free_packet_indices_.push_back(index);
    deliver_packet(std::move(packets_in_flight_[index]));
  });
}

void Network::deliver_packet(Packet packet) {
  if (ActiveBlock* active = find_block(packet)) {
    if (active->block.rejects_packets) {
      reject_packet(packet);
    } else if (active->block.retains_packets) {
      active->retained_packets.push_back(std::move(packet));
    }
    return;
  }
  Endpoint& destination = endpoints_[packet.destination];
  if (!std::exchange(packet.has_passed_link, true)) {
    if (const Time time = destination.inbound_link.pass_packet(packet, events_->get_time());
        time > events_->get_time()) {
      schedule_arrival(time, std::move(packet));
      return;
    }
  }
  if (destination.listener != nullptr && conditions_.message_cpu_time > 0ns &&
      !std::exchange(packet.is_cpu_charged, true)) {
    Connection& connection = destination.connections[packet.source];
    connection.last_use_time = events_->get_time();
    charge_cpu(destination, packet, connection.receive_completion_time);
    const Time completion_time = connection.receive_completion_time;
    schedule_arrival(completion_time, std::move(packet));
  } else if (destination.listener != nullptr) {
    if (is_bound(packet.source)) {
      destination.connections[packet.source].last_use_time = events_->get_time();
    }
    destination.listener->on_packet(packet);
  } else if (destination.close_mode == CloseMode::reset) {
    endpoints_[packet.source].connections.erase(packet.destination);
    notify_listener(packet.destination, packet.source, &NetworkListener::on_connection_refused);
  }
}

/// Like the transport, this reports one failure for each connection, however many packets it held.
void Network::reject_packet(const Packet& packet) {
  constexpr Duration redial_interval = 50ms;
  const bool is_dial = packet.opens_connection;
  events_->schedule_after(
      is_dial ? redial_interval : draw_delay(),
      [this, source = packet.source, destination = packet.destination, is_dial] {
        NetworkListener* listener = endpoints_[source].listener;
        if (listener != nullptr && endpoints_[source].connections.erase(destination) > 0) {
          is_dial ? listener->on_connection_refused(destination) : listener->on_connection_lost(destination);
        }
      });
}

Network::ActiveBlock* Network::find_block(const Packet& packet) {
  for (auto& [id, active] : blocks_) {
    if (active.block.matches(packet)) {
      return &active;
    }
  }
  return nullptr;
}

void Network::notify_listener(EndpointIndex source, EndpointIndex destination,
                              void (NetworkListener::*notification)(EndpointIndex)) {
  NetworkListener* const listener = endpoints_[destination].listener;
  events_->schedule_after(draw_delay(), [=, this] {
    const Packet control_segment{.source = source, .destination = destination, .message = Bytes(1, '\0')};
    if (listener != nullptr && listener == endpoints_[destination].listener &&
        find_block(control_segment) == nullptr) {
      (listener->*notification)(source);
    }
  });
}

}  // namespace lifeline::detail::simulator
