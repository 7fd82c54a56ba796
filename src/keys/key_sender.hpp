#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "keys/key_routing.hpp"
#include "keys/key_streams.hpp"
#include "membership/messages.hpp"
#include "membership/pool_requester.hpp"
#include "tasks/spawn_tracker.hpp"
#include "tasks/workers.hpp"

namespace lifeline::detail {

/// Sends the key records of this node's workers to their partitions, and keeps them until they are
/// acknowledged. A *flight* is a group of records that is routed at once, into one block for each partition.
class KeySender {
 public:
  using Ticket = SpawnTracker::Ticket;

  KeySender(MemberContext& context, Messenger& messenger, Workers& workers,
            KeyStreams::LocalHandler deliver_locally);

  void on_view();

  /// No block travels from or to a node in `paused_nodes`.
  void poll(Report& report, const std::set<NodeId>& paused_nodes);

  // SpawnTracker describes these.
  Ticket collect_records();
  Ticket add_records(RecordBlock block);
  [[nodiscard]] std::optional<RecordBlocks> list_unacknowledged_records(Ticket after, Ticket last,
                                                                        std::size_t max_bytes) const;
  [[nodiscard]] bool is_acknowledged(Ticket ticket) const;

  [[nodiscard]] bool is_empty() const { return flights_.empty() && queued_blocks_.empty(); }

  /// Whether the workers must pause, because the partitions do not keep up.
  [[nodiscard]] bool is_backlogged() const;

 private:
  struct Flight {
    Ticket last_ticket = 0;
    Time start_time{};
    std::size_t unacknowledged_bytes = 0;
    std::size_t buffer_bytes = 0;  ///< The memory that any of its blocks keeps allocated.
  };

  /// Jobs run in parallel, since the order of records does not matter.
  struct RoutingJob {
    Ticket flight_id = 0;
    RecordBlocks blocks;
    std::shared_ptr<const KeyRouting> routing;
    std::optional<RoutedBlocks> result;
    std::optional<Strand> strand;
  };

  [[nodiscard]] Ticket get_first_queued_ticket() const {
    return collected_count_ - queued_blocks_.size() + 1;
  }
  void discard_records();
  bool is_flight_due();
  void start_flight();
  void start_routing(Ticket flight_id, RecordBlocks blocks);
  void finish_routing(RoutingJob& job);
  void on_acknowledgement(const FlightBlock& block);

  MemberContext& context_;
  const FlowControl& flow_control_;
  Workers& workers_;
  KeyStreams streams_;
  PoolRequester pool_requester_{context_};
  std::uint64_t phase_index_ = 0;
  std::size_t partition_count_ = 0;
  std::shared_ptr<const KeyRouting> routing_;  ///< Null until a flight needs it after the latest split.
  std::map<Ticket, Flight> flights_;           ///< The id of a flight is its first ticket.
  std::list<RoutingJob> routing_jobs_;
  std::deque<RecordBlock> queued_blocks_;  ///< They follow the blocks of `flights_`.
  Ticket collected_count_ = 0;
  std::size_t queued_bytes_ = 0;
  std::size_t unacknowledged_bytes_ = 0;  ///< Including `queued_bytes_`.
  std::size_t buffer_bytes_ = 0;          ///< Of all flights.
  std::size_t full_flight_bytes_ = 0;
  std::size_t window_bytes_ = 1;
  Time last_flight_time_{};
  Time partial_flight_time_{};  ///< The earliest start of a flight that is not full.
};

}  // namespace lifeline::detail
