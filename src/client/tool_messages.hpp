// Requests that tools and joining processes send to a node, outside the protocol.
//
// A request is its type, a request id and the encoded struct. The reply is `ToolMessageType::reply`, the same
// id, and an optional `Reply` of the struct, which is empty if the process is not a member of a run.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "node/node.hpp"
#include "node/timeline_sampler.hpp"
#include "storage/run_end.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

enum class ToolMessageType : std::uint8_t {
  reply = to_number(MessageType::first_runtime_type),
  summary_request,
  view_request,
  status_request,
  timeline_request,
  leave_request,
  cancel_request,
  snapshot_request,
  memory_alert,
  crash_report,
  result_request,
  construction_notice,
  proposal_request,
};

struct ToolHeader {
  ToolMessageType type{};
  std::uint64_t request_id = 0;
};

struct RunSummary {
  RunRank run_rank;
  std::uint64_t run_nonce = 0;
  RunId run_id = RunId::none;
  std::vector<Address> contacts;          ///< A random sample of the members.
  std::vector<SharedBytes> result_parts;  ///< Of the result document; empty if there is none.
  /// The sender has found the result in the shared job directory. A --seed member confirms only a
  /// cancellation.
  bool is_result_stored = false;
  std::optional<RunEnd> run_end;
  std::vector<MappedFileInfo> mapped_files;  ///< That a process needs before it joins.
  std::string program_fingerprint;
  std::string problem_fingerprint;
  bool has_directory_member = true;  ///< Some member has the shared job directory.
  SnapshotId saved_snapshot = 0;
  Duration snapshot_age{};                 ///< Of `saved_snapshot`.
  std::optional<Duration> remaining_time;  ///< Of the sender's --time-limit-s.
};

struct SummaryRequest {
  static constexpr ToolMessageType type = ToolMessageType::summary_request;
  using Reply = RunSummary;

  /// The node repeats the reply for each new view, and when it exits, for as long as the connection lasts.
  bool is_subscription = false;
};

struct RunDescription {
  View view;
  JobSettings settings;
  std::uint32_t run_number = 0;
  Duration elapsed_time{};
  Invocation invocation;
};

struct RunDescriptionRequest {
  static constexpr ToolMessageType type = ToolMessageType::view_request;
  using Reply = RunDescription;
};

struct MemberReport {
  NodeStatus node;
  std::optional<double> remaining_task_count;  ///< See ProgressSampler::request_estimate.
};

struct StatusRequest {
  static constexpr ToolMessageType type = ToolMessageType::status_request;
  using Reply = MemberReport;

  bool estimates_progress = false;
};

/// Asks for the samples that the process has seen.
struct TimelineRequest {
  static constexpr ToolMessageType type = ToolMessageType::timeline_request;
  using Reply = std::vector<TimelineSample>;
};

struct Acknowledgement {};

struct LeaveReply {
  ProcessNonce process = ProcessNonce::none;  ///< The recipient's.
};

/// The recipient leaves if it is one of the processes. It also does so, and replies, if it is no member.
struct LeaveRequest {
  static constexpr ToolMessageType type = ToolMessageType::leave_request;
  using Reply = LeaveReply;

  std::set<ProcessNonce> processes;
};

struct CancelRequest {
  static constexpr ToolMessageType type = ToolMessageType::cancel_request;
  using Reply = Acknowledgement;

  std::string cause;
  bool awaits_snapshot = false;  ///< The job first tries to save a final snapshot.
};

/// Starts a snapshot unless the run has started one with this id already.
struct SnapshotRequest {
  static constexpr ToolMessageType type = ToolMessageType::snapshot_request;
  using Reply = Acknowledgement;

  RunId run_id = RunId::none;
  SnapshotId snapshot = 0;
};

struct ProposalReply {
  Proposal proposal{};
  std::string error{};  ///< Empty if the witness is a solution.
  bool is_input_error = true;
};

/// Asks for the value of a witness. It changes nothing.
struct ProposalRequest {
  static constexpr ToolMessageType type = ToolMessageType::proposal_request;
  using Reply = ProposalReply;

  std::string json_text;
  std::uint32_t timeout_s = 0;
};

/// Tells a voter that the sender is about to exhaust its memory. It has no reply.
struct MemoryAlert {
  static constexpr ToolMessageType type = ToolMessageType::memory_alert;

  RunId run_id = RunId::none;
  NodeId node_id = NodeId::none;
  bool is_at_limit = false;  ///< See MemoryMonitor::is_at_limit.
};

/// Sent by a node whose user code has crashed it.
struct CrashReport {
  static constexpr ToolMessageType type = ToolMessageType::crash_report;
  using Reply = Acknowledgement;

  RunId run_id = RunId::none;
  std::set<ProcessNonce> crashed_processes;  ///< The sender, and all others that it knows.
  std::string description;                   ///< Where and how the sender crashed.
};

struct LauncherResultReply {
  std::string document;  ///< Empty if the requester has it.
};

/// From a launcher to its parent; see ResultRelay. A node's reply is empty.
struct LauncherResultRequest {
  static constexpr ToolMessageType type = ToolMessageType::result_request;
  using Reply = LauncherResultReply;

  std::uint32_t machine_index = 0;
  bool has_result = false;
};

inline bool is_tool_message(BytesView message) {
  return !message.empty() &&
         static_cast<std::uint8_t>(message.front()) >= to_number(MessageType::first_runtime_type);
}

template <typename Request>
Bytes encode_request(std::uint64_t request_id, const Request& request) {
  return encode(ToolHeader{.type = Request::type, .request_id = request_id}, request);
}

}  // namespace lifeline::detail
