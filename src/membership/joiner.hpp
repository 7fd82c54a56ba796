#pragma once

#include <optional>
#include <random>
#include <vector>

#include "membership/input_download.hpp"
#include "membership/message_buffer.hpp"
#include "membership/messages.hpp"
#include "wire/environment.hpp"

namespace lifeline::detail {

/// The protocol of a process that is not a member yet. It asks a contact for admission, and first gets any
/// large input in reply. The first member that writes to it afterwards is one of its new neighbors, and is
/// asked for the view.
class Joiner {
 public:
  /// A fenced process passes the run and the id that it had, and accepts only a later id in that run.
  Joiner(Environment& environment, JoinRequest request, RunId run_id, NodeId previous_id,
         std::uint64_t random_seed, Time first_request_time);

  void set_contacts(std::vector<Address> contacts);
  InputDownload& get_download() { return download_; }
  void on_message(const Address& source, BytesView message);
  void on_connection_lost(const Address& address);
  void on_connection_refused(const Address& address);

  /// Returns the time of the next call.
  Time poll();

  std::optional<JoinAcceptance> take_join_acceptance() { return std::exchange(acceptance_, std::nullopt); }
  [[nodiscard]] const std::optional<std::string>& get_refusal() const { return refusal_; }
  [[nodiscard]] const std::vector<Address>& get_contacts() const { return contacts_; }

  /// Whether a request may have reached a member.
  [[nodiscard]] bool may_be_admitted() const { return request_count_ > refused_connection_count_; }

  /// Returns the messages that arrived before the acceptance.
  std::vector<MessageBuffer::Entry> take_early_messages() { return early_messages_.take_messages(); }

 private:
  void on_join_acceptance(JoinAcceptance acceptance);
  void on_input_piece(const Address& source, InputPiece piece);
  void send_request(const Address& address);

  Environment& environment_;
  JoinRequest request_;
  RunId run_id_;
  NodeId previous_id_;
  std::mt19937_64 random_;
  std::vector<Address> contacts_;
  Address current_contact_;
  Address transfer_source_;  ///< It has announced a large acceptance, or is sending a piece.
  InputDownload download_;
  /// Follows the previous piece's duration and doubles at each expiry, so that repeats do not fill a slow
  /// link.
  Duration piece_timeout_;
  Duration base_piece_timeout_;  ///< The value of `piece_timeout_` for the first request of a piece.
  Time piece_request_time_{};
  bool is_downloading_ = false;
  std::size_t request_count_ = 0;
  std::size_t refused_connection_count_ = 0;
  Time piece_arrival_time_{};
  Time next_request_time_;
  Time next_neighbor_request_time_{};
  Time first_message_time_ = never;  ///< From a member that knows of the admission.
  MessageBuffer early_messages_;
  std::optional<JoinAcceptance> acceptance_;
  std::optional<std::string> refusal_;
};

}  // namespace lifeline::detail
