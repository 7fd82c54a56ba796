#include "transport/transport.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <unordered_map>
#include <utility>

#include "transport/listener.hpp"
#include "transport/peer.hpp"
#include "transport/prober.hpp"
#include "transport/sentinels.hpp"

namespace lifeline::detail {

/// Owns the parts of a Transport, routes messages and accepted connections to them, and drives their
/// timeouts.
class Router {
 public:
  Router(asio::io_context& io_context, TransportOptions options, TransportCallbacks callbacks)
      : context_(io_context, std::move(options), std::move(callbacks)),
        listener_(context_, [this](Connection& connection) { route_connection(connection); }),
        alias_listener_(context_, [this](Connection& connection) { route_connection(connection); }),
        prober_(context_),
        sentinels_(context_),
        tick_timer_(io_context),
        close_timer_(io_context) {
    context_.on_event_end = [this] { on_event_end(); };
  }

  ~Router() {
    context_.is_closing = true;
    abort_all();
  }
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;

  Address listen(const Address& bind_address, const std::string& advertised_host) {
    if (!parse_address(format_address({advertised_host, 0}))) {
      throw std::invalid_argument(fmt::format("advertised host '{}' is malformed", advertised_host));
    }
    context_.advertised_address = format_address({advertised_host, listener_.listen(bind_address)});
    schedule_tick();
    return context_.advertised_address;
  }

  void add_alias_port(std::uint16_t port) { alias_listener_.listen_when_free(listener_, port); }

  bool send(const Address& address, Bytes message, Lane lane, const Splices& splices) {
    if (const std::size_t size = message.size() + count_spliced_bytes(splices); size > max_message_size) {
      throw std::length_error(
          fmt::format("message of {} bytes exceeds the limit of {} bytes", size, max_message_size));
    }
    const bool is_queued =
        !context_.is_closing && get_peer(address).enqueue_message(std::move(message), lane, splices);
    context_.counters.dropped_message_count += is_queued ? 0 : 1;
    return is_queued;
  }

  void flush() { context_.flush(); }

  void adopt_job_id(const Address& source) {
    if (context_.job_id.is_known() || !peers_.contains(source)) {
      return;
    }
    context_.job_id = peers_.at(source).get_job_id();
    if (context_.job_id.is_known()) {
      for (const auto& connection : context_.connections) {
        connection->announce_job_id();
      }
    }
  }

  [[nodiscard]] JobId get_job_id() const { return context_.job_id; }

  void start_sentinels() { sentinels_.start_dialing(); }

  bool keep_connection_open(const Address& address) {
    const auto found = peers_.find(address);
    return found != peers_.end() && found->second.keep_connection_open();
  }

  void drop_connection(const Address& address) {
    if (const auto found = peers_.find(address); found != peers_.end()) {
      found->second.reset();
    }
  }

  void start_probe(const Address& peer, Duration timeout, std::function<void(ProbeResult)> on_result) {
    if (!context_.is_closing) {
      prober_.start_probe(peer, timeout, std::move(on_result));
      schedule_tick();
    }
  }

  void close(Duration timeout, std::function<void()> on_closed) {
    close_callbacks_.push_back(std::move(on_closed));
    context_.is_closing = true;
    listener_.close();
    alias_listener_.close();
    prober_.close();
    for (auto& [address, peer] : peers_) {
      peer.mark_dirty();
    }
    close_timer_.expires_after(timeout);
    close_timer_.async_wait(context_.guard_handler([this](const std::error_code& error) {
      if (!error) {
        finish_close();
      }
    }));
    context_.schedule_event_end();
  }

  [[nodiscard]] std::size_t count_queued_bytes() const {
    std::size_t byte_count = 0;
    for (const auto& [address, peer] : peers_) {
      byte_count += peer.get_queue().get_byte_count();
    }
    return byte_count;
  }

  [[nodiscard]] TransportCounters get_counters() const {
    TransportCounters counters = context_.counters;
    counters.open_connection_count = context_.connections.size();
    counters.peer_count = peers_.size();
    return counters;
  }

 private:
  Peer& get_peer(const Address& address) {
    schedule_tick();
    return peers_.try_emplace(address, context_, address).first->second;
  }

