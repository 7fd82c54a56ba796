#pragma once

#include <functional>
#include <ranges>
#include <string>

#include "topology/planner.hpp"

namespace lifeline::detail {

/// Applies the planner's views to a cluster in which every copy and every drain completes at once.
class PlannedCluster {
 public:
  /// `get_rack(process_number)` names the failure domain of each process.
  explicit PlannedCluster(std::function<std::string(std::uint32_t)> get_rack =
                              [](std::uint32_t) { return ""; })
      : get_rack_(std::move(get_rack)), view_(planner_.make_first_view(RunId{1}, make_process())) {}

  /// Starts from `restored`, on processes with `memory_limit_bytes` each.
  PlannedCluster(const RestoredShards& restored, std::uint64_t memory_limit_bytes)
      : get_rack_([](std::uint32_t) { return ""; }),
        memory_limit_bytes_(memory_limit_bytes),
        view_(planner_.make_first_view(RunId{1}, make_process(), restored)) {}

  /// Applies to the processes that are made from now on.
  void set_memory_limit(std::uint64_t bytes) { memory_limit_bytes_ = bytes; }

  [[nodiscard]] const View& get_view() const { return view_; }

  ProcessInfo make_process() {
    const std::uint32_t number = ++process_count_;
    return {.nonce = ProcessNonce{number},
            .worker_count = 4,
            .host = "host" + std::to_string(number),
            .failure_domain = get_rack_(number),
            .memory_limit_bytes = memory_limit_bytes_};
  }

  void join_nodes(std::size_t count, const std::set<NodeId>& silent_nodes = {}) {
    ViewRequests requests{.silent_nodes = silent_nodes, .last_established_id = view_.last_node_id};
    for (std::size_t index = 0; index < count; ++index) {
      const ProcessInfo process = make_process();
      requests.joins[process.nonce] = process;
    }
    apply_requests(requests);
  }

  /// Grows to `peak_count` nodes, and then lets all but the oldest `final_count` leave.
  void resize_through_peak(std::size_t peak_count, std::ptrdiff_t final_count) {
    join_nodes(peak_count - view_.members.size());
    settle_view();
    ViewRequests requests;
    for (const Member& member : std::views::drop(view_.members, final_count)) {
      requests.leaves.insert(member.id);
    }
    apply_requests(requests);
    settle_view();
  }

  /// Returns whether the view changed.
  bool apply_requests(ViewRequests requests) {
    requests.voters = planner_.choose_voters(view_, [&](NodeId id) {
      return !requests.leaves.contains(id) &&
             std::ranges::count(requests.evictions, id, &Eviction::node) == 0;
    });
    if (requests.voters.empty()) {
      requests.voters = view_.voters;
    }
    const View previous = std::exchange(view_, apply_delta(view_, planner_.plan_delta(view_, requests)));
    return view_.members != previous.members || view_.shards != previous.shards ||
           view_.voters != previous.voters;
  }

  /// Completes every load, promotes every learner and deletes every retiring shard until the view is stable.
  /// Returns the number of views that this took, at most 50.
  int settle_view(const std::set<NodeId>& silent_nodes = {}) {
    int view_count = 0;
    while (view_count < 50 && complete_moves([] { return true; }, silent_nodes)) {
      ++view_count;
    }
    return view_count;
  }

  /// One view of settle_view(), for the shards for which `is_complete` returns true. Returns false if the
  /// view is stable.
  bool complete_moves(const std::function<bool()>& is_complete, const std::set<NodeId>& silent_nodes = {}) {
    ViewRequests requests{.silent_nodes = silent_nodes};
    bool has_pending_move = false;
    for (const ShardConfig& shard : view_.shards) {
      if (!is_complete()) {
        has_pending_move |= shard.is_retiring() || shard.loader != NodeId::none || !shard.learners.empty();
        continue;
      }
      if (shard.is_pending) {
        requests.ready_shards.insert(shard.id);
      }
      if (shard.is_retiring()) {
        requests.deletions[shard.id] = {};
      }
      if (shard.loader != NodeId::none) {
        requests.loaded_shards.insert({.shard = shard.id, .loader = shard.loader});
      }
      for (const Learner& learner : shard.learners) {
        requests.promotions.insert({.shard = shard.id, .version = shard.version, .learner = learner.node});
      }
    }
    return apply_requests(requests) || has_pending_move;
  }

 private:
  Planner planner_{3};
  std::function<std::string(std::uint32_t)> get_rack_;
  std::uint32_t process_count_ = 0;
  std::uint64_t memory_limit_bytes_ = unlimited_memory_bytes;
  View view_;
};

}  // namespace lifeline::detail
