#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "membership/messenger.hpp"
#include "snapshots/storage_messages.hpp"

namespace lifeline::detail {

/// A snapshot that this node has published, or that has failed on it.
struct SnapshotOutcome {
  SnapshotId snapshot = 0;
  std::optional<std::string> error;
};

/// Executes the StorageRequests of this node and of other members on this node's SnapshotStore.
///
/// R212: it replies only once the store reports the data durable, so the guarantees of the store hold for the
/// sender too. It keeps nothing that a sender could not send again to another server.
class StorageServer {
 public:
  /// `store` is null on a node without the job directory, which gets no requests.
  StorageServer(MemberContext& context, Messenger& messenger, SnapshotStore* store);

  /// `handler` gets the replies to this node's own requests.
  void set_local_handler(std::function<void(StorageReply)> handler) { on_local_reply_ = std::move(handler); }

  void on_view();
  void poll();

  /// Executes a request of this node. Its sections are synced only after request_sync() or a last write, or
  /// with others.
  void execute_local_request(StorageRequestId id, StorageOperation operation);
  void request_sync();
  [[nodiscard]] bool has_queued_local_write() const;

  std::vector<SnapshotOutcome> take_outcomes() { return std::exchange(outcomes_, {}); }

 private:
  struct RequestKey {
    NodeId sender = NodeId::none;
    StorageRequestId id = 0;
  };

  struct ReceivedRequest {
    std::optional<StorageReply> reply;
    Time reply_time{};
  };

  struct SenderState {
    StorageRequestId first_pending_id = 0;
    std::map<StorageRequestId, ReceivedRequest> requests;  ///< From `first_pending_id` on.
  };

  struct Write {
    RequestKey key;
    std::vector<ShardSection> sections;
    std::size_t begun_count = 0;      ///< The sections that the store has got.
    std::vector<FileExtent> extents;  ///< Of the durable ones.
  };

  struct Load {
    NodeId sender = NodeId::none;
    StorageRequestId id = 0;
    ShardId shard = ShardId::none;
    bool has_begun = false;
    std::uint64_t next_index = 0;
    std::map<std::uint64_t, StorageRequestId> requests;  ///< The unanswered ones, by index.
    std::vector<LoadEvent> events;                       ///< For the reply to `next_index`.
    std::size_t event_bytes = 0;
  };

  void on_request(const Sender& sender, StorageRequest request);
  void on_probe(const Sender& sender, const StorageProbe& probe);
  void execute_operation(RequestKey key, SectionWrite write);
  void execute_operation(RequestKey key, PermitChange change);
  void execute_operation(RequestKey key, LogWrite write);
  void execute_operation(RequestKey key, ManifestWrite write);
  void execute_operation(RequestKey key, ShardRead read);
  void send_reply(NodeId recipient, StorageReply reply);

  void process_completions();
  void complete_section(const StoreCompletion& completion);
  void finish_sender(NodeId sender);
  void grant_permits();
  void submit_sections();
  void fail_snapshot(std::string error);
  void reset_writes();
  void watch_store();
  void acknowledge_records();
  void serve_loads();
  [[nodiscard]] bool serve_load(Load& load);

  MemberContext& context_;
  Messenger& messenger_;
  SnapshotStore* store_;
  std::function<void(StorageReply)> on_local_reply_;
  std::map<NodeId, SenderState> senders_;
  std::vector<SnapshotOutcome> outcomes_;

  SnapshotId snapshot_ = 0;  ///< The running one, or 0.
  bool has_failed_ = false;  ///< A write of `snapshot_` has failed.
  std::set<NodeId> permit_holders_;
  std::deque<RequestKey> permit_requests_;
  std::deque<Write> queued_writes_;
  std::deque<Write> begun_writes_;  ///< Only the last can have sections that the store lacks.
  std::size_t unsynced_count_ = 0;  ///< The sections in the store that have not completed.
  std::size_t syncing_count_ = 0;   ///< Those of them that precede the latest call of sync_shards().
  bool needs_sync_ = false;
  std::set<NodeId> awaited_senders_;
  std::set<NodeId> finished_senders_;
  Time sync_deadline_ = never;  ///< Set while a sync waits for `awaited_senders_`.
  bool is_writing_manifest_ = false;
  std::uint64_t progress_count_ = 0;
  Time stall_deadline_ = never;

  std::deque<std::pair<std::uint64_t, RequestKey>> log_writes_;  ///< With the count of records up to each.
  std::deque<Load> loads_;                                       ///< The store reads only the first.
};

}  // namespace lifeline::detail
