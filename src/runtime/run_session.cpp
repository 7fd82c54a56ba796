#include "runtime/run_session.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "runtime/signals.hpp"
#include "runtime/system.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration close_timeout = std::chrono::milliseconds(250);

bool is_loopback_host(const std::string& host) {
  return host.starts_with("127.") || host == "::1";
}

std::string choose_advertised_host(const NodeSettings& settings, const std::vector<Address>& contacts) {
  if (!settings.advertised_host.empty()) {
    return settings.advertised_host;
  }
  if (settings.listen_address &&
      settings.listen_address->host != get_wildcard_host(settings.listen_address->host)) {
    return settings.listen_address->host;
  }
  for (const Address& contact : contacts) {
    const std::optional<std::string> host = find_local_host(contact);
    // A seed such as localhost:7000 says nothing about the other members, unlike an advertised address.
    if (host && (settings.has_shared_directory() || !is_loopback_host(*host))) {
      return *host;
    }
  }
  return find_default_host();
}

SessionEnd::Reason get_end_reason(ExitReason reason) {
  switch (reason) {
    case ExitReason::run_ended:
      return SessionEnd::Reason::run_ended;
    case ExitReason::left:
      return SessionEnd::Reason::left;
    case ExitReason::leave_timeout:
      return SessionEnd::Reason::leave_timeout;
    case ExitReason::quorum_lost:
      return SessionEnd::Reason::quorum_lost;
    case ExitReason::join_refused:
    case ExitReason::join_timeout:
      break;
  }
  return SessionEnd::Reason::join_failed;
}

/// Returns a random identifier other than `none`.
template <typename Identifier>
Identifier generate_identifier() {
  return Identifier{generate_random_number() | 1U};
}

}  // namespace

RunSession::RunSession(NodeContext& context, SessionOptions options)
    : context_(&context),
      options_(std::move(options)),
      loop_([this] { return poll(); }),
      transport_(loop_.get_io_context(),
                 {.token = options_.token, .stall_timeout = context.get_settings().job.lease / 2},
                 make_transport_callbacks()),
      address_(start_listening()),
      application_(context.get_program()),
      node_(make_node_options(), {.environment = this,
                                  .workers = &context.get_workers(),
                                  .application = &application_,
                                  .view_factory = &view_factory_}),
      tool_server_(node_, transport_),
      prober_(
          transport_, address_,
          [this](const Address& member) {
            if (node_.get_id() == NodeId::none && !end_) {
              has_started_node_ = true;
              node_.join({member});
            }
          },
          [this] { loop_.schedule_poll(); }) {
  prober_.set_contacts(options_.contacts);
  if (context.get_settings().has_shared_directory()) {
    directory_agent_.emplace(context.get_directory(), options_.run_number, context.get_disk_thread(),
                             context.get_log());
  }
  context.set_identity(NodeId::none, 0);
  context.log_event("listening", address_);
}

TransportCallbacks RunSession::make_transport_callbacks() {
  return {.on_message = [this](const Address& source, BytesView message) { on_message(source, message); },
          .on_connection_lost =
              [this](const Address& address) {
                if (is_client_address(address)) {
                  tool_server_.on_connection_lost(address);
                } else {
                  node_.on_connection_lost(address);
                  loop_.schedule_poll();
                }
              },
          .on_connection_refused = [this](const Address& address) { on_connection_refused(address); },
          .on_authentication_failure =
              [this](const Address& address) {
                prober_.on_authentication_failure(address);
                loop_.schedule_poll();
              },
          .on_unreachable =
              [this](const Address& address, const std::string& cause) {
                prober_.on_unreachable(address, cause);
                loop_.schedule_poll();
              }};
}

Address RunSession::start_listening() {
  const NodeSettings& settings = context_->get_settings();
  const std::string host = choose_advertised_host(settings, options_.contacts);
  const HostAndPort default_address{.host = get_wildcard_host(host)};
  const Address bind_address = format_address(settings.listen_address.value_or(default_address));
  try {
    return transport_.listen(bind_address, host);
  } catch (const std::exception& error) {
    throw ArgumentError(fmt::format("--listen {}: {}", bind_address, error.what()));
  }
}

