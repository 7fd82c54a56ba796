// R157: The time between two polls of a client counts as silence for at most a quarter of its timeout.
// Without it, after its own pause, a client reports `unreachable` before it reads the replies.
#include "objects/client_session.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "membership/messenger.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_contact_count = 32;

/// A primary that is silent for the members too is replaced within this many leases.
constexpr int failover_lease_count = 4;

/// A ClientRequest for the routes alone, or one that only renews a session. These show that a member or the
/// client is alive, so they must not wait behind the client's own uploads.
struct LivenessRequest {
  static constexpr MessageType type = ClientRequest::type;
  static constexpr Lane lane = Lane::control;
  ClientRequest request;
};

/// It releases no reply, so it may overtake the batches.
bool is_renewal(const ObjectRequest& request) {
  return request.kind == ObjectRequest::Kind::acknowledgement && request.lowest_outstanding == 0;
}

}  // namespace

ClientSession::ClientSession(Environment& environment, bool is_monitor, ClientId id, Duration update_timeout)
    : environment_(environment),
      is_monitor_(is_monitor),
      router_(
          {.is_client = true, .is_monitor = is_monitor, .client_id = id, .update_timeout = update_timeout},
          *this) {}

void ClientSession::add_contacts(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    if (std::ranges::count(contacts_, address) == 0) {
      contacts_.push_front(address);
    }
  }
  contacts_.resize(std::min(contacts_.size(), std::max(max_contact_count, addresses.size())));
}

void ClientSession::submit_call(CallPointer call) {
  if (has_job_ended_) {
    return complete_call(*call, CallStatus::job_ended);
  }
  router_.submit_call(std::move(call));
}

void ClientSession::on_message(const Address& /*source*/, BytesView message) {
  const auto parts = split_message(message);
  if (!parts) {
    return;
  }
  const auto& [header, body] = *parts;
  if (const auto entry = stalled_primaries_.find(header.sender); entry != stalled_primaries_.end()) {
    entry->second.silence_start = never;
  }
  if (header.type == ClientRoutes::type) {
    on_routes(header, decode<ClientRoutes>(body));
  } else if (header.type == ObjectReply::type && header.run_id == run_id_) {
    silence_start_ = never;
    router_.on_reply(decode<ObjectReply>(body));
  }
}

void ClientSession::on_routes(const MessageHeader& header, ClientRoutes routes) {
  if (routes.run_number < run_number_) {
    return;
  }
  const bool is_new_run = header.run_id != run_id_;
  if (is_new_run) {
    stalled_primaries_.clear();
    run_id_ = header.run_id;
    run_number_ = routes.run_number;
    epoch_ = 0;
    has_job_ended_ = has_run_stopped_ = false;
  }
  if (header.epoch < epoch_) {
    return;
  }
  silence_start_ = never;
  if (std::exchange(epoch_, header.epoch) != header.epoch) {
    lease_ = routes.lease;
    router_.set_lease(routes.lease);
    is_new_run ? router_.begin_run(std::move(routes.table)) : router_.set_routes(std::move(routes.table));
  }
  add_contacts(routes.contacts);
  for (const NodeId node : routes.unknown_nodes) {
    router_.reject_home(node);
  }
  // After any other end, the calls continue in the next run.
  if (is_final_state(routes.state)) {
    has_job_ended_ = has_run_stopped_ = true;
  }
}

void ClientSession::on_connection_failure(const Address& address) {
  // A subscription may have ended with the connection, so another member is asked at once.
  if (std::erase(contacts_, address) > 0) {
    contacts_.push_back(address);
  }
  has_new_need_ = true;
  for (const Route& route : router_.get_routes().routes) {
    if (has_run_stopped_ && route.address == address) {
      router_.fail_calls_to(route.primary, CallStatus::job_ended, {});
    }
  }
}

