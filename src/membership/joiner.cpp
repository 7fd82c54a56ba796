#include "membership/joiner.hpp"

#include "membership/messenger.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration retry_interval = std::chrono::milliseconds(250);

/// A contact tracks a join for one lease, and sends the view only while it does or on a further request.
constexpr Duration max_retry_interval = std::chrono::seconds(1);

/// The view of a large cluster can take longer than a lease on a slow link, so a joiner that has waited this
/// long answers pings.
constexpr Duration ping_answer_delay = std::chrono::milliseconds(20);

}  // namespace

std::set<ValueId> list_join_values(const JobDefinition& job, const View& view, const JoinRequest& request) {
  std::set<ValueId> values;
  const auto require_value = [&values](const std::optional<ValueId>& id, bool is_required) {
    if (id && is_required) {
      values.insert(*id);
    }
  };
  // Only one input is waited for, since the phases may be shorter than a download.
  const bool is_first_phase = request.first_phase_index.value_or(view.phase.index) == view.phase.index;
  const bool is_admitted = view.find_process(request.process.nonce) != nullptr;
  // R22: the root shard holds the input, and a joiner may be needed to load that shard.
  const ShardConfig* root = view.find_shard(root_shard);
  const bool is_input_available = view.phase.is_input_shared && (root == nullptr || !root->is_unloaded);
  require_value(job.problem_id, !view.has_ended());
  require_value(view.phase.input.id,
                !view.has_ended() && is_input_available && is_first_phase && !is_admitted);
  require_value(view.outcome.result_id, !request.process.has_shared_directory);
  return values;
}

Joiner::Joiner(Environment& environment, JoinRequest request, RunId run_id, NodeId previous_id,
               std::uint64_t random_seed, Time first_request_time)
    : environment_(environment),
      request_(std::move(request)),
      run_id_(run_id),
      previous_id_(previous_id),
      random_(random_seed),
      next_request_time_(first_request_time) {
  request_.process.previous_id = previous_id;
}

void Joiner::cancel_first_delay() {
  if (request_count_ == 0) {
    next_request_time_ = {};
  }
}

void Joiner::set_contacts(std::vector<Address> contacts) {
  contacts_ = std::move(contacts);
  std::erase(contacts_, request_.process.address);
  std::ranges::shuffle(contacts_, random_);
}

Time Joiner::poll() {
  if (contacts_.empty()) {
    return never;
  }
  const Time now = environment_.get_time();
  if (now >= next_request_time_) {
    consecutive_refusal_count_ = current_contact_.empty() ? consecutive_refusal_count_ : 0;
    current_contact_ = contacts_[request_count_++ % contacts_.size()];
    send_request(current_contact_);
    next_request_time_ = now + std::clamp(reply_timeout_, retry_interval, max_retry_interval);
  }
  return next_request_time_;
}

void Joiner::send_request(const Address& address, bool is_admitted) {
  request_.is_admitted = is_admitted;
  send_message(environment_, address, {.run_id = run_id_}, request_);
}

void Joiner::set_held_values(std::set<ValueId> values) {
  const bool was_complete = std::ranges::includes(request_.held_values, required_values_);
  request_.held_values = std::move(values);
  if (!was_complete && std::ranges::includes(request_.held_values, required_values_)) {
    send_request(value_source_);
  }
}

void Joiner::on_search_constructed(std::optional<std::uint64_t> search_fingerprint) {
  problem_.reset();
  request_.lacks_search = false;
  request_.search_fingerprint = search_fingerprint;
  request_.first_phase_index.reset();  // That phase may have ended long ago.
  send_request(value_source_);
}

void Joiner::on_connection_refused(const Address& address) {
  if (address != current_contact_ || contacts_.empty()) {
    return;
  }
  current_contact_.clear();
  ++consecutive_refusal_count_;
  // The next contact is tried at once, except after a whole pass over the contacts.
  if (++refused_connection_count_ % contacts_.size() != 0) {
    next_request_time_ = {};
  }
}

void Joiner::on_message(const Address& source, BytesView message) {
  const auto parts = split_message(message);
  if (!parts) {
    return;
  }
  const auto& [header, body] = *parts;
  if (header.type == MessageType::join_acceptance) {
    if (auto acceptance = try_decode<JoinAcceptance>(body)) {
      on_join_acceptance(std::move(*acceptance));
    }
  } else if (header.type == MessageType::join_values) {
    if (auto answer = try_decode<JoinValues>(body)) {
      request_.first_phase_index = request_.first_phase_index.value_or(answer->phase_index);
      required_values_ = std::move(answer->values);
      value_source_ = source;
      if (request_.lacks_search) {
        problem_ = std::move(answer->problem);
      }
    }
  } else if (header.type == MessageType::join_refusal) {
    if (const auto refusal = try_decode<JoinRefusal>(body);
        refusal && refusal->nonce == request_.process.nonce) {
      refusal_ = refusal->cause;
    }
  } else if (header.recipient > previous_id_ && (run_id_ == RunId::none || run_id_ == header.run_id)) {
    early_messages_.push_message(source, message);
    const Time now = environment_.get_time();
    first_message_time_ = std::min(first_message_time_, now);
    if (header.type == MessageType::ping && now - first_message_time_ >= ping_answer_delay) {
      send_message(environment_, source,
                   {.run_id = header.run_id, .sender = header.recipient, .recipient = header.sender},
                   Rejection{.cause = Rejection::Cause::joining, .nonce = request_.process.nonce});
    }
    if (now >= next_neighbor_request_time_) {
      send_request(source, true);
      next_neighbor_request_time_ = now + retry_interval;
      next_request_time_ = std::max(next_request_time_, next_neighbor_request_time_);
    }
  }
}

void Joiner::on_join_acceptance(JoinAcceptance acceptance) {
  const View& view = acceptance.view;
  const Member* member = view.find_process(request_.process.nonce);
  if ((run_id_ == RunId::none || run_id_ == view.run_id) &&
      (view.has_ended() || (member != nullptr && member->id > previous_id_)) &&
      std::ranges::includes(request_.held_values, list_join_values(acceptance.job, view, request_))) {
    acceptance_ = std::move(acceptance);
  }
}

}  // namespace lifeline::detail