NodeOptions RunSession::make_node_options() const {
  const NodeSettings& settings = context_->get_settings();
  return {.process = {.nonce = generate_identifier<ProcessNonce>(),
                      .address = address_,
                      .pid = static_cast<std::uint32_t>(::getpid()),
                      .worker_count = settings.worker_count,
                      .host = get_host_name(),
                      .failure_domain = settings.failure_domain,
                      .has_shared_directory = settings.has_shared_directory()},
          .fingerprints = context_->get_fingerprints(),
          .random_seed = generate_random_number(),
          .leave_timeout = settings.leave_timeout,
          .join_timeout = settings.join_timeout};
}

void RunSession::found_run(JobDefinition job) {
  has_started_node_ = true;
  node_.found(generate_identifier<RunId>(), std::move(job));
  update_identity();
}

SessionEnd RunSession::run_node() {
  try {
    loop_.run_handlers();
  } catch (const UserCodeError& error) {
    // The exception has left the node in an unknown state, so it cannot ask for a view that ends the run.
    View view = *node_.get_view();
    view.outcome = {.state = RunState::failed, .text = SharedBytes(describe_task_exception(error.what()))};
    end_ = {.last_node_id = last_node_id_,
            .view = view_factory_.adopt_view(std::move(view)),
            .job = *node_.get_job()};
  }
  return *end_;
}

void RunSession::close_session() {
  if (is_lingering_) {
    loop_.run_handlers();
  }
  transport_.close(close_timeout, [this] { loop_.stop_running(); });
  loop_.run_handlers();
}

Time RunSession::get_time() const {
  return get_monotonic_time();
}

void RunSession::send(const Address& address, Bytes message, Lane lane) {
  transport_.send(address, std::move(message), lane);
}

void RunSession::log_event(std::string_view event, std::string_view detail) {
  update_identity();
  context_->log_event(event, detail,
                      event == "left" ? std::optional(node_.get_status().task_count) : std::nullopt);
}

/// A node that has lost its id keeps it in the event log until it has a new one.
void RunSession::update_identity() {
  if (node_.get_id() != NodeId::none) {
    last_node_id_ = node_.get_id();
    context_->set_identity(last_node_id_, node_.get_view()->epoch);
  }
}

void RunSession::on_message(const Address& source, BytesView message) {
  loop_.schedule_poll();
  if (!is_tool_message(message)) {
    node_.on_message(source, message);
    return;
  }
  try {
    Decoder decoder(message);
    const auto header = decoder.read<ToolHeader>();
    if (header.type == ToolMessageType::reply) {
      prober_.on_reply(source, decode<std::optional<RunSummary>>(decoder.get_remainder()));
    } else {
      tool_server_.on_request(source, header, decoder.get_remainder());
    }
  } catch (const DecodeError& error) {
    context_->log_event("request_rejected", fmt::format("from {}: {}", source, error.what()));
  }
}

void RunSession::on_connection_refused(const Address& address) {
  node_.on_connection_refused(address);
  prober_.on_connection_refused(address);
  if (directory_agent_) {
    // The peer may have exited because the job ended, which this node missed.
    directory_agent_->request_pass();
  }
  loop_.schedule_poll();
}

void RunSession::on_observation(const DirectoryObservation& observation, Time now) {
  const DirectoryState& state = observation.state;
  if (state.result || state.run_number > options_.run_number ||
      (state.run_number == options_.run_number && state.run_end)) {
    end_session(SessionEnd::Reason::directory_changed);
  } else if (node_.get_id() == NodeId::none) {
    liveness_.observe_contacts(state.contacts, observation.read_time, now);
    if (state.contacts) {
      prober_.set_contacts(state.contacts->addresses);
    }
    if (liveness_.is_dead(prober_.are_all_contacts_absent(), prober_.get_last_answer_time(),
                          context_->get_settings().job.recovery_timeout)) {
      end_session(SessionEnd::Reason::run_dead);
    }
  }
}