  void route_connection(Connection& connection) {
    // Shared by all Transports of the process, so that a reply for an earlier one reaches no other client.
    static std::atomic<std::uint64_t> client_count;
    const Hello& hello = connection.get_hello();
    if (hello.purpose == Purpose::sentinel) {
      connection.set_observer(sentinels_);
    } else if (hello.purpose != Purpose::messages) {
      prober_.adopt_connection(connection);
    } else if (hello.advertised_address.empty()) {
      get_peer(make_client_address(++client_count)).adopt_connection(connection);
    } else {
      get_peer(hello.advertised_address).adopt_connection(connection);
    }
  }

  void schedule_tick() {
    if (std::exchange(is_tick_scheduled_, true)) {
      return;
    }
    tick_timer_.expires_after(context_.tick_period);
    tick_timer_.async_wait(context_.guard_handler([this](const std::error_code& /*error*/) {
      is_tick_scheduled_ = false;
      context_.run_event([this] { on_tick(); });
    }));
  }

  /// The only function that destroys peers, so that callbacks never invalidate one that is in use.
  void on_tick() {
    std::erase_if(peers_, [](const auto& entry) { return entry.second.is_unused(); });
    const bool has_peers = !peers_.empty() && !is_closed_;
    if (listener_.is_listening() || has_peers || !context_.connections.empty()) {
      schedule_tick();
    }
    for (const auto& connection : std::vector(context_.connections.begin(), context_.connections.end())) {
      connection->on_tick();
    }
    for (auto& [address, peer] : peers_) {
      peer.on_tick();
    }
    context_.bulk_threads.on_tick();
    listener_.on_tick();
    alias_listener_.on_tick();
    sentinels_.on_tick(peers_);
  }

  void on_event_end() {
    if (!close_callbacks_.empty() && context_.connections.empty() &&
        std::ranges::all_of(peers_, [](const auto& entry) { return entry.second.get_queue().empty(); })) {
      finish_close();
    }
  }

  void finish_close() {
    is_closed_ = true;
    abort_all();
    for (auto& on_closed : std::exchange(close_callbacks_, {})) {
      if (on_closed) {
        asio::post(context_.io_context, context_.guard_handler(std::move(on_closed)));
      }
    }
  }

  void abort_all() {
    listener_.close();
    alias_listener_.close();
    prober_.close();
    for (auto& [address, peer] : peers_) {
      peer.reset();
    }
    tick_timer_.cancel();
    close_timer_.cancel();
  }

  TransportContext context_;
  Listener listener_;
  Listener alias_listener_;
  Prober prober_;
  Sentinels sentinels_;
  std::unordered_map<Address, Peer> peers_;
  asio::steady_timer tick_timer_;
  asio::steady_timer close_timer_;
  std::vector<std::function<void()>> close_callbacks_;
  bool is_tick_scheduled_ = false;
  bool is_closed_ = false;
};

Transport::Transport(asio::io_context& io_context, TransportOptions options, TransportCallbacks callbacks)
    : router_(std::make_unique<Router>(io_context, std::move(options), std::move(callbacks))) {}

Transport::~Transport() = default;

Address Transport::listen(const Address& bind_address, const std::string& advertised_host) {
  return router_->listen(bind_address, advertised_host);
}

void Transport::add_alias_port(std::uint16_t port) {
  router_->add_alias_port(port);
}

bool Transport::send(const Address& address, Bytes message, Lane lane, const Splices& splices) {
  return router_->send(address, std::move(message), lane, splices);
}

void Transport::flush() {
  router_->flush();
}

void Transport::adopt_job_id(const Address& source) {
  router_->adopt_job_id(source);
}

JobId Transport::get_job_id() const {
  return router_->get_job_id();
}

void Transport::start_sentinels() {
  router_->start_sentinels();
}

bool Transport::keep_connection_open(const Address& address) {
  return router_->keep_connection_open(address);
}

void Transport::drop_connection(const Address& address) {
  router_->drop_connection(address);
}

void Transport::probe_advertised_address(const Address& peer, Duration timeout,
                                         std::function<void(ProbeResult)> on_result) {
  router_->start_probe(peer, timeout, std::move(on_result));
}

void Transport::close(Duration timeout, std::function<void()> on_closed) {
  router_->close(timeout, std::move(on_closed));
}

std::size_t Transport::count_queued_bytes() const {
  return router_->count_queued_bytes();
}

TransportCounters Transport::get_counters() const {
  return router_->get_counters();
}

}  // namespace lifeline::detail
