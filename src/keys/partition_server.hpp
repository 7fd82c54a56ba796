#pragma once

#include <deque>
#include <map>
#include <memory>

#include "keys/key_index.hpp"
#include "keys/key_machine.hpp"
#include "keys/messages.hpp"
#include "replication/primary.hpp"

namespace lifeline::detail {

/// Counts the blocks of one received message that are not committed yet.
struct MessageProgress {
  NodeId sender = NodeId::none;
  std::size_t open_block_count = 0;
};

/// The primary's side of one key partition, for one term, range and phase. It looks up records in its index
/// on the executor, and appends the winners to the log in the same order. So the index is ahead of the log,
/// and a duplicate counts as committed only after its winner (R41).
class PartitionServer {
 public:
  using CommitHandler = std::function<void(const MessageProgress&)>;

  /// `primary` must outlive all calls but that of the destructor. `on_commit` is called for each message
  /// whose last block has committed in this partition.
  PartitionServer(MemberContext& context, Primary& primary, CommitHandler on_commit);
  ~PartitionServer();
  PartitionServer(const PartitionServer&) = delete;
  PartitionServer& operator=(const PartitionServer&) = delete;

  [[nodiscard]] bool is_current(const View& view) const;

  [[nodiscard]] const KeyStreamId& get_stream_id() const { return stream_id_; }

  /// Queues the blocks of `batch` that continue its stream, and counts them in `progress`.
  void receive_batch(KeyBatch batch, const std::shared_ptr<MessageProgress>& progress);

  /// Returns a receipt if the stream of `sender` has had a commit, a gap or a repetition since the last one.
  std::optional<KeyStreamReceipt> take_receipt(NodeId sender);

  void remove_departed_senders(const View& view);

  /// Starts insertions only if `may_insert`. Returns whether it has.
  bool poll(bool may_insert);

  [[nodiscard]] bool has_queued_blocks() const { return !queued_blocks_.empty(); }

  /// Whether a task is pending, and fewer than `max_outbox_size` releases are unacknowledged.
  [[nodiscard]] bool can_release(std::size_t max_outbox_size) const;

  /// Returns the number of chunks, which is 1 to `max_chunk_count`. Requires can_release().
  std::size_t release_tasks(ShardId target, std::size_t max_chunk_count);

  /// R243: for a finished round.
  void drop_pending_tasks();

  /// The chunks of the releases that are not committed yet.
  [[nodiscard]] std::size_t get_uncommitted_chunk_count() const { return uncommitted_chunk_count_; }

  /// The size of the blocks that are added and not committed.
  [[nodiscard]] std::size_t get_open_bytes() const { return open_bytes_; }

  [[nodiscard]] bool is_idle() const;

 private:
  struct Stream {
    std::uint64_t received_count = 0;
    StreamReceipt receipt;  ///< Counts the committed blocks.
    bool is_receipt_due = false;
  };

  struct Insertion {
    RecordBlocks blocks;  ///< Replaced by the winners.
    std::vector<std::shared_ptr<MessageProgress>> batches;
    std::size_t byte_count = 0;
  };

  /// An entry that this server waits for.
  struct OpenEntry {
    LogIndex index = 0;
    std::shared_ptr<Insertion> insertion;
    std::size_t chunk_count = 0;
  };

  [[nodiscard]] bool can_append() const;
  void restore_index();
  void start_insertion();
  void append_winners(std::shared_ptr<Insertion> insertion);
  void process_commits();
  void submit_command(KeyCommand command);

  MemberContext& context_;
  Primary& primary_;
  CommitHandler on_commit_;
  KeyStreamId stream_id_;
  std::map<NodeId, Stream> streams_;
  std::shared_ptr<KeyIndex> index_;  ///< Null until the primary serves. Only the strand uses it, unless idle.
  Strand strand_;
  std::deque<std::pair<RecordBlock, std::shared_ptr<MessageProgress>>> queued_blocks_;
  std::size_t open_insertion_count_ = 0;    ///< Started and not committed.
  std::size_t posted_insertion_count_ = 0;  ///< Of those, not yet appended.
  std::deque<OpenEntry> open_entries_;
  std::size_t open_bytes_ = 0;
  std::size_t uncommitted_chunk_count_ = 0;
};

}  // namespace lifeline::detail
