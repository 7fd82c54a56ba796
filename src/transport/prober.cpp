#include "transport/prober.hpp"

#include <random>

namespace lifeline::detail {

void Prober::start_probe(const Address& peer, Duration timeout, std::function<void(ProbeResult)> on_result) {
  std::random_device random_device;
  const std::uint64_t nonce = std::uniform_int_distribution<std::uint64_t>()(random_device);
  // The responder gives up early enough for its answer to arrive within `timeout`.
  Probe probe{Connection::dial_peer(context_, *this,
                                    {.purpose = Purpose::probe_request,
                                     .advertised_address = context_.advertised_address,
                                     .dialed_address = peer,
                                     .probe_nonce = nonce,
                                     .probe_timeout = timeout / 2}),
              asio::steady_timer(context_.io_context, timeout), std::move(on_result)};
  probes_.emplace(nonce, std::move(probe))
      .first->second.timer.async_wait(context_.guard_handler(
          [this, nonce](const std::error_code& /*error*/) { finish_probe(nonce, ProbeResult::no_answer); }));
}

void Prober::adopt_connection(Connection& connection) {
  connection.set_observer(*this);
  const Hello& hello = connection.get_hello();
  if (hello.purpose == Purpose::probe_callback) {
    finish_probe(hello.probe_nonce, ProbeResult::reachable);
    return;
  }
  const auto callback = Connection::dial_peer(context_, *this,
                                              {.purpose = Purpose::probe_callback,
                                               .advertised_address = context_.advertised_address,
                                               .dialed_address = hello.advertised_address,
                                               .probe_nonce = hello.probe_nonce,
                                               .probe_timeout = hello.probe_timeout});
  requests_[callback.get()] = connection.weak_from_this();
}

void Prober::on_established(Connection& connection) {
  if (connection.get_hello().purpose == Purpose::probe_callback) {
    connection.begin_close();
  }
}

void Prober::on_closed(Connection& connection, CloseCause cause, const std::string& detail) {
  const Hello& hello = connection.get_hello();
  if (auto entry = requests_.extract(&connection)) {
    if (const auto request = entry.mapped().lock()) {
      request->begin_close();
    }
  } else if (connection.is_dialer() && probes_.contains(hello.probe_nonce)) {
    context_.report_failure(hello.dialed_address, cause, detail);
    // A callback that reached this process would have finished the probe before the responder closed.
    finish_probe(hello.probe_nonce,
                 cause == CloseCause::agreed ? ProbeResult::unreachable : ProbeResult::no_answer);
  }
}

void Prober::finish_probe(std::uint64_t nonce, ProbeResult result) {
  if (auto entry = probes_.extract(nonce)) {
    if (result == ProbeResult::no_answer) {
      entry.mapped().request->abort();
    }
    entry.mapped().on_result(result);
  }
}

void Prober::close() {
  for (const auto& connection : std::vector(context_.connections.begin(), context_.connections.end())) {
    if (connection->get_hello().purpose != Purpose::messages) {
      connection->abort();
    }
  }
  probes_.clear();
  requests_.clear();
}

}  // namespace lifeline::detail
