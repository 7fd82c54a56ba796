#pragma once

#include <deque>
#include <map>
#include <memory>

#include "keys/key_routing.hpp"
#include "membership/failure_detector.hpp"
#include "replication/poll_budget.hpp"
#include "tasks/spawn_tracker.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

/// Sends the key records of this node's workers to their partitions, and keeps them until they are
/// acknowledged. A *flight* is a group of records that is routed at once, into one batch for each primary.
/// Inserting a record twice changes nothing, so all flights start again when the routing changes.
class KeySender {
 public:
  using Ticket = SpawnTracker::Ticket;

  /// `deliver_locally` gets the messages for this node, which then need no encoding.
  KeySender(MemberContext& context, Messenger& messenger, FailureDetector& detector, Workers& workers,
            std::function<void(KeyData)> deliver_locally);

  void on_view();
  void poll(Report& report);

  // SpawnTracker describes these.
  Ticket collect_records();
  Ticket add_records(RecordBlock block);
  [[nodiscard]] std::optional<RecordBlocks> list_unacknowledged_records(Ticket after, Ticket last,
                                                                        std::size_t max_bytes) const;
  [[nodiscard]] bool is_acknowledged(Ticket ticket) const { return ticket <= acknowledged_count_; }

  [[nodiscard]] bool is_empty() const { return flights_.empty() && queued_blocks_.empty(); }

  /// Whether the workers must pause, because the partitions do not keep up.
  [[nodiscard]] bool is_backlogged() const { return unacknowledged_bytes_ >= window_bytes_; }

 private:
  struct Flight {
    RecordBlocks blocks;
    std::size_t byte_count = 0;
    std::size_t open_batch_count = 1;  ///< 1 until it is routed.
    std::optional<Strand> strand;      ///< Flights are routed in parallel, since their order does not matter.
  };

  /// The unacknowledged batches for one primary. A deque keeps the addresses of its flights.
  struct Stream {
    SendWindow window;
    std::deque<std::pair<KeyBatch, Flight*>> batches;
  };

  void on_key_receipt(const Sender& sender, const KeyReceipt& message);
  void restart_flights();
  bool is_flight_due();
  void start_flight();
  void add_batches(Flight& flight, std::map<NodeId, KeyBatch> batches);
  void poll_stream(NodeId primary, Stream& stream);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  Workers& workers_;
  std::function<void(KeyData)> deliver_locally_;
  KeyStreamId stream_id_;
  std::shared_ptr<const KeyRouting> routing_;  ///< Null until a flight of this stream id needs it.
  std::deque<Flight> flights_;
  std::deque<RecordBlock> queued_blocks_;  ///< They follow the blocks of `flights_`.
  std::map<NodeId, Stream> streams_;
  PollBudget budget_;
  Ticket collected_count_ = 0;
  Ticket acknowledged_count_ = 0;
  std::size_t queued_bytes_ = 0;
  std::size_t unacknowledged_bytes_ = 0;
  std::size_t full_flight_bytes_ = 0;
  std::size_t window_bytes_ = 1;
  Time partial_flight_time_{};  ///< The earliest start of a flight that is not full.
  bool is_paused_ = false;
};

}  // namespace lifeline::detail
