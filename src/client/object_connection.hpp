#pragma once

#include <asio/io_context.hpp>
#include <memory>

#include "client/job_client.hpp"
#include "objects/client_session.hpp"

namespace lifeline::detail {

/// A ClientSession wired to the network and to the job directory. It stays with the job of the directory, or
/// else of its first contact. One thread at a time may call it.
class ObjectConnection final : private Environment {
 public:
  ObjectConnection(JobLocation location, Duration timeout, bool is_monitor);

  /// The next run_handlers() sends the call.
  void submit_call(CallPointer call);

  /// Sends what is due and handles the events that are ready. With `should_wait`, blocks until the next event
  /// or timer first.
  void run_handlers(bool should_wait);

  void fail_calls(std::string_view cause) { session_.fail_calls(CallStatus::unreachable, cause); }

  /// Returns where the job is now: with its id, and with the latest contacts after any seeds.
  [[nodiscard]] JobLocation get_current_location() const;

  /// Another thread may post to it.
  asio::io_context& get_io_context() { return io_context_; }

 private:
  [[nodiscard]] Time get_time() const override;
  void send(const Address& address, Bytes message, Lane lane) override;
  void log_event(std::string_view /*event*/, std::string_view /*detail*/) override {}

  void connect_to_job(const std::string& token, JobId job_id);
  void on_message(const Address& source, BytesView message);
  void on_failure(const Address& address, std::string_view cause);
  void on_authentication_failure(const Address& address, const std::string& cause);
  void read_directory(Duration timeout);
  void poll_directory(Time now);
  void add_listed_contacts();
  void check_silence(Time now);

  JobLocation location_;
  Duration timeout_;
  asio::io_context io_context_{1};
  std::string token_;
  std::optional<DirectoryFollower> directory_follower_ = location_.make_directory_follower();
  std::unique_ptr<Transport> transport_;  ///< Null until the token is known.
  ClientSession session_;
  bool is_idle_ = true;  ///< No call has been pending since the last run_handlers().
  Time busy_start_time_{};
  Time directory_time_{};
  Time progress_time_{};  ///< Of the latest change of `result_count_`, or add_listed_contacts().
  std::uint64_t result_count_ = 0;
  std::string last_failure_;
  std::optional<std::string> end_text_;  ///< Set if the job directory last showed a result or a suspension.
  Time result_time_ = never;             ///< Since which it has shown a result.
  std::set<Address> rejecting_seeds_;
};

}  // namespace lifeline::detail
