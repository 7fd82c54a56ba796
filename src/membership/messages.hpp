// The messages of the membership layer.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "membership/job_definition.hpp"
#include "membership/view.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

struct JoinRequest {
  static constexpr MessageType type = MessageType::join_request;
  static constexpr Lane lane = Lane::control;
  Fingerprints fingerprints;
  ProcessInfo process;
  std::set<ValueId> held_values;
  std::optional<std::uint64_t> first_phase_index;  ///< Of the first JoinValues that the process has received.
  /// The process has had a message for a new id, and only asks for its view. The request then starts no join,
  /// so it cannot admit the process again after an eviction.
  bool is_admitted = false;
  bool lacks_search = false;  ///< R168: the request asks for the problem, and starts no join.
  std::optional<std::uint64_t> search_fingerprint;  ///< See JobDefinition.
};

/// Answers the JoinRequest of a process that must download a large value or construct its search first.
struct JoinValues {
  static constexpr MessageType type = MessageType::join_values;
  static constexpr Lane lane = Lane::control;
  std::uint64_t phase_index = 0;
  std::set<ValueId> values;
  std::optional<ValueHandle> problem;  ///< Set if the request has `lacks_search`.
};

struct JoinRefusal {
  static constexpr MessageType type = MessageType::join_refusal;
  static constexpr Lane lane = Lane::control;
  ProcessNonce nonce = ProcessNonce::none;
  std::string cause;
};

/// Answers the JoinRequest of a process that `view` contains, or of any process once the run has ended.
struct JoinAcceptance {
  static constexpr MessageType type = MessageType::join_acceptance;
  static constexpr Lane lane = Lane::data;
  JobDefinition job;
  View view;
  std::map<ShardId, Duration> recovery_timeouts;  ///< What remains for each shard without a replica.
};

struct Rejection {
  static constexpr MessageType type = MessageType::rejection;
  static constexpr Lane lane = Lane::control;
  enum class Cause : std::uint8_t {
    outdated_view,    ///< The header of the rejection carries the newer epoch.
    not_member,       ///< A decided view has removed the recipient of the rejection.
    wrong_recipient,  ///< Process `nonce` listens at the address, and does not hold the addressed id.
    joining,          ///< Process `nonce` listens at the address, and has not received its first view.
  };
  Cause cause = Cause::outdated_view;
  ProcessNonce nonce = ProcessNonce::none;
  std::set<ProcessNonce> evicted_replicas;  ///< With `not_member`: those of the sender's view (R56).
  /// With `not_member`: the leavers that the sender's recent decisions have removed. The recipient may be the
  /// last node that reaches one of them.
  std::vector<NodeId> removed_leavers;
};

/// Asks for the views that follow the header's epoch.
struct ViewRequest {
  static constexpr MessageType type = MessageType::view_request;
  static constexpr Lane lane = Lane::control;
};

/// Carries consecutive encoded deltas, or an encoded view.
struct ViewUpdate {
  static constexpr MessageType type = MessageType::view_update;
  static constexpr Lane lane = Lane::data;
  Epoch first_epoch = 0;
  std::vector<SharedBytes> deltas;
  SharedBytes view;
};

struct QuorumReport {
  Duration age{};             ///< Time since a voter is known to have reached a majority.
  bool lacks_quorum = false;  ///< The sender is a voter that does not reach a majority.
};

struct Ping {
  static constexpr MessageType type = MessageType::ping;
  static constexpr Lane lane = Lane::control;
  Time send_time{};
  /// Present if the previous ping was answered and the sender has the lower id. The recipient then knows that
  /// the link works both ways, and needs no ping of its own.
  std::optional<QuorumReport> confirmation;
  std::optional<Duration> shortened_lease;  ///< R58: present while the sender's leave is overdue.
  std::set<NodeId> exited_voters;           ///< R30: those whose exit some member has observed.
  Duration round_trip{};                    ///< The sender's estimate for this link.
};

struct Pong {
  static constexpr MessageType type = MessageType::pong;
  static constexpr Lane lane = Lane::control;
  Time ping_send_time{};
  QuorumReport quorum;
  bool was_isolated = false;  ///< See FailureDetector::was_isolated.
  // As in Ping:
  std::optional<Duration> shortened_lease;
  std::set<NodeId> exited_voters;
  Duration round_trip{};
};

struct Suspicion {
  NodeId observer = NodeId::none;
  NodeId suspect = NodeId::none;
  /// The suspect was silent for a lease, or has exited. Otherwise this only starts the probe.
  bool is_accusation = false;
  bool has_exited = false;  ///< It has closed a connection, and refused the next.

  friend bool operator==(const Suspicion&, const Suspicion&) = default;
};

