#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "membership/failure_detector.hpp"
#include "tasks/task_service.hpp"

namespace lifeline::detail {

/// Asks for the combined result of `shards`. Repeated until it is answered.
struct ResultRequest {
  static constexpr MessageType type = MessageType::result_request;
  static constexpr Lane lane = Lane::control;
  std::uint64_t phase_index = 0;
  std::uint64_t number = 0;  ///< Unique for its sender.
  std::set<ShardId> shards;
};

struct ResultReply {
  static constexpr MessageType type = MessageType::result_reply;
  static constexpr Lane lane = Lane::control;
  std::uint64_t number = 0;
  ValueHandle result;  ///< The requester downloads it from the sender.
};

/// Combines the results of a completed phase that are too large for a wave. They no longer change, so unlike
/// a wave a collection outlives views, and a departure repeats only the departed node's part.
///
/// A node reads the requested shards of which it is primary, and divides the others among their primaries
/// along a tree. The root does not merge the parts that it receives, since the user's result is decoded from
/// them directly.
class ResultCollector {
 public:
  ResultCollector(MemberContext& context, Messenger& messenger, FailureDetector& detector,
                  Replication& replication, ValueService& values, const Application& application);

  void on_view();
  void poll();

  /// Starts the collection from all task shards, or returns the one or more parts of its result. The current
  /// phase must be complete.
  std::optional<std::vector<SharedBytes>> poll_result_parts();

 private:
  struct Delegation {
    NodeId node = NodeId::none;
    ResultRequest request;
    Time retry_time{};
    std::optional<Value> result;  ///< Set by the reply.
  };

  struct Collection {
    std::set<ShardId> unassigned_shards;
    std::map<std::uint64_t, Delegation> delegations;  ///< By request number.
    std::vector<SharedBytes> parts;                   ///< Those that are not empty, and not in `accumulator`.
    std::unique_ptr<ResultAccumulator> accumulator;
    PendingValue<SharedBytes> encoding;
    PendingValue<Value> pending_reply;
    std::optional<Value> reply;
  };

  /// The requester and its request number.
  using CollectionKey = std::pair<NodeId, std::uint64_t>;

  void on_request(const Sender& sender, ResultRequest request);
  void on_reply(const Sender& sender, const ResultReply& reply);
  /// Returns whether all parts have arrived.
  bool poll_parts(Collection& collection);
  /// Returns the combination of all parts once it is encoded.
  std::optional<SharedBytes> poll_combined_result(Collection& collection);
  /// Returns the result of `delegation` once it has arrived.
  std::optional<SharedBytes> poll_delegation(Delegation& delegation);
  void assign_shards(Collection& collection);
  static void add_part(Collection& collection, SharedBytes part);
  void send_reply(const CollectionKey& key, const Collection& collection);

  MemberContext& context_;
  Messenger& messenger_;
  FailureDetector& detector_;
  Replication& replication_;
  ValueService& values_;
  const Application& application_;
  std::uint64_t phase_index_ = 0;
  std::uint64_t last_number_ = 0;
  std::map<CollectionKey, Collection> collections_;
};

}  // namespace lifeline::detail
