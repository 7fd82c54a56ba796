#pragma once

#include "wire/message.hpp"

namespace lifeline::detail::simulator {

/// The index of a listening address. A new process can bind the address of one that has ended.
using EndpointIndex = std::uint32_t;

struct Packet {
  EndpointIndex source = 0;
  EndpointIndex destination = 0;
  Lane lane = Lane::control;
  Bytes message;
  bool is_dropped = false;  ///< Set by an interceptor.
  Duration extra_delay{};   ///< Set by an interceptor. Later packets overtake this one.
  bool opens_connection = false;
  bool has_passed_link = false;  ///< That of the destination.
  bool is_cpu_charged = false;   ///< The destination has spent the CPU time of receiving it.

  [[nodiscard]] MessageType get_type() const { return static_cast<MessageType>(message.front()); }
};

}  // namespace lifeline::detail::simulator