Time RunSession::poll() {
  if (end_) {
    return is_lingering_ ? poll_lingering_node() : never;
  }
  const Time now = get_monotonic_time();
  Time next_time = poll_signals(now);
  if (std::optional<std::string> message = context_->take_task_exception()) {
    node_.request_end(RunState::failed, describe_task_exception(*message));
  }
  if (has_started_node_) {
    next_time = std::min(next_time, node_.poll());
    update_identity();
  }
  if (const ViewPointer view = node_.get_view(); view && view->has_ended()) {
    end_session(SessionEnd::Reason::run_ended);
  } else if (const std::optional<NodeExit>& exit = node_.get_exit()) {
    end_session(get_end_reason(exit->reason), exit->message);
  } else if (node_.get_id() == NodeId::none) {
    next_time = std::min(next_time, poll_joining(now));
  } else if (std::exchange(published_epoch_, node_.get_view()->epoch) != node_.get_view()->epoch) {
    tool_server_.publish_summary();
  }
  transport_.flush();
  if (directory_agent_ && !end_) {
    if (const std::optional<DirectoryObservation> observation = directory_agent_->take_observation()) {
      on_observation(*observation, now);
    }
    next_time = std::min(next_time, directory_agent_->poll(node_, now));
  }
  return next_time;
}

Time RunSession::poll_lingering_node() {
  const Time next_time = node_.poll();
  if (node_.get_exit()) {
    is_lingering_ = false;
    loop_.stop_running();
  }
  return next_time;
}

Time RunSession::poll_signals(Time now) {
  const bool is_interrupted = get_interrupt_count() > 0;
  if (now >= suspension_deadline_ || (!has_started_node_ && (is_interrupted || is_leave_requested()))) {
    end_session(SessionEnd::Reason::signal);
    return never;
  }
  if (is_interrupted && suspension_deadline_ == never) {
    suspension_deadline_ = now + context_->get_settings().leave_timeout;
  }
  if (is_interrupted && node_.get_id() != NodeId::none && !std::exchange(has_requested_suspension_, true)) {
    node_.request_end(RunState::suspended, "a node was interrupted");
  }
  if (is_leave_requested() && !std::exchange(has_requested_leave_, true)) {
    node_.leave();
  }
  return suspension_deadline_;
}

Time RunSession::poll_joining(Time now) {
  // Contacts with another token may be stale. They are not if someone has refreshed them.
  const bool is_token_rejected =
      prober_.is_token_rejected() && (!directory_agent_ || liveness_.has_seen_refresh());
  const Time deadline = last_node_id_ != NodeId::none ? never : options_.join_deadline;
  if (prober_.get_reachability_error()) {
    end_session(SessionEnd::Reason::join_failed, *prober_.get_reachability_error());
  } else if (is_token_rejected && !has_started_node_) {
    end_session(SessionEnd::Reason::join_failed, prober_.get_last_failure());
  } else if (now >= deadline) {
    const std::string& failure = prober_.get_last_failure();
    end_session(SessionEnd::Reason::join_failed,
                fmt::format("no member admitted this node within --join-timeout-s {:g}{}",
                            to_seconds(context_->get_settings().join_timeout),
                            failure.empty() ? "" : fmt::format(" ({})", failure)));
  }
  return std::min(deadline, prober_.poll(now));
}

void RunSession::end_session(SessionEnd::Reason reason, std::string cause) {
  if (!end_) {
    end_ = {.reason = reason,
            .cause = std::move(cause),
            .last_node_id = last_node_id_,
            .task_count = node_.get_status().task_count,
            .view = node_.get_view(),
            .job = node_.get_job() != nullptr ? *node_.get_job() : JobDefinition{}};
    is_lingering_ = reason == SessionEnd::Reason::run_ended && !node_.get_exit();
    tool_server_.publish_summary();
    loop_.stop_running();
  }
}

}  // namespace lifeline::detail
