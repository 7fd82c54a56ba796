#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "client/tool_messages.hpp"
#include "os/backoff.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

/// Finds a member for a process that wants to join. It asks the contacts in random order, and reports a
/// member only after one has connected back to the advertised address: a node that others cannot reach would
/// be admitted and then break links.
class ContactProber {
 public:
  using MemberHandler = std::function<void(const Address& member)>;

  /// `on_change` runs when a probe ends, and must cause a call of poll().
  ContactProber(Transport& transport, Address own_address, bool is_address_local, MemberHandler on_member,
                std::function<void()> on_change);

  /// For a process without the job directory: each contact that it asks will tell it how the run has ended.
  void subscribe_to_end() { is_subscribing_ = true; }

  /// These stay contacts, since the members that a summary lists may all crash.
  void set_seeds(std::vector<Address> seeds) { seeds_ = std::move(seeds); }
  void set_contacts(std::vector<Address> addresses);

  /// Sends the request that is due, and returns the time of the next call.
  Time poll(Time now);

  /// `summary` is empty if the process at `source` is not a member.
  void on_reply(const Address& source, const std::optional<RunSummary>& summary, Time now);
  void on_connection_refused(const Address& address);
  void on_authentication_failure(const Address& address, const std::string& cause);
  void on_other_job(const Address& address);
  void on_unreachable(const Address& address, const std::string& cause);

  /// True if every contact's address is known to hold no member of the job.
  [[nodiscard]] bool are_all_contacts_absent() const;
  /// True if every contact has another token or job id.
  [[nodiscard]] bool is_token_rejected() const;
  [[nodiscard]] std::optional<Time> get_last_answer_time() const { return last_answer_time_; }

  /// How long a process waits for the member that has answered last, before it repeats a request or asks
  /// another. It follows that member's reply time, so that many joiners add no retries to its queue.
  [[nodiscard]] Duration get_reply_timeout() const { return reply_timeout_; }

  /// Describes the latest contact that failed.
  [[nodiscard]] const std::string& get_last_failure() const { return last_failure_; }

  /// Has a value, which names the address, once members have repeatedly failed to connect to this process.
  [[nodiscard]] const std::optional<std::string>& get_reachability_error() const {
    return reachability_error_;
  }

 private:
  enum class ContactState : std::uint8_t { untried, silent, member, absent, other_token };

  void record_failure(const Address& address, ContactState state, std::string_view cause);
  void on_probe_result(const Address& member, ProbeResult result);

  Transport* transport_;
  Address own_address_;
  bool is_address_local_;  ///< `own_address_` is that of a local interface, not one from --advertise.
  MemberHandler on_member_;
  std::function<void()> on_change_;
  std::mt19937_64 random_generator_;
  std::vector<Address> seeds_;
  std::map<Address, ContactState> contacts_;
  std::vector<Address> request_queue_;  ///< The rest of the current pass over the contacts.
  Backoff backoff_;
  Time next_request_time_{};
  std::map<Address, Time> request_times_;  ///< Of the oldest unanswered request to each contact.
  Duration reply_timeout_;
  std::optional<Time> last_answer_time_;
  /// From `probe_deadline_` on, several members probe at once, since one may have fallen silent after its
  /// reply. The value is `failed_probe_count_` at the start of the probe.
  std::map<Address, unsigned> probing_members_;
  Time probe_deadline_{};
  bool is_reachable_ = false;
  bool is_subscribing_ = false;
  unsigned failed_probe_count_ = 0;  ///< Concurrent probes count once, since one outage fails all of them.
  std::string last_failure_;
  std::optional<std::string> reachability_error_;
};

}  // namespace lifeline::detail
