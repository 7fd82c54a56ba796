// The requests with which a member uses the job directory through a StorageServer, its own or another's.
#pragma once

#include <variant>
#include <vector>

#include "snapshots/snapshot_store.hpp"
#include "wire/message.hpp"

namespace lifeline::detail {

/// Numbers the requests of one node id from 1, whichever their recipients are.
using StorageRequestId = std::uint64_t;

/// Consecutive pieces of one capture.
struct ShardSection {
  ShardId shard = ShardId::none;
  std::vector<SharedBytes> pieces;
};

/// The reply follows the sync of all sections. If one cannot be written, the server fails the snapshot.
struct SectionWrite {
  SnapshotId snapshot = 0;
  std::vector<ShardSection> sections;
  bool is_last = false;  ///< The sender has no further section for now. A segment writer may delay the sync.
};

/// A sender needs one of the server's few permits for more than a piece of sections, so that a snapshot fills
/// neither the server's memory nor the queue of its link. The reply grants the permit, or confirms its
/// release.
struct PermitChange {
  SnapshotId snapshot = 0;
  bool is_release = false;
};

/// The reply follows once the records are durable, as ClientLog defines that.
struct LogWrite {
  std::vector<ClientLogRecord> records;
};

/// Has no reply: the server settles the snapshot.
struct ManifestWrite {
  SnapshotManifest manifest;
};

/// Asks for the next events of a load. The request with `index` 0 starts the load, and precedes the others.
struct ShardRead {
  StorageRequestId load_id = 0;  ///< The id of that request.
  ShardId shard = ShardId::none;
  std::uint64_t index = 0;
};

/// Executing an operation twice only costs space.
using StorageOperation = std::variant<SectionWrite, PermitChange, LogWrite, ManifestWrite, ShardRead>;

struct StorageRequest {
  static constexpr MessageType type = MessageType::storage_request;
  static constexpr Lane lane = Lane::data;
  StorageRequestId id = 0;
  StorageRequestId first_pending_id = 0;  ///< The sender needs no reply to an earlier request.
  StorageOperation operation;
};

struct StorageReply {
  static constexpr MessageType type = MessageType::storage_reply;
  static constexpr Lane lane = Lane::data;
  StorageRequestId id = 0;
  std::vector<FileExtent> extents;  ///< One for each section of a SectionWrite.
  std::vector<LoadEvent> events;    ///< For a ShardRead.
};

/// Lists overdue requests. The server repeats its replies to them.
struct StorageProbe {
  static constexpr MessageType type = MessageType::storage_probe;
  static constexpr Lane lane = Lane::data;
  std::vector<StorageRequestId> ids;
};

struct StorageProbeReply {
  static constexpr MessageType type = MessageType::storage_probe_reply;
  static constexpr Lane lane = Lane::control;
  std::vector<StorageRequestId> missing_ids;  ///< The requests of the probe that have not arrived.
};

}  // namespace lifeline::detail
