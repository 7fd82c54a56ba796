#pragma once

#include <map>
#include <random>
#include <set>

#include "client/tool_messages.hpp"
#include "os/backoff.hpp"
#include "runtime/crash_counter.hpp"
#include "runtime/node_context.hpp"
#include "runtime/snapshot_age.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

/// Answers the requests of tool_messages.hpp for one node.
class ToolServer {
 public:
  ToolServer(Node& node, Transport& transport, NodeContext& context, CrashCounter& crash_counter,
             const SnapshotAge& snapshot_age, ProcessNonce nonce);

  /// Throws DecodeError if `body` is malformed or the type is unknown.
  void on_request(const Address& source, const ToolHeader& header, BytesView body);

  void on_connection_lost(const Address& address) { subscriptions_.erase(address); }

  /// Sends the summary to the subscribers, and the last one to waiting nodes. To be called for each new view,
  /// and before the node exits.
  void on_view_change();

  /// The summaries carry a large result or a failure only after this call. `is_stored` is whether the job
  /// directory of this node holds `document`. A cancellation needs this call only to confirm that the
  /// shared directory has it.
  void publish_result(SharedBytes document, bool is_stored);
  [[nodiscard]] bool has_recipients() const { return !subscriptions_.empty() || !waiting_nodes_.empty(); }

  /// R130: repeats the summary for these processes of an earlier run, until each has joined or exited.
  void add_superseded_members(const std::vector<Address>& addresses);
  /// While no member has the job directory, the voters announce their run at this address.
  void set_last_writer_address(Address address) { last_writer_address_ = std::move(address); }
  [[nodiscard]] const Address& get_last_writer_address() const { return last_writer_address_; }
  void on_connection_refused(const Address& address) { superseded_members_.erase(address); }

  /// Keeps the connections to waiting nodes open, sends the summaries that are due, and returns the time of
  /// the next call.
  Time poll(Time now);

 private:
  void add_subscription(const Address& source, std::uint64_t request_id);
  void send_summary(const Address& address);
  Time inform_superseded_members(Time now);
  Time invite_writers(Time now);
  void update_waiting_nodes(const ViewPointer& view);
  void start_evaluation(const Address& source, std::uint64_t request_id, ProposalRequest request);
  RunSummary make_summary();
  [[nodiscard]] MemberReport make_member_report(const StatusRequest& request) const;
  [[nodiscard]] RunDescription make_description() const;

  template <typename Reply>
  void send_reply(const Address& address, std::uint64_t request_id, Reply reply);

  Node* node_;
  Transport* transport_;
  NodeContext* context_;
  CrashCounter* crash_counter_;
  const SnapshotAge* snapshot_age_;
  ProcessNonce nonce_;
  std::mt19937_64 random_generator_;
  std::map<Address, std::uint64_t> subscriptions_;  ///< The request id of each subscribed client.
  /// Processes without the job directory that are in no view: joiners and evicted nodes. One that is paused
  /// reads the run's end from its socket when it resumes, even if every member has exited by then.
  std::set<Address> waiting_nodes_;
  Time keep_alive_time_{};
  bool is_result_stored_ = false;
  std::set<Address> superseded_members_;
  Backoff notice_backoff_{std::chrono::milliseconds(100), std::chrono::seconds(5)};
  Time notice_time_{};
  Address last_writer_address_;
  Time invitation_time_{};
  ViewPointer previous_view_;
  SharedBytes result_document_;
  Strand proposal_strand_;
};

}  // namespace lifeline::detail
