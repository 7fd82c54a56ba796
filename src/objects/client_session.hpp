#pragma once

#include <deque>
#include <map>
#include <vector>

#include "objects/call_router.hpp"
#include "wire/environment.hpp"

namespace lifeline::detail {

/// The protocol of an external client: a single-threaded state machine with no sockets or clocks. The members
/// that it talks to send it the routes and further contacts of every view, so it outlives all of them.
class ClientSession final : private RequestSender {
 public:
  /// An update waits for the commit of a task for up to `update_timeout` (R220).
  ClientSession(Environment& environment, bool is_monitor, ClientId id, Duration update_timeout);

  void add_contacts(const std::vector<Address>& addresses);
  [[nodiscard]] const std::deque<Address>& get_contacts() const { return contacts_; }
  void submit_call(CallPointer call);

  /// Whether calls fail at once, because the latest known run has ended the job.
  [[nodiscard]] bool has_job_ended() const { return has_job_ended_; }
  /// The job directory shows members of `run_number`. `lifeline restart` reopens a failed or cancelled job.
  void on_listed_run(std::uint32_t run_number) { has_job_ended_ &= run_number <= run_number_; }

  void on_message(const Address& source, BytesView message);

  /// The connection to `address` was lost or refused.
  void on_connection_failure(const Address& address);

  /// Sends what is due, and returns the time of the next call.
  Time poll();

  /// Completes all pending calls with `status`.
  void fail_calls(CallStatus status, BytesView detail);

  /// R157: counts at most a quarter of `timeout` since the previous call as silence, because a paused client
  /// reads no reply.
  void discount_pause(Duration timeout);

  /// Fails the calls whose primary has not answered this client for `timeout`, and has not been replaced.
  void fail_unreachable_calls(Duration timeout);

  /// The time since which the client has waited for a message from any member; `never` if it does not wait.
  [[nodiscard]] Time get_silence_start() const { return silence_start_; }
  [[nodiscard]] bool has_reached_job() const { return run_id_ != RunId::none; }
  [[nodiscard]] bool is_idle() const { return router_.is_idle(); }
  [[nodiscard]] bool is_monitor() const { return is_monitor_; }
  [[nodiscard]] std::uint64_t get_result_count() const { return router_.get_result_count(); }

 private:
  struct StalledPrimary {
    Time silence_start = never;  ///< Of the first unanswered request for its routes.
    Time next_query_time{};
    bool is_stalled = false;  ///< In the current poll.
  };

  void send_request(const Route& route, const ObjectRequest& request) override;
  void on_stall(const Route& route) override;
  void on_routes(const MessageHeader& header, ClientRoutes routes);
  void send_client_request(const Address& address, ClientRequest request);
  void request_routes();
  void fail_calls_of_stopped_run();

  Environment& environment_;
  bool is_monitor_;
  CallRouter router_;
  std::deque<Address> contacts_;  ///< The first is asked next.
  RunId run_id_ = RunId::none;
  std::uint32_t run_number_ = 0;
  Epoch epoch_ = 0;
  bool has_job_ended_ = false;
  bool has_run_stopped_ = false;  ///< No run follows by itself, and the pending calls have yet to fail.
  std::map<NodeId, StalledPrimary> stalled_primaries_;
  bool has_new_need_ = false;
  Time route_request_time_{};
  Time pause_check_time_{};
  Time silence_start_ = never;
  Duration lease_ = std::chrono::seconds(2);
};

}  // namespace lifeline::detail
