#include "membership/reporter.hpp"

namespace lifeline::detail {

void Reporter::submit_report(Report report) {
  if (report == Report{}) {
    last_report_ = {};
    voter_index_ = 0;
    return;
  }
  if (report == last_report_ && choose_recipient() == last_recipient_) {
    if (!context_.is_due(retry_time_)) {
      return;
    }
    ++voter_index_;
  }
  last_recipient_ = choose_recipient();
  send_report(report);
  last_report_ = std::move(report);
  // Retries slow down, so that hundreds of reporters do not add to the load of a slow coordinator. They stay
  // frequent enough to keep an accusation current.
  const bool is_remote = last_recipient_ != context_.get_self();
  const std::size_t delay_factor = is_remote ? std::min<std::size_t>(2 + voter_index_, 3) : 1;
  retry_time_ = context_.schedule_after(context_.get_settings().get_retry_interval() * delay_factor);
}

void Reporter::send_report(const Report& report) {
  messenger_.send(choose_recipient(), report);
}

NodeId Reporter::choose_recipient() const {
  const View& view = context_.get_view();
  // Every other attempt goes to the presumed coordinator.
  const NodeId coordinator = detector_.get_coordinator();
  if (voter_index_ % 2 == 0 || coordinator == context_.get_self()) {
    return coordinator == NodeId::none ? view.voters.front() : coordinator;
  }
  return view.voters[(voter_index_ / 2 + 1) % view.voters.size()];
}

void Reporter::on_view() {
  const NodeId first_voter = context_.get_view().voters.front();
  if (std::exchange(first_voter_, first_voter) != first_voter) {
    voter_index_ = 0;
    last_report_ = {};
  }
}

void Reporter::on_connection_refused(const Address& address) {
  const View& view = context_.get_view();
  const Member* recipient = view.find_member(last_recipient_);
  if (recipient != nullptr && recipient->process.address == address &&
      voter_index_ < 2 * view.voters.size()) {
    retry_time_ = {};
  }
}

}  // namespace lifeline::detail
