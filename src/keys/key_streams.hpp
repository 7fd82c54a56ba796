#pragma once

#include <functional>
#include <map>
#include <set>

#include "keys/messages.hpp"
#include "membership/messenger.hpp"
#include "replication/poll_budget.hpp"

namespace lifeline::detail {

/// The records of one flight for one partition.
struct FlightBlock {
  RecordBlock records;
  std::uint64_t flight_id = 0;
};

/// The sender's side of this node's streams, one for each partition. Inserting a record twice changes
/// nothing, so a stream starts again when its partition gets another primary.
class KeyStreams {
 public:
  /// Gets the messages for this node, which then need no encoding.
  using LocalHandler = std::function<void(KeyData)>;
  using AcknowledgementHandler = std::function<void(const FlightBlock&)>;

  KeyStreams(MemberContext& context, Messenger& messenger, LocalHandler deliver_locally,
             AcknowledgementHandler on_acknowledgement);

  /// Removes and returns the blocks of the partitions that have split.
  [[nodiscard]] std::vector<FlightBlock> on_view();

  void add_block(ShardId partition, FlightBlock block);

  template <typename Visitor>
  void visit_blocks(Visitor visit) const {
    for (const auto& [partition, stream] : streams_) {
      std::ranges::for_each(stream.blocks, visit);
    }
  }

  /// Gives each block a buffer of its own, which frees those of the flights.
  void copy_blocks();

  void clear();

  /// Sends no block to a primary in `paused_nodes`.
  void poll(const std::set<NodeId>& paused_nodes);

 private:
  struct Stream {
    KeyStreamId id;
    NodeId primary = NodeId::none;
    SendWindow window;
    std::vector<FlightBlock> blocks;  ///< Unacknowledged.

    [[nodiscard]] std::size_t count_sent_blocks() const {
      return window.get_sent() - window.get_acknowledged();
    }
  };

  void on_key_receipt(const Sender& sender, const KeyReceipt& message);
  void record_receipt(Stream& stream, const StreamReceipt& receipt);
  [[nodiscard]] bool awaits_receipt(const Stream& stream) const;
  void schedule_stream(const Stream& stream);
  void send_blocks(NodeId primary);
  void send_probes();
  void send_data(NodeId primary, KeyData data);

  MemberContext& context_;
  Messenger& messenger_;
  LocalHandler deliver_locally_;
  AcknowledgementHandler on_acknowledgement_;
  std::map<ShardId, Stream> streams_;
  std::map<NodeId, std::set<ShardId>> unsent_partitions_;  ///< By primary.
  PollBudget budget_;
  Time probe_check_time_{};
};

}  // namespace lifeline::detail
