// R153: A member pings the run's contacts as soon as half of its voters have exited. A contact sends it the
// views that it lacks. Without it, a member that missed the replacement of its voters exits with the last
// copy of a shard.
#include "membership/membership.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

namespace lifeline::detail {
namespace {

/// Whether a message can be handled by a node whose view is older than the sender's.
bool is_independent_of_view(MessageType type) {
  return type == MessageType::ping || type == MessageType::pong || type == MessageType::rejection ||
         type == MessageType::view_request || type == MessageType::view_update ||
         type == MessageType::speed_reply;
}

}  // namespace

Membership::Membership(MemberContext& context, Messenger& messenger, ViewFactory& view_factory,
                       const ViewPlanner& planner, ViewHandler on_view)
    : context_(context),
      messenger_(messenger),
      on_view_(std::move(on_view)),
      process_(context.get_view().find_member(context.get_self())->process),
      view_log_(context, messenger, view_factory,
                [this](const View& previous, NodeId source) { on_install(previous, source); }),
      detector_(context, messenger),
      consensus_(context, messenger, std::bind_front(&Membership::on_decision, this)),
      coordinator_(context, messenger, detector_, consensus_, planner),
      reporter_(context, messenger, detector_),
      join_relay_(context, messenger, reporter_, coordinator_.get_recovery_timer()) {
  messenger.register_handler(this, &Membership::on_report);
  messenger.register_handler(this, &Membership::on_rejection);
}

void Membership::start() {
  update_layers();
}

void Membership::on_message(const Address& source, BytesView message) {
  const auto parts = split_message(message);
  if (!parts) {
    messenger_.count_rejection();
    return;
  }
  const auto& [header, body] = *parts;
  const Sender sender{.id = header.sender, .epoch = header.epoch, .address = source};
  if (is_removed_ || header.type == MessageType::join_acceptance || header.type == MessageType::join_values ||
      !check_identities(header, sender)) {
    return;
  }
  if (header.type != MessageType::rejection) {
    detector_.record_epoch(sender.id, sender.epoch);
  }
  if (header.sender != NodeId::none && messenger_.get_flow_control().on_header(source, header, body.size())) {
    detector_.record_round_trip(sender.id);
  }
  if (header.epoch <= context_.get_view().epoch || is_independent_of_view(header.type)) {
    messenger_.dispatch_message(header.type, sender, Decoder(body));
  } else {
    future_messages_.push_message(source, message);
  }
  if (header.epoch > context_.get_view().epoch && !is_removed_) {
    view_log_.request_views(sender);
  }
}

/// Returns whether the message is meant for this node and its sender is not evicted. Rejects it otherwise.
bool Membership::check_identities(const MessageHeader& header, const Sender& sender) {
  const View& view = context_.get_view();
  if (header.sender == NodeId::none) {
    const bool is_valid = header.type == MessageType::join_request &&
                          (header.run_id == RunId::none || header.run_id == view.run_id);
    if (!is_valid) {
      messenger_.count_rejection();
    }
    return is_valid;
  }
  Rejection rejection{.nonce = process_.nonce};
  if (header.run_id == view.run_id && header.sender <= view.last_node_id &&
      view.find_member(header.sender) == nullptr) {
    context_.trace_branch("evicted_sender_rejected");
    rejection = make_removal_rejection();
  } else if (header.run_id != view.run_id || header.recipient != context_.get_self()) {
    context_.trace_branch("wrong_recipient_rejected");
    rejection.cause = Rejection::Cause::wrong_recipient;
    // R153: a member that pings the run's contacts may have missed the view that replaced its voters.
    if (header.run_id == view.run_id && header.type == MessageType::ping &&
        header.recipient == NodeId::none && header.epoch < view.epoch) {
      context_.trace_branch("contact_sent_views");
      view_log_.push_views(header.sender, header.epoch);
    }
  } else {
    return true;
  }
  messenger_.count_rejection();
  if (header.type != MessageType::rejection) {
    // The reply mirrors the identities of the message, so that its sender accepts it.
    const NodeId replier =
        rejection.cause == Rejection::Cause::not_member ? context_.get_self() : header.recipient;
    send_message(context_.get_environment(), sender.address,
                 {.run_id = header.run_id, .sender = replier, .recipient = header.sender}, rejection);
  }
  return false;
}

void Membership::on_connection_refused(const Address& address) {
  detector_.on_connection_refused(address);
  reporter_.on_connection_refused(address);
}

void Membership::deliver_queued_messages() {
  while (!is_removed_) {
    if (std::exchange(has_new_view_, false)) {
      for (const MessageBuffer::Entry& entry : future_messages_.take_messages()) {
        on_message(entry.source, entry.message.get_view());
      }
    } else if (const std::optional<SplicedBytes> message = messenger_.take_local_message()) {
      Decoder decoder(*message);
      const auto header = decoder.read<MessageHeader>();
      messenger_.dispatch_message(header.type, {header.sender, header.epoch, process_.address}, decoder);
    } else {
      return;
    }
  }
}

void Membership::poll(Report report) {
  messenger_.poll();
  // R4: a link with pending traffic is watched, so that it is reported if it stays broken.
  for (const NodeId node : messenger_.get_flow_control().get_probed_nodes()) {
    detector_.watch_link(node);
  }
  detector_.poll();
  if (context_.get_view().has_ended()) {
    return;
  }
  report.suspicions = detector_.get_suspicions();
  report.undecided_epoch = consensus_.is_decision_overdue() ? context_.get_view().epoch + 1 : 0;
  join_relay_.poll();
  reporter_.poll(std::move(report));
  coordinator_.poll();
}

void Membership::on_report(const Sender& /*sender*/, Report report) {
  // A repeated join that stayed pending would admit its process again after that has crashed or left.
  std::erase_if(report.joins, [this](const ProcessInfo& process) {
    return context_.get_view().find_process(process.nonce) != nullptr;
  });
  join_relay_.track_joins(report.joins);
  if (context_.get_view().is_voter(context_.get_self())) {
    coordinator_.on_report(std::move(report));
  } else {
    context_.trace_branch("report_relayed");
    reporter_.relay_report(std::move(report));
  }
}

void Membership::on_rejection(const Sender& sender, const Rejection& rejection) {
  if (rejection.cause == Rejection::Cause::not_member) {
    is_removed_ = true;
    is_evicted_replica_ = rejection.evicted_replicas.contains(process_.nonce);
    removal_source_ = sender.address;
    notify_removed_nodes(
        context_.get_view(), [&](NodeId id) { return std::ranges::count(rejection.removed_leavers, id) > 0; },
        {.cause = Rejection::Cause::not_member, .evicted_replicas = rejection.evicted_replicas});
  } else if (rejection.cause == Rejection::Cause::wrong_recipient) {
    detector_.on_wrong_recipient(sender.id, rejection.nonce);
  } else if (rejection.cause == Rejection::Cause::joining) {
    detector_.on_joiner_answer(sender.id, rejection.nonce);
  }
}

void Membership::on_decision(const SharedBytes& delta) {
  const ViewPointer previous = context_.get_view_pointer();
  view_log_.install_decision(delta);
  const View& view = context_.get_view();
  if (std::ranges::none_of(previous->voters, [&](NodeId voter) { return view.is_voter(voter); })) {
    context_.trace_branch("all_voters_replaced");
  }
  Environment& environment = context_.get_environment();
  for (const Member& member : previous->members) {
    if (!member.is_leaving && view.find_member(member.id) == nullptr) {
      environment.log_event(
          "evicted", fmt::format("node {} at {}, pid {}: {}", to_number(member.id), member.process.address,
                                 member.process.pid, coordinator_.describe_eviction(member.id)));
    }
  }
  environment.log_event(
      "view_changed",
      fmt::format(
          "{} members; voters {}", view.members.size(),
          fmt::join(view.voters | std::views::transform([](NodeId id) { return to_number(id); }), " ")));
}

void Membership::on_install(const View& previous, NodeId source) {
  const View& view = context_.get_view();
  const NodeId self = context_.get_self();
  if (source == self) {
    record_removed_leavers(previous);
  }
  notify_removed_nodes(
      previous, [&](NodeId id) { return view.find_member(id) == nullptr; }, make_removal_rejection());
  is_removed_ = view.find_member(self) == nullptr;
  if (is_removed_) {
    is_evicted_replica_ = view.list_evicted_replicas().contains(process_.nonce);
    for (const NodeId voter : source == self ? view.voters : std::vector<NodeId>()) {
      view_log_.push_views(voter, previous.epoch);
    }
    return;
  }
  has_new_view_ = true;
  const Neighborhood neighborhood = update_layers();
  std::set<NodeId> recipients(neighborhood.tree_children.begin(), neighborhood.tree_children.end());
  if (source == self) {
    recipients.insert(neighborhood.tree_root);
    recipients.insert(previous.voters.begin(), previous.voters.end());
    recipients.insert(view.voters.begin(), view.voters.end());
    // R53: each hop of the tree would wait behind the pieces that the kernel has queued.
    if (view.members.size() <= context_.get_settings().max_direct_reporter_count && has_large_copy(view)) {
      for (const Member& member : view.members) {
        recipients.insert(member.id);
      }
    }
  }
  for (const NodeId recipient : recipients) {
    // A joiner asks for the whole view when its neighbors ping it.
    if (recipient != self && recipient != source && recipient <= previous.last_node_id) {
      view_log_.push_views(recipient, previous.epoch);
    }
  }
}

Neighborhood Membership::update_layers() {
  messenger_.on_view();
  consensus_.on_view();
  coordinator_.on_view();
  Neighborhood neighborhood = on_view_();
  reporter_.on_view(neighborhood.tree_parent);
  join_relay_.on_view();
  detector_.set_neighbors(neighborhood.watched_nodes);
  if (context_.get_view().has_ended()) {
    detector_.ping_all_nodes();
  }
  return neighborhood;
}

void Membership::record_removed_leavers(const View& previous) {
  const Time now = context_.get_time();
  std::erase_if(removed_leavers_, [now](const RemovedLeaver& leaver) { return leaver.expiry_time < now; });
  for (const Member& member : previous.members) {
    if (member.is_leaving && context_.get_view().find_member(member.id) == nullptr) {
      removed_leavers_.push_back({member.id, member.process.address, now + context_.get_settings().lease});
    }
  }
}

/// Tells removed neighbors, which are no longer in the tree, so that a leaver can exit at once. A leaver may
/// be the last node that reaches another one, so it also tells the other replicas of its shards.
void Membership::notify_removed_nodes(const View& previous, const std::function<bool(NodeId)>& is_removed,
                                      const Rejection& rejection) {
  const std::vector<NodeId> watched_nodes = detector_.get_watched_nodes();
  std::set<NodeId> nodes(watched_nodes.begin(), watched_nodes.end());
  if (const Member* self = previous.find_member(context_.get_self()); self != nullptr && self->is_leaving) {
    for (const ShardConfig& shard : previous.shards) {
      if (shard.has_replica(self->id)) {
        nodes.insert(shard.replicas.begin(), shard.replicas.end());
      }
    }
    nodes.erase(self->id);
  }
  for (const NodeId node : nodes) {
    const Member* member = previous.find_member(node);
    if (member != nullptr && is_removed(node) && !detector_.is_refusing(node)) {
      messenger_.reply(Sender{.id = node, .address = member->process.address}, rejection);
    }
  }
}

void Membership::notify_removed_leavers() {
  const Rejection rejection = make_removal_rejection();
  for (const RemovedLeaver& leaver : removed_leavers_) {
    if (leaver.expiry_time >= context_.get_time()) {
      messenger_.reply(Sender{.id = leaver.id, .address = leaver.address}, rejection);
    }
  }
}

Rejection Membership::make_removal_rejection() const {
  Rejection rejection{.cause = Rejection::Cause::not_member,
                      .evicted_replicas = context_.get_view().list_evicted_replicas()};
  for (const RemovedLeaver& leaver : removed_leavers_) {
    if (leaver.expiry_time >= context_.get_time()) {
      rejection.removed_leavers.push_back(leaver.id);
    }
  }
  return rejection;
}

}  // namespace lifeline::detail