struct Promotion {
  ShardId shard = ShardId::none;
  Epoch version = 0;
  NodeId learner = NodeId::none;  ///< `none` only releases the evicted replicas (R98).
  /// The backups and counted learners that may lack entries from before the copy. None of them may be a
  /// replica in the view that promotes `learner`.
  std::vector<NodeId> lagging_holders;

  friend auto operator<=>(const Promotion&, const Promotion&) = default;
};

struct LoadedShard {
  ShardId shard = ShardId::none;
  NodeId loader = NodeId::none;

  friend auto operator<=>(const LoadedShard&, const LoadedShard&) = default;
};

struct EndRequest {
  RunState state = RunState::failed;
  std::string cause;
  bool may_continue = false;  ///< As in RunOutcome.

  friend bool operator==(const EndRequest&, const EndRequest&) = default;
};

/// New values of the fields of a ShardConfig.
struct ShardUsage {
  std::uint64_t memory_bytes = 0;
  std::uint64_t request_bytes_per_second = 0;

  friend bool operator==(const ShardUsage&, const ShardUsage&) = default;
};

/// R48: every replica of `shard` has sealed it, while its range had this depth.
struct SealedShard {
  ShardId shard = ShardId::none;
  std::uint32_t depth = 0;

  friend auto operator<=>(const SealedShard&, const SealedShard&) = default;
};

/// What members need from the coordinator. Each repeats its part until a view satisfies it.
struct Report {
  static constexpr MessageType type = MessageType::report;
  static constexpr Lane lane = Lane::control;
  std::vector<ProcessInfo> joins;
  std::vector<NodeId> leaves;
  std::vector<NodeId> finishing_leaves;  ///< See ViewRequests.
  std::vector<Straggler> stragglers;
  std::vector<Suspicion> suspicions;
  std::set<NodeId> awaited_nodes;  ///< Silent replicas for which the calls of tasks wait.
  std::vector<Promotion> promotions;
  std::vector<LoadedShard> loaded_shards;
  std::vector<SealedShard> sealed_shards;
  std::map<ShardId, ShardUsage> shard_usages;
  std::map<ShardId, Term> rollbacks;       ///< See ViewRequests.
  std::vector<ShardId> ready_shards;       ///< See ViewRequests.
  std::uint64_t finished_phase_count = 0;  ///< See ViewRequests.
  bool needs_object_pool = false;
  bool needs_key_pool = false;
  std::vector<NodeId> object_homes;    ///< Members that a creator of objects has chosen.
  TableGenerations table_generations;  ///< Of the tables that set-up code waits to destroy.
  std::optional<EndRequest> end;
  std::optional<RecoveryState> recovery;
  Epoch undecided_epoch = 0;  ///< A voter has accepted a value for this view, and no decision has followed.
  std::uint8_t forward_count = 0;

  friend bool operator==(const Report&, const Report&) = default;
};

/// The coordinator asks a voter or an accuser to ping `suspects`.
struct ProbeRequest {
  static constexpr MessageType type = MessageType::probe_request;
  static constexpr Lane lane = Lane::control;
  Time send_time{};
  std::vector<NodeId> suspects;
};

struct SuspectStatus {
  Duration silence{};
  std::optional<Duration> answer_age;  ///< Present if the suspect is responsive.
  Duration round_trip{};               ///< See FailureDetector::get_round_trip().
};

struct ProbeReply {
  static constexpr MessageType type = MessageType::probe_reply;
  static constexpr Lane lane = Lane::control;
  Time request_time{};
  std::map<NodeId, SuspectStatus> statuses;
};

struct LeaveCommand {
  static constexpr MessageType type = MessageType::leave_command;
  static constexpr Lane lane = Lane::control;
};

/// Round 0 belongs to the first voter, which therefore needs no Prepare.
struct Ballot {
  std::uint32_t round = 0;
  NodeId proposer = NodeId::none;

  friend auto operator<=>(const Ballot&, const Ballot&) = default;
};

// The Paxos messages concern the view that follows the header's epoch.

struct Prepare {
  static constexpr MessageType type = MessageType::prepare;
  static constexpr Lane lane = Lane::control;
  Ballot ballot;
};

struct Promise {
  static constexpr MessageType type = MessageType::promise;
  static constexpr Lane lane = Lane::control;
  Ballot promised;  ///< Higher than the prepared ballot if that was refused.
  Ballot accepted;
  SharedBytes accepted_delta;  ///< Empty if none was accepted.
};

struct Accept {
  static constexpr MessageType type = MessageType::accept;
  static constexpr Lane lane = Lane::control;
  Ballot ballot;
  SharedBytes delta;
};

struct Accepted {
  static constexpr MessageType type = MessageType::accepted;
  static constexpr Lane lane = Lane::control;
  Ballot promised;  ///< Higher than the proposed ballot if that was refused.
  Ballot proposed;
};

}  // namespace lifeline::detail
