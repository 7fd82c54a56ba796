// The messages of the object layer.
#pragma once

#include <vector>

#include "object_store/object_store.hpp"
#include "object_store/routing_table.hpp"
#include "wire/message.hpp"
#include "wire/value_handle.hpp"

namespace lifeline::detail {

/// Assigned by a shard's log, from 1, so that no delayed request can reopen an expired session.
/// The bits from `session_owner_shift` on hold the id of the member that opened it, or get_client_owner().
using SessionId = std::uint64_t;
inline constexpr unsigned session_owner_shift = 40;
inline constexpr std::uint32_t min_client_owner = 1U << 23U;

/// A run that has lost sessions must not give their ids to other clients, so the ids depend on the run.
inline NodeId get_client_owner(RunId run_id) {
  return NodeId{min_client_owner + static_cast<std::uint32_t>(to_number(run_id) % min_client_owner)};
}

/// What the primary adds to the request of a client that is no monitor.
struct LogContext {
  ShardId shard = ShardId::none;
  SnapshotId next_snapshot = 1;      ///< The first that has not started.
  SnapshotId round_snapshot = 0;     ///< The first that starts in the current phase.
  SnapshotId home_barrier = 0;       ///< The first with all homes to which the request binds a name.
  std::uint64_t durable_number = 0;  ///< The shard's records up to this one are durable.
};

/// R207: as ObjectRequest::range_depth, asks for the results of a batch that was sent in an earlier run.
inline constexpr std::uint32_t earlier_run_depth = UINT32_MAX;

/// A batch of operations for one shard. Every kind but `read_only` and `probe` is a command of the shard's
/// log. A `probe` has no operations. Its reply follows those to
/// all earlier requests that the primary has received. The backups get a copy with `request_id` 0, which has
/// no reply (R282). An `acknowledgement` has neither operations nor a
/// reply, and only states `lowest_outstanding`.
struct ObjectRequest {
  static constexpr MessageType type = MessageType::object_request;
  static constexpr Lane lane = Lane::data;
  enum class Kind : std::uint8_t {
    read_only,
    open_session,
    in_session,
    probe,
    acknowledgement,
    expire_sessions,
    forward_updates,
    release_records,       ///< Only states LogContext::durable_number.
    release_set_up_steps,  ///< Of the phases before `phase_index`.
    erase_marks
  };

  Kind kind = Kind::read_only;
  std::uint32_t shard_index = 0;  ///< In the RoutingTable.
  std::uint32_t range_depth = 0;  ///< Of the sender's route. After a split, the batch has no effect.
  std::uint64_t request_id = 0;
  /// 0 in an `in_session` batch of tasks that has only calls on table entries, which are harmless to repeat.
  SessionId session = 0;
  std::uint64_t sequence = 0;            ///< From 1. A session's batches apply once, in this order.
  std::uint64_t lowest_outstanding = 0;  ///< The sender needs no reply to an earlier batch.
  std::uint64_t phase_index = 0;         ///< Of the tasks or set-up code; for a client, the primary's.
  /// Not 0 if the sender of a `read_only` batch sends a TermQuery to each backup of this version of the
  /// shard.
  Epoch queried_version = 0;
  std::optional<ClientId> client_id;  ///< In the batches of a client.
  Proposer proposer;  ///< R222: set by the primary. The sender's current workers, if it has any.
  SharedBytes operations;
  /// R83: set by the primary. The indices, in order, of the operations that could not allocate their memory.
  std::vector<std::uint32_t> failed_indices;
  std::optional<LogContext> client;
};

/// The primary puts this into the `operations` of an `open_session` command.
struct SessionOpening {
  NodeId owner = NodeId::none;
  std::vector<NodeId> members;  ///< In order. Unless empty, the sessions of all other nodes are closed.
};

/// The primary puts this into the `operations` of a `forward_updates` command: packed batches of held
/// updates, with the shards of their homes.
using ForwardedUpdates = std::vector<std::pair<ShardId, SharedBytes>>;

struct ObjectReply {
  static constexpr MessageType type = MessageType::object_reply;
  static constexpr Lane lane = Lane::data;
  std::uint32_t shard_index = 0;
  std::uint64_t request_id = 0;
  bool is_probe = false;
  bool is_session_unknown = false;
  bool needs_confirmations = false;  ///< The results are valid only once every queried backup has confirmed.
  /// An OperationResult per operation, none after a split, or the new SessionId. If `reply_full` precedes the
  /// results, they are those of a prefix of the batch, and the sender must repeat the other operations (R81).
  SharedBytes results;
};

inline bool is_partial_reply(BytesView results) {
  return !results.empty() && Decoder(results).read<CallStatus>() == CallStatus::reply_full;
}

/// A sender that has nothing else to send acknowledges replies from this size on, so that its session frees
/// them.
inline constexpr std::size_t large_reply_size = 4096;

/// Replaces the primary's barrier, so that a read takes one round trip. The first primary to serve in a later
/// term is a replica of the queried version, and has installed that term. So if every replica is still in
/// `term` after the read has started, no later term acknowledged an update before it.
struct TermQuery {
  static constexpr MessageType type = MessageType::term_query;
  static constexpr Lane lane = Lane::control;
  std::uint32_t shard_index = 0;
  std::uint64_t request_id = 0;
  Term term = 0;
};

struct TermConfirmation {
  static constexpr MessageType type = MessageType::term_confirmation;
  static constexpr Lane lane = Lane::control;
  std::uint32_t shard_index = 0;
  std::uint64_t request_id = 0;
};

/// Asks a voter whether the sender is still a member. See MajorityGuard.
struct MembershipQuery {
  static constexpr MessageType type = MessageType::membership_query;
  static constexpr Lane lane = Lane::control;
  Time send_time{};
};

struct MembershipConfirmation {
  static constexpr MessageType type = MessageType::membership_confirmation;
  static constexpr Lane lane = Lane::control;
  Time query_time{};
};

/// The only message of an external client. It subscribes the client to the recipient's ClientRoutes.
struct ClientRequest {
  static constexpr MessageType type = MessageType::client_request;
  static constexpr Lane lane = Lane::data;
  bool is_monitor = false;  ///< The client only reads, and accepts that a restart takes back what it read.
  bool needs_pool = false;
  std::vector<NodeId> requested_homes;
  std::optional<ObjectRequest> request;  ///< If absent, the reply is ClientRoutes.
};

struct ClientRoutes {
  static constexpr MessageType type = MessageType::client_routes;
  static constexpr Lane lane = Lane::control;
  std::uint32_t run_number = 0;
  RunState state = RunState::running;  ///< `lost` if another run follows.
  Duration lease{};
  RoutingTable table;                 ///< Empty if the client has this epoch already.
  std::vector<Address> contacts;      ///< A sample of the members.
  std::vector<NodeId> unknown_nodes;  ///< The requested homes that are not staying members.
};

/// Committed records, which spread along the tree (R11).
struct BoundAnnouncement {
  static constexpr MessageType type = MessageType::bound_announcement;
  static constexpr Lane lane = Lane::data;
  std::uint64_t phase_index = 0;
  std::vector<BoundUpdate> updates;
};

struct ChunkRequest {
  static constexpr MessageType type = MessageType::chunk_request;
  static constexpr Lane lane = Lane::control;
  ObjectKey key;
};

struct ChunkReply {
  static constexpr MessageType type = MessageType::chunk_reply;
  static constexpr Lane lane = Lane::data;
  ObjectKey key;
  std::uint64_t phase_index = 0;
  std::optional<ValueHandle> chunk;  ///< Absent if the constant was destroyed.
};

}  // namespace lifeline::detail
