#include "membership/consensus.hpp"

namespace lifeline::detail {

Consensus::Consensus(MemberContext& context, Messenger& messenger, DecisionHandler on_decision)
    : context_(context), messenger_(messenger), on_decision_(std::move(on_decision)) {
  messenger.register_handler(this, &Consensus::on_prepare);
  messenger.register_handler(this, &Consensus::on_promise);
  messenger.register_handler(this, &Consensus::on_accept);
  messenger.register_handler(this, &Consensus::on_accepted);
}

void Consensus::on_view() {
  acceptor_ = {};
  decision_deadline_ = never;
  proposal_.reset();
  next_round_ = context_.get_view().voters.front() == context_.get_self() ? 0 : 1;
}

void Consensus::propose_delta(SharedBytes delta) {
  proposal_ = Proposal{.delta = std::move(delta)};
  poll();
}

bool Consensus::is_decision_overdue() {
  return context_.is_due(decision_deadline_);
}

void Consensus::poll() {
  if (!proposal_ || !context_.is_due(proposal_->retry_time)) {
    return;
  }
  if (proposal_->stage != Stage::backoff) {
    send_requests(*proposal_);
    return;
  }
  proposal_->ballot = {.round = next_round_++, .proposer = context_.get_self()};
  proposal_->highest_accepted = {};
  enter_stage(*proposal_, proposal_->ballot.round == 0 ? Stage::accept : Stage::prepare);
}

void Consensus::enter_stage(Proposal& proposal, Stage stage) {
  proposal.stage = stage;
  proposal.replied_voters.clear();
  send_requests(proposal);
}

void Consensus::send_requests(Proposal& proposal) {
  for (const NodeId voter : context_.get_view().voters) {
    if (proposal.replied_voters.contains(voter)) {
      continue;
    }
    if (proposal.stage == Stage::prepare) {
      messenger_.send(voter, Prepare{.ballot = proposal.ballot});
    } else {
      messenger_.send(voter, Accept{.ballot = proposal.ballot, .delta = proposal.delta});
    }
  }
  proposal.retry_time = context_.schedule_after(context_.get_detection_settings().get_retry_interval());
}

/// Returns whether `sender` works on this node's instance, and otherwise makes it catch up.
bool Consensus::check_instance(const Sender& sender) {
  if (sender.epoch < context_.get_view().epoch) {
    messenger_.send(sender.id, Rejection{.cause = Rejection::Cause::outdated_view});
    return false;
  }
  return true;
}

void Consensus::on_prepare(const Sender& sender, const Prepare& prepare) {
  if (check_instance(sender)) {
    acceptor_.promised = std::max(acceptor_.promised, prepare.ballot);
    messenger_.send(sender.id, acceptor_);
  }
}

void Consensus::on_accept(const Sender& sender, const Accept& accept) {
  if (!check_instance(sender)) {
    return;
  }
  if (accept.ballot >= acceptor_.promised) {
    acceptor_ = {.promised = accept.ballot, .accepted = accept.ballot, .accepted_delta = accept.delta};
    decision_deadline_ = context_.schedule_after(context_.get_detection_settings().lease / 4);
  }
  messenger_.send(sender.id, Accepted{.promised = acceptor_.promised, .proposed = accept.ballot});
}

/// Returns whether the reply supports the current stage of the proposal. A higher ballot causes a backoff.
bool Consensus::count_reply(const Sender& sender, Stage stage, Ballot promised) {
  if (!proposal_ || sender.epoch != context_.get_view().epoch || proposal_->stage != stage) {
    return false;
  }
  if (promised > proposal_->ballot) {
    next_round_ = std::max(next_round_, promised.round + 1);
    proposal_->stage = Stage::backoff;
    // The limit grows with the round, so that competing proposers separate however slow the voters are.
    const Duration limit =
        context_.get_detection_settings().get_retry_interval() * (1 << std::min(next_round_ / 2, 4U));
    const auto limit_ns = static_cast<std::size_t>(limit.count());
    proposal_->retry_time = context_.get_time() + Duration(context_.draw_index(limit_ns));
    return false;
  }
  if (promised != proposal_->ballot) {
    return false;
  }
  proposal_->replied_voters.insert(sender.id);
  return true;
}

bool Consensus::has_majority(const Proposal& proposal) const {
  return proposal.replied_voters.size() * 2 > context_.get_view().voters.size();
}

void Consensus::on_promise(const Sender& sender, const Promise& promise) {
  if (!count_reply(sender, Stage::prepare, promise.promised) || !proposal_) {
    return;
  }
  if (promise.accepted > proposal_->highest_accepted) {
    context_.trace_branch("accepted_value_adopted");
    proposal_->highest_accepted = promise.accepted;
    proposal_->delta = promise.accepted_delta;
  }
  if (has_majority(*proposal_)) {
    enter_stage(*proposal_, Stage::accept);
  }
}

void Consensus::on_accepted(const Sender& sender, const Accepted& accepted) {
  if (proposal_ && accepted.proposed == proposal_->ballot &&
      count_reply(sender, Stage::accept, accepted.promised) && has_majority(*proposal_)) {
    const SharedBytes delta = proposal_->delta;  // The new view ends the proposal.
    on_decision_(delta);
  }
}

}  // namespace lifeline::detail
