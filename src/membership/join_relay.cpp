#include "membership/join_relay.hpp"

#include "membership/joiner.hpp"

namespace lifeline::detail {
namespace {

/// Has the encoding of a JoinAcceptance.
struct UrgentJoinAcceptance {
  static constexpr MessageType type = JoinAcceptance::type;
  static constexpr Lane lane = Lane::control;
  JoinAcceptance acceptance;
};

}  // namespace

JoinRelay::JoinRelay(MemberContext& context, Messenger& messenger, Reporter& reporter,
                     RecoveryTimer& recovery_timer)
    : context_(context), messenger_(messenger), reporter_(reporter), recovery_timer_(recovery_timer) {
  messenger.register_handler(this, &JoinRelay::on_join_request);
}

void JoinRelay::on_join_request(const Sender& sender, JoinRequest request) {
  const View& view = context_.get_view();
  std::optional<std::string> cause = describe_mismatch(context_.get_job().fingerprints, request.fingerprints);
  if (!cause && !view.has_ended()) {
    cause = describe_search_mismatch(context_.get_job().search_fingerprint, request.search_fingerprint);
  }
  if (cause) {
    messenger_.reply(sender, JoinRefusal{.nonce = request.process.nonce, .cause = std::move(*cause)});
  } else if (std::set<ValueId> values = list_join_values(context_.get_job(), view, request);
             !std::ranges::includes(request.held_values, values) ||
             (request.lacks_search && !view.has_ended())) {
    JoinValues answer{.phase_index = view.phase.index, .values = std::move(values)};
    if (const JobDefinition& job = context_.get_job(); request.lacks_search) {
      answer.problem =
          job.problem_id ? ValueHandle{.id = job.problem_id} : ValueHandle{.inline_bytes = job.problem};
    }
    messenger_.reply(sender, answer);
  } else if (view.has_ended() || view.find_process(request.process.nonce) != nullptr) {
    send_acceptance(sender.address);
  } else if (!request.is_admitted) {
    track_joins({request.process});
    joins_.at(request.process.nonce).contact_source = sender.address;
    reporter_.relay_report({.joins = {std::move(request.process)}});
  }
}

void JoinRelay::send_acceptance(const Address& address) {
  JoinAcceptance acceptance{.job = context_.get_job(),
                            .view = context_.get_view(),
                            .recovery_timeouts = recovery_timer_.get_remaining_timeouts()};
  if (acceptance.job.problem_id) {
    acceptance.job.problem = {};
  }
  // An evicted process keeps its address, so its link may still queue seconds of bulk data for its previous
  // id.
  if (acceptance.view.crash_count > 0 &&
      acceptance.view.members.size() <= context_.get_settings().max_direct_reporter_count) {
    messenger_.reply(Sender{.address = address}, UrgentJoinAcceptance{std::move(acceptance)});
  } else {
    messenger_.reply(Sender{.address = address}, acceptance);
  }
}

void JoinRelay::track_joins(const std::vector<ProcessInfo>& joins) {
  for (const ProcessInfo& process : joins) {
    const auto entry =
        joins_.try_emplace(process.nonce, PendingJoin{.process = process, .start_time = context_.get_time()})
            .first;
    entry->second.recipient = reporter_.choose_recipient();
  }
}

/// In a healthy cluster, the joiner's neighbors have sent it the view by then.
bool JoinRelay::is_overdue(const PendingJoin& join) const {
  return context_.get_time() - join.start_time >= context_.get_settings().get_heartbeat_interval();
}

void JoinRelay::on_view() {
  if (joins_.empty()) {
    return;
  }
  for (const Member& member : context_.get_view().members) {
    const auto join = joins_.extract(member.process.nonce);
    if (join && is_overdue(join.mapped()) && !join.mapped().contact_source.empty()) {
      context_.trace_branch("overdue_joiner_accepted");
      send_acceptance(join.mapped().contact_source);
    }
  }
}

void JoinRelay::poll() {
  if (joins_.empty() || !context_.is_due(next_check_time_)) {
    return;
  }
  const JobSettings& settings = context_.get_settings();
  next_check_time_ = context_.schedule_after(settings.get_retry_interval() / 2);
  std::erase_if(joins_, [&](const auto& entry) {
    return context_.get_time() - entry.second.start_time >= settings.lease;
  });
  const NodeId recipient = reporter_.choose_recipient();
  bool has_overdue_join = false;
  for (auto& [nonce, join] : joins_) {
    has_overdue_join |= is_overdue(join);
    if (std::exchange(join.recipient, recipient) != recipient) {
      context_.trace_branch("join_relayed_again");
      reporter_.relay_report({.joins = {join.process}});
    }
  }
  if (has_overdue_join && reporter_.bypasses_tree(recipient)) {
    messenger_.send(recipient, ViewRequest{});
  }
}

}  // namespace lifeline::detail
