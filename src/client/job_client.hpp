#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <stdexcept>
#include <stop_token>
#include <variant>
#include <vector>

#include "client/directory_follower.hpp"
#include "client/tool_messages.hpp"
#include "storage/job_directory.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

/// Where a job is: a job directory, or seeds and a token.
struct JobLocation {
  std::optional<JobDirectory> directory;
  std::vector<Address> seeds;
  std::optional<std::string> token;  ///< Overrides the directory's.
  Fingerprints fingerprints;  ///< What the caller knows of the job. A member that differs is no member.

  [[nodiscard]] std::optional<DirectoryFollower> make_directory_follower() const {
    return directory ? std::optional(DirectoryFollower(*directory, token)) : std::nullopt;
  }
};

/// How a job that has no members any more ended: with a result document, or suspended.
using JobEnd = std::variant<ResultDocument, RunEnd>;

/// No member answered within the timeout.
class JobUnreachableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// No process of the job remains at any contact, and the contact file is stale. Any node resumes the job.
class MembersExitedError : public JobUnreachableError {
 public:
  using JobUnreachableError::JobUnreachableError;
};

/// The latest run is claimed, and its contact file names no member yet.
class RunStartingError : public JobUnreachableError {
 public:
  using JobUnreachableError::JobUnreachableError;
};

/// The client's stop token was triggered.
class ClientStoppedError : public std::exception {};

/// A blocking connection to a job from outside. It finds members through the job directory or the seeds, and
/// learns further ones from every summary, so it survives the departure of all nodes that it first knew,
/// and follows the job into a new run. It stays with the job of the directory, or else of its first contact.
class JobClient {
 public:
  explicit JobClient(JobLocation location, const std::stop_token& stop_token = {});
  ~JobClient();
  JobClient(const JobClient&) = delete;
  JobClient& operator=(const JobClient&) = delete;

  /// Sends `request` to one member after another until one answers, so it must be safe to repeat. Returns
  /// nothing if the job has ended; get_end() then says how. Throws JobUnreachableError after `timeout`.
  template <typename Request>
  std::optional<typename Request::Reply> ask_any_member(const Request& request, Duration timeout) {
    const std::optional<Address> member = send_until_answered(begin_request(request), timeout);
    return member ? std::optional(decode<typename Request::Reply>(replies_.at(*member))) : std::nullopt;
  }

  /// Sends `request` to all `addresses`, at once if the limit of open files allows. Returns when each has
  /// answered or failed, or when no answer has arrived for `timeout` plus 10 ms for each missing one.
  template <typename Request>
  std::map<Address, typename Request::Reply> ask_members(const std::vector<Address>& addresses,
                                                         const Request& request, Duration timeout) {
    send_to_all(addresses, begin_request(request), timeout);
    std::map<Address, typename Request::Reply> replies;
    for (const auto& [address, reply] : replies_) {
      replies.emplace(address, decode<typename Request::Reply>(reply));
    }
    return replies;
  }

  /// Returns a member's view, and adopts its members as contacts. Otherwise like ask_any_member.
  std::optional<RunDescription> fetch_description(Duration timeout);

  /// Follows the membership for `duration`, or until the job ends, in which case it returns true. Throws
  /// JobUnreachableError if no member answers for `timeout`.
  bool follow_job(Duration duration, Duration timeout);

  /// Follows the membership until the job ends.
  const JobEnd& wait_for_end(Duration timeout);

  /// Gives the members of a job that has ended a short time to write result.json, if there is a directory.
  void wait_for_result_file();

  /// Subscribes to a member with the job directory, if there is one. Throws like ask_any_member.
  void subscribe_to_directory_holder(Duration timeout);

  /// Returns whether a subscribed member reports within `timeout` that the job's result is stored. If not, a
  /// later run may still supersede that result, so the client forgets it.
  bool confirm_stored_end(Duration timeout);

  /// Whether the latest attempt to reach `address` has shown that no process of the job listens there.
  [[nodiscard]] bool is_absent(const Address& address) const { return absent_addresses_.contains(address); }

  /// The end that the latest call found.
  [[nodiscard]] const std::optional<JobEnd>& get_end() const { return end_; }

 private:
  template <typename Request>
  Bytes begin_request(const Request& request) {
    replies_.clear();
    failed_addresses_.clear();
    is_summary_requested_ = std::is_same_v<Request, SummaryRequest>;
    return encode_request(++request_id_, request);
  }

  void read_directory();
  void connect_to_job(const std::string& token, JobId job_id);
  void on_message(const Address& source, BytesView message);
  void on_summary(const RunSummary& summary);
  [[nodiscard]] bool is_superseded(const RunSummary& summary) const;
  [[nodiscard]] bool is_other_job(const RunSummary& summary) const;
  void on_failure(const Address& address, std::string_view cause);
  void on_absence(const Address& address, std::string_view cause);
  [[noreturn]] void throw_unreachable(const std::vector<Address>& contacts) const;
  void set_contacts(const std::vector<Address>& addresses);
  std::optional<Address> send_until_answered(const Bytes& message, Duration timeout);
  void send_to_all(const std::vector<Address>& addresses, const Bytes& message, Duration timeout);
  void send_to_batch(std::span<const Address> addresses, const Bytes& message, Duration timeout);
  void renew_subscriptions();

  /// Runs the event loop until `is_done` or `deadline`, and returns `is_done`.
  bool run_until(const std::function<bool()>& is_done, Time deadline);

  JobLocation location_;
  std::unique_ptr<asio::io_context> io_context_;
  std::stop_callback<std::function<void()>> stop_callback_;
  std::string token_;
  std::optional<DirectoryFollower> directory_follower_ = location_.make_directory_follower();
  RunRank run_rank_;  ///< The highest one of a summary.
  bool is_end_stored_ = false;
  bool is_summary_requested_ = false;     ///< By the current request.
  std::unique_ptr<Transport> transport_;  ///< Null until the token is known.
  std::mt19937_64 random_generator_;
  std::vector<Address> contacts_;  ///< In the order in which to try them.
  std::set<Address> subscribed_members_;
  std::uint64_t request_id_ = 0;
  std::map<Address, Bytes> replies_;    ///< To the current request.
  std::set<Address> failed_addresses_;  ///< Since the current request.
  std::set<Address> addresses_with_other_token_;
  std::set<Address> absent_addresses_;
  std::string last_failure_;
  std::optional<JobEnd> end_;
  std::optional<RunEnd> pending_restart_;
  bool is_run_starting_ = false;  ///< See RunStartingError.
};

}  // namespace lifeline::detail
