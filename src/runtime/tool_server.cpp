#include "runtime/tool_server.hpp"

#include <algorithm>
#include <utility>

#include "os/signals.hpp"
#include "os/system.hpp"
#include "os/thread_pool.hpp"
#include "runtime/proposal_evaluator.hpp"
#include "storage/result_document.hpp"
#include "storage/run_end.hpp"
#include "storage/run_liveness.hpp"

namespace lifeline::detail {
namespace {

/// A large result is not in the view. A failure, and the result of a job with clients (R133), count only once
/// a process has found no later run.
bool needs_stored_result(const RunOutcome& outcome) {
  return outcome.result_id || outcome.state == RunState::failed || outcome.has_clients;
}

}  // namespace

ToolServer::ToolServer(Node& node, Transport& transport, NodeContext& context, CrashCounter& crash_counter,
                       const SnapshotAge& snapshot_age, ProcessNonce nonce)
    : node_(&node),
      transport_(&transport),
      context_(&context),
      crash_counter_(&crash_counter),
      snapshot_age_(&snapshot_age),
      nonce_(nonce),
      random_generator_(generate_random_number()),
      proposal_strand_(get_thread_pool()) {}

template <typename Reply>
void ToolServer::send_reply(const Address& address, std::uint64_t request_id, Reply reply) {
  const SplicedBytes message =
      encode_spliced(ToolHeader{.type = ToolMessageType::reply, .request_id = request_id},
                     std::optional<Reply>(std::move(reply)));
  transport_->send(address, Bytes(message.bytes.get_view()), Lane::control, message.splices);
}

void ToolServer::on_request(const Address& source, const ToolHeader& header, BytesView body) {
  if (header.type == ToolMessageType::leave_request) {
    if (decode<LeaveRequest>(body).processes.contains(nonce_)) {
      request_leave();
    }
    return send_reply(source, header.request_id, LeaveReply{.process = nonce_});
  }
  if (node_->get_id() == NodeId::none || is_restarting(*node_->get_view()) ||
      header.type == ToolMessageType::result_request) {
    const ToolHeader reply_header{.type = ToolMessageType::reply, .request_id = header.request_id};
    transport_->send(source, encode(reply_header, std::optional<Acknowledgement>()), Lane::control);
    return;
  }
  switch (header.type) {
    case ToolMessageType::summary_request:
      if (decode<SummaryRequest>(body).is_subscription) {
        add_subscription(source, header.request_id);
      }
      return send_reply(source, header.request_id, make_summary());
    case ToolMessageType::view_request:
      return send_reply(source, header.request_id, make_description());
    case ToolMessageType::status_request:
      return send_reply(source, header.request_id, make_member_report(decode<StatusRequest>(body)));
    case ToolMessageType::snapshot_request:
      if (const auto request = decode<SnapshotRequest>(body);
          request.run_id == node_->get_view()->run_id &&
          request.snapshot > node_->get_view()->recovery.started_snapshot) {
        node_->request_snapshot();
      }
      return send_reply(source, header.request_id, Acknowledgement{});
    case ToolMessageType::cancel_request:
      if (auto request = decode<CancelRequest>(body); request.awaits_snapshot) {
        node_->request_cancellation(std::move(request.cause));
      } else {
        node_->request_end(RunState::cancelled, std::move(request.cause));
      }
      return send_reply(source, header.request_id, Acknowledgement{});
    case ToolMessageType::crash_report:
      crash_counter_->on_report(decode<CrashReport>(body));
      return send_reply(source, header.request_id, Acknowledgement{});
    case ToolMessageType::timeline_request:
      return send_reply(source, header.request_id, context_->get_timeline_recorder().get_timeline());
    case ToolMessageType::proposal_request:
      return start_evaluation(source, header.request_id, decode<ProposalRequest>(body));
    default:
      throw DecodeError("unknown request type");
  }
}

void ToolServer::add_subscription(const Address& source, std::uint64_t request_id) {
  if (is_client_address(source)) {
    subscriptions_[source] = request_id;
  } else if (!node_->get_view()->has_ended()) {
    waiting_nodes_.insert(source);
  }
}

/// A tool repeats its request until it has a reply, so a busy node can drop one.
void ToolServer::start_evaluation(const Address& source, std::uint64_t request_id, ProposalRequest request) {
  if (!proposal_strand_.is_idle()) {
    return;
  }
  const auto reply = std::make_shared<ProposalReply>();
  proposal_strand_.post_operation(
      [reply, reporter = context_->get_program().find_progress_reporter(), request = std::move(request)] {
        *reply = evaluate_proposal(reporter.get(), request);
      },
      0, [this, source, request_id, reply] { send_reply(source, request_id, std::move(*reply)); });
}

void ToolServer::on_view_change() {
  if (!node_->get_view()) {
    return;
  }
  for (const auto& [address, request_id] : subscriptions_) {
    send_reply(address, request_id, make_summary());
  }
  update_waiting_nodes(node_->get_view());
  if (const Member* holder = node_->get_view()->find_directory_holder()) {
    last_writer_address_ = holder->process.address;
  }
  const bool awaits_result = needs_stored_result(node_->get_view()->outcome) && result_document_.empty();
  if (node_->get_view()->has_ended() && !is_restarting(*node_->get_view()) && !awaits_result) {
    for (const Address& address : std::exchange(waiting_nodes_, {})) {
      send_summary(address);
    }
  }
}

void ToolServer::send_summary(const Address& address) {
  send_reply(address, 0, make_summary());
}

void ToolServer::publish_result(SharedBytes document, bool is_stored) {
  is_result_stored_ = is_stored && (context_->get_settings().has_shared_directory() ||
                                    node_->get_view()->outcome.state == RunState::cancelled);
  result_document_ = std::move(document);
  on_view_change();
}

void ToolServer::update_waiting_nodes(const ViewPointer& view) {
  const ViewPointer previous_view = std::exchange(previous_view_, view);
  if (previous_view && previous_view->crash_count != view->crash_count) {
    for (const Member& member : previous_view->members) {
      if (!member.process.has_shared_directory && view->find_member(member.id) == nullptr &&
          transport_->keep_connection_open(member.process.address)) {
        waiting_nodes_.insert(member.process.address);
      }
    }
  }
  if (!waiting_nodes_.empty()) {
    for (const Member& member : view->members) {
      waiting_nodes_.erase(member.process.address);
    }
  }
}

void ToolServer::add_superseded_members(const std::vector<Address>& addresses) {
  superseded_members_.insert(addresses.begin(), addresses.end());
}

// A claimed run may never start, so only its member tells them.
Time ToolServer::inform_superseded_members(Time now) {
  if (superseded_members_.empty() || node_->get_id() == NodeId::none || node_->get_view()->has_ended()) {
    return never;
  }
  if (now >= notice_time_) {
    notice_time_ = now + notice_backoff_.take_delay();
    for (const Member& member : node_->get_view()->members) {
      superseded_members_.erase(member.process.address);
    }
    for (const Address& address : superseded_members_) {
      send_summary(address);
    }
  }
  return notice_time_;
}

// R130: nobody refreshes the contact file of a run without the job directory. A node that starts on the
// directory at a known address joins through this summary, and a member of a later run answers with its own.
Time ToolServer::invite_writers(Time now) {
  const ViewPointer view = node_->get_view();
  if (context_->get_settings().has_shared_directory() || node_->get_id() == NodeId::none ||
      !view->is_voter(node_->get_id()) || view->has_ended()) {
    return never;
  }
  if (now < invitation_time_) {
    return invitation_time_;
  }
  invitation_time_ = now + contact_refresh_interval;
  if (view->find_directory_holder() == nullptr) {
    const std::vector<Address>& seeds = context_->get_settings().seeds;
    std::set<Address> addresses(seeds.begin(), seeds.end());
    addresses.insert(last_writer_address_.empty() ? seeds.front() : last_writer_address_);
    for (const Member& member : view->members) {
      addresses.erase(member.process.address);
    }
    std::ranges::for_each(addresses, [this](const Address& address) { send_summary(address); });
  }
  return invitation_time_;
}

Time ToolServer::poll(Time now) {
  proposal_strand_.run_completions();
  const Time notice_time = std::min(inform_superseded_members(now), invite_writers(now));
  if (waiting_nodes_.empty()) {
    return notice_time;
  }
  if (now >= keep_alive_time_) {
    keep_alive_time_ = now + TransportOptions{}.idle_timeout / 3;
    std::erase_if(waiting_nodes_,
                  [this](const Address& address) { return !transport_->keep_connection_open(address); });
  }
  return std::min(keep_alive_time_, notice_time);
}

RunSummary ToolServer::make_summary() {
  const ViewPointer view = node_->get_view();
  const JobDefinition& job = *node_->get_job();
  // Without a quorum, the view may list a writer that has crashed.
  const bool has_writer = context_->get_settings().has_shared_directory() ||
                          (view->find_directory_holder() != nullptr && !node_->lacks_quorum());
  RunSummary summary{.run_rank = job.get_run_rank(),
                     .run_nonce = job.get_run_nonce(job.run_number),
                     .run_id = view->run_id,
                     .contacts = is_restarting(*view) ? sample_successor_contacts(*view, random_generator_)
                                                      : sample_contacts(*view, random_generator_),
                     .is_result_stored = is_result_stored_,
                     .program_fingerprint = job.fingerprints.program,
                     .problem_fingerprint = job.fingerprints.problem,
                     .has_directory_member = has_writer,
                     .saved_snapshot = view->recovery.saved_snapshot,
                     .snapshot_age = snapshot_age_->get_duration()};
  if (needs_stored_result(view->outcome)) {
    summary.result_parts.assign(result_document_.empty() ? 0 : 1, result_document_);
  } else if (is_final_state(view->outcome.state)) {
    summary.result_parts = format_result_parts(*view, job, get_unix_time_ns());
  } else if (view->has_ended()) {
    summary.run_end = make_run_end(*view);
  } else {
    summary.mapped_files = job.fingerprints.mapped_files;
    if (const Time deadline = get_time_limit(); deadline != never) {
      summary.remaining_time = deadline - get_monotonic_time();
    }
  }
  return summary;
}

MemberReport ToolServer::make_member_report(const StatusRequest& request) const {
  NodeStatus status = node_->get_status();
  status.snapshot_age = snapshot_age_->get_duration();
  return {.node = std::move(status),
          .remaining_task_count = request.estimates_progress
                                      ? context_->get_progress_sampler().request_estimate(*node_)
                                      : std::nullopt};
}

RunDescription ToolServer::make_description() const {
  const JobDefinition& job = *node_->get_job();
  return {
      .view = *node_->get_view(),
      .settings = job.settings,
      .run_number = job.run_number,
      .elapsed_time = std::max(Duration(get_unix_time_ns()) - Duration(job.start_unix_time_ns), Duration{}),
      .invocation = job.fingerprints.invocation};
}

}  // namespace lifeline::detail
