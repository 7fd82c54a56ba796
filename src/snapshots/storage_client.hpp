#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "membership/failure_detector.hpp"
#include "snapshots/piece_index.hpp"
#include "snapshots/storage_server.hpp"

namespace lifeline::detail {

/// The durable pieces of one capture, in order.
struct WrittenShard {
  ShardId shard = ShardId::none;
  std::vector<FileExtent> extents;
};

/// A member's access to the job directory, through its *writer*: the member itself if it has the directory,
/// and otherwise one that has.
///
/// R212: it keeps each request to another member until the reply, and sends it to the next writer once that
/// member has departed. While no member has the directory, the requests wait.
class StorageClient final : public ClientLog {
 public:
  StorageClient(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                StorageServer& server);

  void on_view();
  void poll();

  /// `none` while no member has the job directory.
  [[nodiscard]] NodeId get_writer() const { return writer_; }

  /// A node writes one shard of the running snapshot at a time: begin_shard, one or more pieces, and
  /// end_shard. A shard that is not ended before the next begin_shard or the snapshot's end is discarded.
  void begin_shard(ShardId shard);
  void append_piece(SharedBytes piece);
  void end_shard();

  /// Every ended shard completes after this call, and some may complete earlier.
  void sync_shards();

  /// Whether the caller must pause before it appends another piece.
  [[nodiscard]] bool is_congested() const;

  /// The manifest will name the extents that this node has written for `shard`, so later snapshots may too.
  void confirm_shard(ShardId shard);

  std::vector<WrittenShard> take_written_shards() { return std::exchange(written_shards_, {}); }

  /// The writer publishes the running snapshot, and reports the outcome to the coordinator.
  void write_manifest(SnapshotManifest manifest);

  std::uint64_t append_records(std::vector<ClientLogRecord> records) override;
  [[nodiscard]] std::uint64_t get_durable_count() const override { return durable_count_; }

  /// Like those of SnapshotStore, for View::restored_snapshot. A load can also be `interrupted`.
  void begin_load(ShardId shard);
  std::optional<LoadEvent> take_load_event();

 private:
  struct ShardWrite {
    WrittenShard shard;                                           ///< Has one extent for each section.
    std::vector<std::pair<PieceHash, std::size_t>> large_pieces;  ///< The hash, and the extent's index.
    bool has_open_section = false;
    std::size_t pending_count = 0;
    bool is_ended = false;
  };

  /// Receives the extent of one section.
  struct ExtentTarget {
    std::shared_ptr<ShardWrite> write;
    std::size_t index = 0;
  };

  struct PendingRequest {
    NodeId recipient = NodeId::none;
    StorageOperation operation;  ///< The local server has taken its payload.
    std::size_t byte_count = 0;
    std::vector<ExtentTarget> targets;  ///< For a SectionWrite.
    Time send_time{};
  };

  struct LogBatch {
    StorageRequestId id = 0;
    std::size_t record_count = 0;
  };

  struct Load {
    StorageRequestId id = 0;
    ShardId shard = ShardId::none;
    NodeId reader = NodeId::none;
    std::uint64_t request_count = 0;
    std::uint64_t taken_count = 0;                            ///< Of replies.
    std::map<std::uint64_t, std::vector<LoadEvent>> replies;  ///< By index.
    std::deque<LoadEvent> events;                             ///< The rest of the latest taken reply.
  };

  void choose_writer();
  void redirect_requests();
  StorageRequestId submit_request(PendingRequest request);
  void send_request(StorageRequestId id, PendingRequest& request);
  template <typename Operation>
  void drop_requests();
  void on_reply(const Sender& sender, StorageReply reply);
  void complete_request(StorageReply reply);
  void on_probe_reply(const Sender& sender, const StorageProbeReply& reply);
  void send_probes();

  void append_to_section(SharedBytes piece);
  void submit_sections();
  void submit_open_request(NodeId recipient, bool is_last);
  [[nodiscard]] bool acquire_permit();
  void release_permit();
  void complete_shard(ShardWrite& write);
  void submit_records();
  void request_events(Load& load);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  StorageServer& server_;
  NodeId writer_ = NodeId::none;
  StorageRequestId next_id_ = 1;
  std::map<StorageRequestId, PendingRequest> requests_;
  Time probe_time_ = never;
  Duration probe_interval_{};

  SnapshotId snapshot_ = 0;  ///< The running one, or 0.
  std::shared_ptr<ShardWrite> shard_write_;
  PendingRequest open_request_;  ///< Collects sections.
  std::size_t pending_section_bytes_ = 0;
  bool needs_sync_ = false;
  bool has_unsynced_local_sections_ = false;
  NodeId permit_issuer_ = NodeId::none;  ///< See PermitChange.
  bool is_permit_requested_ = false;
  std::vector<WrittenShard> written_shards_;
  std::map<ShardId, PieceIndex::Extents> unconfirmed_pieces_;
  PieceIndex piece_index_;

  std::deque<ClientLogRecord> queued_records_;
  std::deque<LogBatch> log_batches_;  ///< The first is not durable.
  std::uint64_t appended_count_ = 0;
  std::uint64_t durable_count_ = 0;

  std::optional<Load> load_;
};

}  // namespace lifeline::detail
