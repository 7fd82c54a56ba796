#include "runtime/contact_prober.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "os/system.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_request_interval = 50ms;
constexpr Duration max_request_interval = 500ms;
/// Each further contact costs a handshake, and is needed only if the member that has answered fails.
constexpr Duration min_reply_timeout = 200ms;
constexpr Duration max_reply_timeout = 2s;
/// The first reply needs one handshake. A probe needs two more, and the member's queue may still be growing.
constexpr int reply_timeout_factor = 4;
constexpr Duration probe_timeout = 5s;
constexpr unsigned max_failed_probe_count = 3;

}  // namespace

ContactProber::ContactProber(Transport& transport, Address own_address, bool is_address_local,
                             MemberHandler on_member, std::function<void()> on_change)
    : transport_(&transport),
      own_address_(std::move(own_address)),
      is_address_local_(is_address_local),
      on_member_(std::move(on_member)),
      on_change_(std::move(on_change)),
      random_generator_(generate_random_number()),
      backoff_(first_request_interval, max_request_interval),
      reply_timeout_(min_reply_timeout) {}

void ContactProber::set_contacts(std::vector<Address> addresses) {
  addresses.insert(addresses.end(), seeds_.begin(), seeds_.end());
  std::map<Address, ContactState> contacts;
  for (const Address& address : addresses) {
    const auto known = contacts_.find(address);
    contacts[address] = known == contacts_.end() ? ContactState::untried : known->second;
  }
  // An earlier process had this address.
  contacts.erase(own_address_);
  contacts_ = std::move(contacts);
  std::erase_if(request_queue_, [this](const Address& address) { return !contacts_.contains(address); });
}

Time ContactProber::poll(Time now) {
  if (contacts_.empty()) {
    return never;
  }
  if (now < next_request_time_) {
    return next_request_time_;
  }
  if (request_queue_.empty()) {
    for (const auto& [address, state] : contacts_) {
      request_queue_.push_back(address);
    }
    std::ranges::shuffle(request_queue_, random_generator_);
  }
  transport_->send(request_queue_.back(),
                   encode_request(0, SummaryRequest{.is_subscription = is_subscribing_}), Lane::control);
  request_times_.try_emplace(request_queue_.back(), now);
  request_queue_.pop_back();
  next_request_time_ = now + backoff_.take_delay();
  return next_request_time_;
}

void ContactProber::on_reply(const Address& source, const std::optional<RunSummary>& summary, Time now) {
  if (!summary) {
    record_failure(source, ContactState::absent, "the process is not a member");
    return;
  }
  last_answer_time_ = now;
  if (const auto request = request_times_.extract(source)) {
    reply_timeout_ =
        std::clamp(reply_timeout_factor * (now - request.mapped()), min_reply_timeout, max_reply_timeout);
  }
  next_request_time_ = std::max(next_request_time_, now + reply_timeout_);
  // The member's sample is newer than the contacts, and lets a joiner outlive its seeds.
  std::vector<Address> addresses = summary->contacts;
  addresses.push_back(source);
  set_contacts(std::move(addresses));
  contacts_[source] = ContactState::member;
  // A member at this node's own interface address can reach it, so two handshakes are saved.
  const bool is_same_host = is_address_local_ && parse_address(source).value_or(HostAndPort{}).host ==
                                                     parse_address(own_address_).value_or(HostAndPort{}).host;
  if (is_reachable_ || is_same_host || !summary->result_parts.empty() || summary->run_end) {
    on_member_(source);
  } else if ((probing_members_.empty() || now >= probe_deadline_) &&
             probing_members_.emplace(source, failed_probe_count_).second) {
    probe_deadline_ = now + reply_timeout_;
    transport_->probe_advertised_address(
        source, probe_timeout, [this, source](ProbeResult result) { on_probe_result(source, result); });
  }
}

void ContactProber::on_probe_result(const Address& member, ProbeResult result) {
  const bool follows_last_failure = probing_members_.extract(member).mapped() == failed_probe_count_;
  if (result == ProbeResult::reachable) {
    is_reachable_ = true;
    on_member_(member);
  } else if (result == ProbeResult::unreachable && !is_reachable_) {
    last_failure_ = fmt::format(
        "the member at {} cannot connect to this node's advertised address {}; set --advertise or --listen",
        member, own_address_);
    if (follows_last_failure && ++failed_probe_count_ == max_failed_probe_count) {
      reachability_error_ = last_failure_;
    }
  }
  on_change_();
}

void ContactProber::on_connection_refused(const Address& address) {
  record_failure(address, ContactState::absent, "connection refused");
}

void ContactProber::on_authentication_failure(const Address& address, const std::string& cause) {
  record_failure(address, ContactState::other_token, cause);
}

void ContactProber::on_other_job(const Address& address) {
  record_failure(address, ContactState::other_token, other_job_cause);
}

void ContactProber::on_unreachable(const Address& address, const std::string& cause) {
  record_failure(address, ContactState::silent, cause);
}

void ContactProber::record_failure(const Address& address, ContactState state, std::string_view cause) {
  request_times_.erase(address);
  const auto contact = contacts_.find(address);
  if (contact == contacts_.end()) {
    return;
  }
  contact->second = state;
  last_failure_ = fmt::format("{}: {}", address, cause);
  if (!request_queue_.empty()) {
    next_request_time_ = {};
  }
}

bool ContactProber::are_all_contacts_absent() const {
  return std::ranges::all_of(contacts_, [](const auto& contact) {
    return contact.second == ContactState::absent || contact.second == ContactState::other_token;
  });
}

bool ContactProber::is_token_rejected() const {
  return !contacts_.empty() && std::ranges::all_of(contacts_, [](const auto& contact) {
    return contact.second == ContactState::other_token;
  });
}

}  // namespace lifeline::detail