// R204: a primary sends the replies that the result or a final snapshot has made durable, and then exits.
void ClientSession::fail_calls_of_stopped_run() {
  router_.fail_calls_to(NodeId::none, CallStatus::job_ended, {});
  for (const auto& [node, primary] : stalled_primaries_) {
    if (primary.silence_start != never && environment_.get_time() - primary.silence_start >= lease_) {
      router_.fail_calls_to(node, CallStatus::job_ended, {});
    }
  }
  if (!router_.has_unresolved_batch()) {
    has_run_stopped_ = false;
    router_.fail_calls(CallStatus::job_ended);
  }
}

void ClientSession::fail_calls(CallStatus status, BytesView detail) {
  silence_start_ = never;
  router_.fail_calls(status, detail);
}

void ClientSession::send_client_request(const Address& address, ClientRequest request) {
  request.is_monitor = is_monitor_;
  const MessageHeader header{.run_id = run_id_, .epoch = epoch_};
  if (!request.request || is_renewal(*request.request)) {
    send_message(environment_, address, header, LivenessRequest{std::move(request)});
  } else {
    send_message(environment_, address, header, request);
  }
}

void ClientSession::send_request(const Route& route, const ObjectRequest& request) {
  send_client_request(route.address, {.request = request});
}

void ClientSession::on_stall(const Route& route) {
  const Time now = environment_.get_time();
  StalledPrimary& primary = stalled_primaries_[route.primary];
  primary.is_stalled = true;
  // A primary may hold a request or a probe for long, but answers a request for its routes at once.
  if (now >= primary.next_query_time) {
    primary.next_query_time = now + (lease_ / 4);
    primary.silence_start = std::min(primary.silence_start, now);
    send_client_request(route.address, {});
  }
}

void ClientSession::discount_pause(Duration timeout) {
  const Time now = environment_.get_time();
  const Time previous_time = std::exchange(pause_check_time_, now);
  const auto postpone_start = [&](Time& start) {
    if (start != never) {
      start += std::max(Duration{}, now - std::max(start, previous_time) - (timeout / 4));
    }
  };
  postpone_start(silence_start_);
  for (auto& [node, primary] : stalled_primaries_) {
    postpone_start(primary.silence_start);
  }
}

void ClientSession::fail_unreachable_calls(Duration timeout) {
  const Duration max_silence = std::max(timeout, lease_ * failover_lease_count);
  for (auto& [node, primary] : stalled_primaries_) {
    if (primary.silence_start != never && environment_.get_time() - primary.silence_start >= max_silence) {
      primary.silence_start = never;
      router_.fail_calls_to(
          node, CallStatus::unreachable,
          fmt::format("node {}, the home of the object, does not answer this client", to_number(node)));
    }
  }
}

void ClientSession::request_routes() {
  silence_start_ = std::min(silence_start_, environment_.get_time());
  if (!contacts_.empty()) {
    contacts_.push_back(std::move(contacts_.front()));
    contacts_.pop_front();
    send_client_request(contacts_.back(), {.needs_pool = router_.needs_pool(),
                                           .requested_homes = router_.get_requested_homes()});
  }
}

Time ClientSession::poll() {
  const Time now = environment_.get_time();
  if (has_run_stopped_) {
    fail_calls_of_stopped_run();
  }
  for (auto& [node, primary] : stalled_primaries_) {
    primary.is_stalled = false;
  }
  const Time wake_time = router_.poll(now);
  std::erase_if(stalled_primaries_, [](const auto& entry) { return !entry.second.is_stalled; });
  const bool is_urgent = !stalled_primaries_.empty() || has_new_need_ || silence_start_ != never ||
                         router_.needs_pool() || !router_.get_requested_homes().empty();
  const Duration interval = is_urgent ? lease_ / 200 : lease_ / 4;
  if (route_request_time_ == Time{} || now >= route_request_time_ + interval) {
    route_request_time_ = now;
    has_new_need_ = false;
    request_routes();
    return std::min(wake_time, now + (lease_ / 200));
  }
  return std::min(wake_time, route_request_time_ + interval);
}

}  // namespace lifeline::detail
