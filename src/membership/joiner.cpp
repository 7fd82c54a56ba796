#include "membership/joiner.hpp"

#include "membership/messenger.hpp"

namespace lifeline::detail {
namespace {

constexpr Duration retry_interval = std::chrono::milliseconds(250);
constexpr Duration max_piece_timeout = std::chrono::seconds(8);
/// Timeouts alone raise the piece timeout only to this value, since they may come from an outage.
constexpr Duration max_piece_backoff = std::chrono::seconds(2);
/// A piece may be twice as large as the previous one, and the bandwidth may halve.
constexpr int piece_timeout_factor = 4;

/// An acceptance with a large input can take longer than a lease, so a joiner that has waited this long
/// answers pings.
constexpr Duration ping_answer_delay = std::chrono::milliseconds(20);

}  // namespace

Joiner::Joiner(Environment& environment, JoinRequest request, RunId run_id, NodeId previous_id,
               std::uint64_t random_seed, Time first_request_time)
    : environment_(environment),
      request_(std::move(request)),
      run_id_(run_id),
      previous_id_(previous_id),
      random_(random_seed),
      piece_timeout_(retry_interval),
      base_piece_timeout_(retry_interval),
      next_request_time_(first_request_time) {}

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
    current_contact_ = contacts_[request_count_++ % contacts_.size()];
    send_request(current_contact_);
    const bool has_timed_out = next_request_time_ != Time{};  // A lost or refused connection clears it.
    if (is_downloading_ && has_timed_out) {
      piece_timeout_ = std::min(2 * piece_timeout_, std::max(base_piece_timeout_, max_piece_backoff));
    }
    next_request_time_ = now + (is_downloading_ ? piece_timeout_ : retry_interval);
  }
  return next_request_time_;
}

void Joiner::send_request(const Address& address) {
  if (!is_downloading_) {
    piece_request_time_ = environment_.get_time();
  }
  request_.received_sizes = download_.get_received_sizes();
  send_message(environment_, address, {.run_id = run_id_}, request_);
}

void Joiner::on_connection_lost(const Address& address) {
  if (address == transfer_source_) {
    transfer_source_.clear();
    next_neighbor_request_time_ = next_request_time_ = {};
  }
}

void Joiner::on_connection_refused(const Address& address) {
  if (address != current_contact_ || contacts_.empty()) {
    return;
  }
  current_contact_.clear();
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
  } else if (header.type == MessageType::acceptance_notice) {
    if (const auto notice = try_decode<AcceptanceNotice>(body)) {
      transfer_source_ = source;
      next_neighbor_request_time_ = next_request_time_ =
          environment_.get_time() + retry_interval + notice->transfer_time;
    }
  } else if (header.type == MessageType::input_piece) {
    if (auto piece = try_decode<InputPiece>(body)) {
      on_input_piece(source, std::move(*piece));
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
      send_request(source);
      next_neighbor_request_time_ = next_request_time_ = now + retry_interval;
    }
  }
}

void Joiner::on_input_piece(const Address& source, InputPiece piece) {
  const bool is_last = piece.offset + piece.bytes.size() == piece.input_size;
  const Time now = environment_.get_time();
  const Duration arrival_interval = now - std::exchange(piece_arrival_time_, now);
  if (download_.add_piece(std::move(piece))) {
    const Duration piece_duration = now - std::exchange(piece_request_time_, now);
    // One piece that an outage has delayed says little about the link, so the timeout at most doubles.
    base_piece_timeout_ = std::clamp(piece_duration * piece_timeout_factor, retry_interval,
                                     std::min(2 * base_piece_timeout_, max_piece_timeout));
    piece_timeout_ = base_piece_timeout_;
    is_downloading_ = !is_last;
    transfer_source_ = source;
    send_request(source);
    next_request_time_ = now + (is_last ? retry_interval : piece_timeout_);
  } else if (is_downloading_) {
    // A duplicate is usually queued behind the previous piece, so their interval measures the link.
    base_piece_timeout_ =
        std::clamp(arrival_interval * piece_timeout_factor, base_piece_timeout_, max_piece_timeout);
    piece_timeout_ = base_piece_timeout_;
    next_request_time_ = now + piece_timeout_;
  }
}

void Joiner::on_join_acceptance(JoinAcceptance acceptance) {
  const View& view = acceptance.view;
  const Member* member = view.find_process(request_.process.nonce);
  if ((run_id_ == RunId::none || run_id_ == view.run_id) &&
      (view.has_ended() || (member != nullptr && member->id > previous_id_))) {
    download_.restore_inputs(acceptance);
    acceptance_ = std::move(acceptance);
  }
}

}  // namespace lifeline::detail
