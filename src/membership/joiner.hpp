#pragma once

#include <algorithm>
#include <optional>
#include <random>
#include <vector>

#include "membership/message_buffer.hpp"
#include "membership/messages.hpp"
#include "wire/environment.hpp"

namespace lifeline::detail {

/// Returns the large values that the sender of `request` must have before it gets `view`. A member without
/// them would hold up the tasks that reach it for the time of the download.
std::set<ValueId> list_join_values(const JobDefinition& job, const View& view, const JoinRequest& request);

/// The protocol of a process that is not a member yet. It asks a contact for admission, and may first be told
/// to download large values. The first member that writes to it afterwards is one of its new neighbors, and
/// is asked for the view.
class Joiner {
 public:
  /// A fenced process passes the run and the id that it had, and accepts only a later id in that run.
  Joiner(Environment& environment, JoinRequest request, RunId run_id, NodeId previous_id,
         std::uint64_t random_seed, Time first_request_time);

  /// Sends the first request at the next poll, whatever `first_request_time` was.
  void cancel_first_delay();

  /// R152: the further requests say that this process has its notice.
  void announce_notice() { request_.process.has_notice = true; }

  /// No other run admits the process from now on.
  void restrict_to_run(RunId run_id) { run_id_ = run_id; }

  /// Stretches the interval between the requests to a contact, up to 1 s.
  void set_reply_timeout(Duration timeout) { reply_timeout_ = timeout; }

  void set_contacts(std::vector<Address> contacts);
  void on_message(const Address& source, BytesView message);
  void on_connection_refused(const Address& address);

  /// What the latest answer requires, and the member that has sent it. The owner downloads these values.
  [[nodiscard]] const std::set<ValueId>& get_required_values() const { return required_values_; }
  [[nodiscard]] const Address& get_value_source() const { return value_source_; }
  void set_held_values(std::set<ValueId> values);

  /// R168: set from the first answer to a request with `lacks_search` until on_search_constructed().
  [[nodiscard]] const std::optional<ValueHandle>& get_problem() const { return problem_; }
  void on_search_constructed(std::optional<std::uint64_t> search_fingerprint);

  /// Returns the time of the next call.
  Time poll();

  std::optional<JoinAcceptance> take_join_acceptance() { return std::exchange(acceptance_, std::nullopt); }
  [[nodiscard]] const std::optional<std::string>& get_refusal() const { return refusal_; }
  [[nodiscard]] const std::vector<Address>& get_contacts() const { return contacts_; }

  /// Whether a request may have reached a member.
  [[nodiscard]] bool may_be_admitted() const { return request_count_ > refused_connection_count_; }

  /// Whether a member may be about to decide the admission: this process has no value left to download, and
  /// not all contacts have refused their latest connections.
  [[nodiscard]] bool awaits_decision() const {
    return std::ranges::includes(request_.held_values, required_values_) &&
           consecutive_refusal_count_ < contacts_.size();
  }

  /// Returns the messages that arrived before the acceptance.
  std::vector<MessageBuffer::Entry> take_early_messages() { return early_messages_.take_messages(); }

 private:
  void on_join_acceptance(JoinAcceptance acceptance);
  void send_request(const Address& address, bool is_admitted = false);

  Environment& environment_;
  JoinRequest request_;
  RunId run_id_;
  NodeId previous_id_;
  std::mt19937_64 random_;
  std::vector<Address> contacts_;
  Address current_contact_;
  std::set<ValueId> required_values_;
  Address value_source_;
  std::optional<ValueHandle> problem_;
  std::size_t request_count_ = 0;
  std::size_t refused_connection_count_ = 0;
  std::size_t consecutive_refusal_count_ = 0;
  Duration reply_timeout_{};
  Time next_request_time_;
  Time next_neighbor_request_time_{};
  Time first_message_time_ = never;  ///< From a member that knows of the admission.
  MessageBuffer early_messages_;
  std::optional<JoinAcceptance> acceptance_;
  std::optional<std::string> refusal_;
};

}  // namespace lifeline::detail
