#include "node/node.hpp"

#include "node/lifecycle.hpp"

namespace lifeline::detail {

Node::Node(NodeOptions options, NodeDependencies dependencies)
    : lifecycle_(std::make_unique<Lifecycle>(std::move(options), std::move(dependencies))) {}

Node::~Node() = default;

void Node::found_run(RunId run_id, JobDefinition job, RestoredState state) {
  lifecycle_->found_run(run_id, std::move(job), std::move(state));
}

void Node::join_run(std::vector<Address> contacts, std::optional<RunId> run_id, Duration reply_timeout) {
  if (Joiner* joiner = lifecycle_->find_joiner()) {
    joiner->set_contacts(std::move(contacts));
  } else if (lifecycle_->find_member() == nullptr && !lifecycle_->exit_) {
    lifecycle_->start_joiner(std::move(contacts), {}, false);
  }
  if (Joiner* joiner = lifecycle_->find_joiner()) {
    joiner->set_reply_timeout(reply_timeout);
    if (run_id) {
      joiner->restrict_to_run(*run_id);
    }
  }
}

bool Node::needs_contacts() const {
  MemberStack* member = lifecycle_->find_member();
  // R153: after the exit of its voters, a member can give up as soon as its quorum is overdue.
  return lacks_quorum() || (member != nullptr && !lifecycle_->exit_ &&
                            member->get_membership().get_detector().are_exits_blocking_quorum());
}

bool Node::lacks_quorum() const {
  MemberStack* member = lifecycle_->find_member();
  return member != nullptr && !lifecycle_->exit_ &&
         member->get_membership().get_detector().is_quorum_overdue();
}

void Node::ping_contacts(const std::vector<Address>& contacts) {
  if (needs_contacts()) {
    lifecycle_->find_member()->ping_contacts(contacts);
  }
}

void Node::leave_run() {
  lifecycle_->begin_leave();
}

void Node::cancel_rejoin_delay() {
  if (Joiner* joiner = lifecycle_->find_joiner()) {
    joiner->cancel_first_delay();
  }
}

void Node::request_end(RunState state, std::string cause) {
  Report& requests = lifecycle_->requests_;
  if (state == RunState::suspended) {
    lifecycle_->add_recovery_request({.suspension = Suspension{.cause = std::move(cause)}});
  } else if (!requests.end) {
    requests.end = EndRequest{.state = state, .cause = std::move(cause)};
  }
}

void Node::request_cancellation(std::string cause) {
  lifecycle_->add_recovery_request(
      {.suspension = Suspension{.cause = std::move(cause), .kind = Suspension::Kind::cancellation}});
}

void Node::request_unsaved_suspension(std::string cause) {
  if (std::optional<EndRequest>& end = lifecycle_->requests_.end; !end) {
    end = EndRequest{.state = RunState::suspended, .cause = std::move(cause)};
  }
}

std::optional<SnapshotId> Node::request_snapshot() {
  MemberStack* member = lifecycle_->find_member();
  return member != nullptr ? std::optional(member->request_snapshot()) : std::nullopt;
}

void Node::report_crashed_process(ProcessNonce nonce) {
  lifecycle_->add_recovery_request({.crashed_processes = {nonce}});
}

void Node::request_leave(NodeId id) {
  if (MemberStack* member = lifecycle_->find_member()) {
    member->command_leave(id);
  }
}

void Node::on_message(const Address& source, BytesView message) {
  if (lifecycle_->exit_) {
    return;
  }
  ValueDownloader& downloader = lifecycle_->values_.downloader;
  if (std::optional<ValuePieces> pieces = try_read_message<ValuePieces>(message)) {
    downloader.on_pieces(source, std::move(*pieces));
  } else if (const std::optional<ValueStatus> status = try_read_message<ValueStatus>(message)) {
    downloader.on_status(source, *status);
  } else if (MemberStack* member = lifecycle_->find_member()) {
    member->on_message(source, message);
  } else if (Joiner* joiner = lifecycle_->find_joiner()) {
    joiner->on_message(source, message);
  }
}

void Node::on_connection_closed(const Address& address) {
  if (MemberStack* member = lifecycle_->find_member()) {
    member->on_connection_closed(address);
  }
}

void Node::on_connection_lost(const Address& address) {
  if (MemberStack* member = lifecycle_->find_member()) {
    member->on_connection_lost(address);
  }
}

void Node::on_connection_refused(const Address& address) {
  lifecycle_->values_.downloader.on_connection_refused(address);
  if (MemberStack* member = lifecycle_->find_member()) {
    member->on_connection_refused(address);
  } else if (Joiner* joiner = lifecycle_->find_joiner()) {
    joiner->on_connection_refused(address);
  }
}

Time Node::poll() {
  return lifecycle_->poll();
}

const std::optional<NodeExit>& Node::get_exit() const {
  return lifecycle_->exit_;
}

NodeId Node::get_id() const {
  return lifecycle_->find_member() != nullptr ? lifecycle_->last_id_ : NodeId::none;
}

NodeStatus Node::get_status() const {
  MemberStack* member = lifecycle_->find_member();
  NodeStatus status = member != nullptr ? member->get_status() : NodeStatus{};
  status.rejected_message_count += lifecycle_->earlier_rejected_message_count_;
  return status;
}

Duration Node::get_snapshot_age() const {
  return lifecycle_->find_member()->get_snapshot_age();
}

ViewPointer Node::get_view() const {
  MemberStack* member = lifecycle_->find_member();
  return member != nullptr ? member->get_context().get_view_pointer() : lifecycle_->last_view_;
}

const JobDefinition* Node::get_job() const {
  return lifecycle_->job_ ? &*lifecycle_->job_ : nullptr;
}

std::optional<Phase> Node::find_phase() const {
  MemberStack* member = lifecycle_->find_member();
  return member != nullptr ? member->find_phase() : std::nullopt;
}

Time Node::get_download_progress_time() const {
  return lifecycle_->get_join_progress_time();
}

ResultWriterRole Node::get_result_writer_role() const {
  MemberStack* member = lifecycle_->find_member();
  if (member != nullptr && !lifecycle_->exit_) {
    return member->get_result_handover().get_writer_role();
  }
  const RunOutcome& outcome = get_view()->outcome;
  const std::optional<SharedBytes> text =
      lifecycle_->values_.store->open_value({.inline_bytes = outcome.text, .id = outcome.result_id})
          .find_bytes();
  const bool may_store = !lifecycle_->options_.process.has_shared_directory && !outcome.has_clients;
  return {.kind = text && may_store ? ResultWriterRole::Kind::store : ResultWriterRole::Kind::observe,
          .text = text};
}

void Node::end_result_writer_role(bool is_stored, bool is_final) {
  if (MemberStack* member = lifecycle_->find_member()) {
    member->get_result_handover().end_writer_role(is_stored, is_final);
  }
}

const ReplicaStore& Node::get_replicas() const {
  return lifecycle_->replicas_;
}

std::uint64_t Node::count_replica_bytes() const {
  MemberStack* member = lifecycle_->find_member();
  std::uint64_t byte_count = member != nullptr ? member->count_partial_replica_bytes() : 0;
  for (const auto& [id, replica] : lifecycle_->replicas_) {
    const Strand* strand = replica->get_machine().find_strand();
    byte_count += replica->get_memory_bytes() + (strand != nullptr ? strand->get_pending_bytes() : 0);
  }
  return byte_count;
}

}  // namespace lifeline::detail
