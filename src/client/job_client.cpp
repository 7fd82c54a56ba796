#include "client/job_client.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <utility>

#include "os/backoff.hpp"
#include "os/system.hpp"
#include "storage/saved_work.hpp"
#include "transport/socket.hpp"

namespace lifeline::detail {
namespace {

using namespace std::chrono_literals;

/// The request id of all subscriptions. Other requests count from 1.
constexpr std::uint64_t subscription_id = 0;
constexpr std::size_t subscription_count = 3;
constexpr Duration subscription_check_interval = 1s;
/// The handshakes with many members advance together, so the first answer comes late on a busy client.
constexpr Duration handshake_allowance = 10ms;
constexpr Duration next_contact_delay = 100ms;
/// The time in which the members store the end of a run, and in which a starting node founds the next.
constexpr Duration directory_update_timeout = 2s;

}  // namespace

JobClient::JobClient(JobLocation location, const std::stop_token& stop_token)
    : location_(std::move(location)),
      io_context_(std::make_unique<asio::io_context>(1)),
      stop_callback_(stop_token, [this] { io_context_->stop(); }),
      random_generator_(generate_random_number()) {
  // The context must stop only on request, never for lack of work.
  io_context_->get_executor().on_work_started();
  set_contacts(location_.seeds);
  if (location_.token) {
    connect_to_job(*location_.token, location_.fingerprints.job_id);
  }
}

JobClient::~JobClient() = default;

void JobClient::connect_to_job(const std::string& token, JobId job_id) {
  token_ = token;
  subscribed_members_.clear();
  transport_ = std::make_unique<Transport>(
      *io_context_, TransportOptions{.token = token, .job_id = job_id},
      TransportCallbacks{
          .on_message = [this](const Address& source, BytesView message) { on_message(source, message); },
          .on_connection_lost = [this](const Address& address) { on_failure(address, "connection lost"); },
          .on_connection_refused =
              [this](const Address& address) { on_absence(address, "connection refused"); },
          .on_authentication_failure =
              [this](const Address& address, const std::string& cause) {
                addresses_with_other_token_.insert(address);
                on_absence(address, cause);
              },
          .on_other_job = [this](const Address& address) { on_absence(address, other_job_cause); },
          .on_unreachable = [this](const Address& address,
                                   const std::string& cause) { on_failure(address, cause); }});
}

void JobClient::read_directory() {
  std::optional<DirectoryState> read_state =
      directory_follower_ ? directory_follower_->read_state() : std::nullopt;
  if (!read_state) {
    return;
  }
  DirectoryState& state = *read_state;
  pending_restart_.reset();
  is_run_starting_ = state.contacts && state.contacts->addresses.empty();
  // R65: a superseded run ends nothing.
  if (const auto* result = end_ ? std::get_if<ResultDocument>(&*end_) : nullptr;
      result == nullptr || state.run_number > run_rank_.claimed_run_number) {
    end_.reset();
  }
  if (state.result) {
    end_ = std::move(*state.result);
  } else if (state.run_end && state.run_end->kind == RunEndKind::restarting) {
    pending_restart_ = std::move(state.run_end);
  } else if (state.run_end) {
    state.run_end->cause += "; " + describe_saved_work(*location_.directory);
    end_ = std::move(*state.run_end);
  } else if (state.contacts) {
    set_contacts(state.contacts->addresses);
  }
  if (const auto options = directory_follower_->find_new_credentials(
          token_, transport_ ? transport_->get_job_id() : JobId{})) {
    connect_to_job(options->token, options->job_id);
  }
}

/// Keeps the subscribed members and the seeds, in front of and behind `addresses`.
void JobClient::set_contacts(const std::vector<Address>& addresses) {
  contacts_.assign(subscribed_members_.begin(), subscribed_members_.end());
  for (std::vector<Address> group : {addresses, location_.seeds}) {
    std::ranges::shuffle(group, random_generator_);
    for (Address& address : group) {
      if (std::ranges::count(contacts_, address) == 0) {
        contacts_.push_back(std::move(address));
      }
    }
  }
}

void JobClient::on_message(const Address& source, BytesView message) {
  absent_addresses_.erase(source);
  Decoder decoder(message);
  const auto header = decoder.read<ToolHeader>();
  if (!decoder.read<bool>()) {
    return on_failure(source, "the process is not a member");
  }
  // A first contact can belong to the wrong job. Every later one has the same job id.
  if (!transport_->get_job_id().is_known()) {
    const bool is_summary =
        header.request_id == subscription_id || (header.request_id == request_id_ && is_summary_requested_);
    if (is_summary && is_other_job(decode<RunSummary>(decoder.get_remainder()))) {
      return on_failure(source, other_job_cause);
    }
    transport_->adopt_job_id(source);
  }
  if (header.request_id == subscription_id) {
    on_summary(decode<RunSummary>(decoder.get_remainder()));
  } else if (header.request_id == request_id_) {
    replies_[source] = decoder.get_remainder();
  }
}

bool JobClient::is_other_job(const RunSummary& summary) const {
  return describe_mismatch({.program = summary.program_fingerprint, .problem = summary.problem_fingerprint},
                           location_.fingerprints)
      .has_value();
}

bool JobClient::is_superseded(const RunSummary& summary) const {
  try {
    return summary.run_rank < run_rank_ ||
           (location_.directory &&
            summary.run_rank.claimed_run_number < location_.directory->read_unchecked_state().run_number);
  } catch (const std::system_error&) {
    return false;  // No run can start while the directory fails.
  }
}

void JobClient::on_summary(const RunSummary& summary) {
  set_contacts(summary.contacts);
  run_rank_ = std::max(run_rank_, summary.run_rank);
  if (summary.run_end && summary.run_end->kind != RunEndKind::restarting && !is_superseded(summary)) {
    end_ = *summary.run_end;
  } else if (std::optional<ResultDocument> result =
                 parse_result_document(concatenate_bytes(summary.result_parts));
             result && !is_superseded(summary)) {
    end_ = std::move(*result);
    is_end_stored_ |= summary.is_result_stored;
  }
}

void JobClient::on_failure(const Address& address, std::string_view cause) {
  absent_addresses_.erase(address);
  failed_addresses_.insert(address);
  subscribed_members_.erase(address);
  last_failure_ = fmt::format("{}: {}", address, cause);
}

void JobClient::on_absence(const Address& address, std::string_view cause) {
  on_failure(address, cause);
  absent_addresses_.insert(address);
}

void JobClient::throw_unreachable(const std::vector<Address>& contacts) const {
  if (directory_follower_ && !directory_follower_->get_error().empty()) {
    throw JobUnreachableError(
        fmt::format("no member of the job answers, and {}", directory_follower_->get_error()));
  }
  const bool is_copy = directory_follower_ && directory_follower_->is_unverified_copy();
  if (is_run_starting_ && !is_copy) {
    throw RunStartingError(
        "the job has no member yet: its founder has not finished loading a snapshot or running make_search");
  }
  if (contacts.empty() && !is_copy) {
    throw JobUnreachableError(
        fmt::format("no job has started in {}", location_.directory->get_path().string()));
  }
  const std::string cause =
      is_copy ? "none writes to this directory, which seems to be a copy" : last_failure_;
  const std::string message =
      fmt::format("no member of the job answers ({})", cause.empty() ? "timeout" : cause);
  if (directory_follower_ && directory_follower_->is_contact_file_stale() &&
      std::ranges::all_of(contacts, [this](const Address& address) { return is_absent(address); })) {
    throw MembersExitedError(message);
  }
  throw JobUnreachableError(message);
}

bool JobClient::run_until(const std::function<bool()>& is_done, Time deadline) {
  while (!is_done() && get_monotonic_time() < deadline) {
    io_context_->run_one_until(to_time_point(deadline));
    if (io_context_->stopped()) {
      throw ClientStoppedError();
    }
  }
  return is_done();
}

std::optional<Address> JobClient::send_until_answered(const Bytes& message, Duration timeout) {
  const Time deadline = get_monotonic_time() + timeout;
  const auto is_answered = [this] { return !replies_.empty() || end_; };
  Backoff backoff(5ms, 250ms);
  for (read_directory(); !is_answered(); read_directory()) {
    failed_addresses_.clear();
    addresses_with_other_token_.clear();
    const std::vector<Address> contacts = transport_ ? contacts_ : std::vector<Address>();
    for (auto contact = contacts.begin(); contact != contacts.end() && !is_answered(); ++contact) {
      transport_->send(*contact, message, Lane::control);
      run_until([&] { return is_answered() || failed_addresses_.contains(*contact); },
                get_monotonic_time() + next_contact_delay);
    }
    const bool is_token_rejected =
        !location_.directory && addresses_with_other_token_.size() == contacts.size();
    if (run_until(is_answered, get_monotonic_time() + backoff.take_delay())) {
      break;
    }
    if (pending_restart_ && get_monotonic_time() >= deadline) {
      end_ = *pending_restart_;  // The nodes that were to found the next run have exited.
      break;
    }
    if (is_token_rejected || get_monotonic_time() >= deadline) {
      throw_unreachable(contacts);
    }
  }
  return end_ ? std::nullopt : std::optional(replies_.begin()->first);
}

void JobClient::send_to_all(const std::vector<Address>& addresses, const Bytes& message, Duration timeout) {
  // The other half of the sockets is for the contacts, and for repeated dials.
  const std::size_t batch_size = std::max<std::size_t>(get_max_socket_count() / 2, 1);
  for (std::size_t index = 0; index < addresses.size(); index += batch_size) {
    const auto batch = std::span(addresses).subspan(index, std::min(batch_size, addresses.size() - index));
    send_to_batch(batch, message, timeout);
    for (const Address& address : batch) {
      if (addresses.size() > batch_size && !subscribed_members_.contains(address)) {
        transport_->drop_connection(address);
      }
    }
  }
}

void JobClient::send_to_batch(std::span<const Address> addresses, const Bytes& message, Duration timeout) {
  std::set<Address> pending_addresses(addresses.begin(), addresses.end());
  for (const Address& address : pending_addresses) {
    transport_->send(address, message, Lane::control);
  }
  const auto count_outcomes = [this, earlier_count = replies_.size() + failed_addresses_.size()] {
    return replies_.size() + failed_addresses_.size() - earlier_count;
  };
  while (!pending_addresses.empty()) {
    const std::size_t outcome_count = count_outcomes();
    const std::size_t missing_count = addresses.size() - std::min(outcome_count, addresses.size());
    const Time deadline = get_monotonic_time() + timeout + handshake_allowance * missing_count;
    if (!run_until([&] { return count_outcomes() != outcome_count; }, deadline)) {
      return;
    }
    while (!pending_addresses.empty() && (replies_.contains(*pending_addresses.begin()) ||
                                          failed_addresses_.contains(*pending_addresses.begin()))) {
      pending_addresses.erase(pending_addresses.begin());
    }
  }
}

std::optional<RunDescription> JobClient::fetch_description(Duration timeout) {
  std::optional<RunDescription> description = ask_any_member(RunDescriptionRequest{}, timeout);
  if (description) {
    set_contacts(sample_contacts(description->view, random_generator_));
  }
  return description;
}

void JobClient::renew_subscriptions() {
  for (const Address& contact : contacts_) {
    if (subscribed_members_.size() < subscription_count && subscribed_members_.insert(contact).second) {
      transport_->send(contact, encode_request(subscription_id, SummaryRequest{.is_subscription = true}),
                       Lane::control);
    }
  }
}

void JobClient::subscribe_to_directory_holder(Duration timeout) {
  const std::optional<RunDescription> run = fetch_description(timeout);
  if (const Member* holder = run ? run->view.find_directory_holder() : nullptr) {
    const Address& address = holder->process.address;
    subscribed_members_.insert(address);
    transport_->send(address, encode_request(subscription_id, SummaryRequest{.is_subscription = true}),
                     Lane::control);
    // This reply follows the subscription on the connection.
    ask_members({address}, SummaryRequest{}, std::min(timeout, subscription_check_interval));
  }
}

bool JobClient::confirm_stored_end(Duration timeout) {
  if (!run_until([this] { return is_end_stored_; }, get_monotonic_time() + timeout)) {
    end_.reset();
  }
  return is_end_stored_;
}

bool JobClient::follow_job(Duration duration, Duration timeout) {
  const Time deadline = get_monotonic_time() + duration;
  while (get_monotonic_time() < deadline) {
    const std::optional<RunSummary> summary = ask_any_member(SummaryRequest{}, timeout);
    if (!summary) {
      return true;
    }
    // A subscribed member that is paused or cut off sends no summaries, so the one that answered replaces it.
    const Address member = replies_.begin()->first;
    if (!subscribed_members_.contains(member)) {
      subscribed_members_.clear();
    }
    on_summary(*summary);
    contacts_.insert(contacts_.begin(), member);
    renew_subscriptions();
    const std::size_t member_count = subscribed_members_.size();
    run_until([&] { return end_ || subscribed_members_.size() < member_count; },
              std::min(deadline, get_monotonic_time() + subscription_check_interval));
    if (end_) {
      return true;
    }
  }
  return false;
}

void JobClient::wait_for_result_file() {
  const Time deadline = get_monotonic_time() + directory_update_timeout;
  const auto has_result_file = [this] {
    try {
      return location_.directory->read_result().has_value();
    } catch (const std::system_error&) {
      return false;
    }
  };
  Backoff backoff(1ms, 100ms);
  while (location_.directory && !has_result_file() && get_monotonic_time() < deadline) {
    run_until([] { return false; }, get_monotonic_time() + backoff.take_delay());
  }
}

const JobEnd& JobClient::wait_for_end(Duration timeout) {
  const auto poll_end = [&] {
    try {
      return follow_job(subscription_check_interval, timeout);
    } catch (const RunStartingError&) {
      // A load or `make_search` may take any time, and its founder refreshes the contact file meanwhile.
      if (directory_follower_->is_contact_file_stale()) {
        throw;
      }
      return false;
    }
  };
  do {
    while (!poll_end()) {
    }
    // Callers may read result.json next, and a starting node may be about to resume a suspended job.
    wait_for_result_file();
    const JobEnd reported_end = *end_;
    read_directory();
    if (const auto* run_end = std::get_if<RunEnd>(&reported_end);
        !end_ && pending_restart_ && run_end != nullptr && run_end->kind == RunEndKind::restarting) {
      end_ = reported_end;
    }
  } while (!end_);
  return *end_;
}

}  // namespace lifeline::detail
