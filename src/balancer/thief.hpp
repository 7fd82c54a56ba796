#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "balancer/lifeline_registry.hpp"
#include "balancer/messages.hpp"
#include "balancer/victim_selector.hpp"
#include "tasks/task_service.hpp"

namespace lifeline::detail {

/// Finds work for this node. It asks a few victims once its load is low, and registers on its lifelines if
/// the workers still run short. A busy node also asks for work: for thieves that it cannot serve, and to keep
/// the order of an ordered search.
class Thief {
 public:
  /// The load is above the watermark, and no worker needs work.
  struct Supplied {};

  /// It sends requests, which victims may refuse.
  struct Stealing {
    std::uint32_t remaining_attempt_count = 0;
    std::uint32_t failed_attempt_count = 0;
    bool is_early = false;  ///< No worker needed work at the latest request.
  };

  /// Its early requests have failed. It asks again once a worker needs work.
  struct RunningDown {};

  /// The requests for idle workers have failed. While they need work, it is registered on its lifelines.
  struct Waiting {};

  /// A phase has just begun, and another node is to send a share without a request.
  struct AwaitingShare {};

  using State = std::variant<Supplied, Stealing, RunningDown, Waiting, AwaitingShare>;

  Thief(MemberContext& context, Messenger& messenger, Workers& workers);

  void on_view();

  /// Follows on_view() if the view begins a phase. All requests and registrations lapse.
  void await_share(bool has_single_task);

  /// Until this time, nodes pass on shares of the phase without a request.
  [[nodiscard]] Time get_scatter_deadline() const { return scatter_deadline_; }

  /// Requires that the workers can exchange chunks. For `unserved_hop_count`, see
  /// Victim::find_unserved_hop_count.
  void poll(const std::vector<Supply>& supplies, std::optional<std::uint8_t> unserved_hop_count);

  /// Records that `node` is short of work itself.
  void record_request(NodeId node) { victims_.record_contact(node); }

  /// Records that this node has given chunks to another.
  void record_transfer();

  [[nodiscard]] const State& get_state() const { return state_; }

  /// Whether the workers are idle and no transfer is expected, so that the phase may be ending.
  [[nodiscard]] bool has_given_up() const { return has_given_up_; }

  /// The moving average of the time from a random request to its transfer.
  [[nodiscard]] Duration get_steal_latency() const { return steal_latency_; }

 private:
  struct Request {
    Time send_time{};
    Time deadline = never;  ///< `never` once it has passed.
  };

  void on_steal_refusal(const Sender& sender, const StealRefusal& refusal);
  void record_supply(const Supply& supply);
  void record_victim_load(std::uint64_t load);
  void record_failure();
  [[nodiscard]] std::size_t count_pending_requests() const;
  void poll_stealing(Stealing& stealing, const WorkerLoad& load, std::uint64_t pending_size);
  void poll_waiting();
  void send_request(std::uint64_t pending_size);
  void request_earlier_chunks(bool is_best_first);
  [[nodiscard]] std::uint32_t get_worker_count() const;
  [[nodiscard]] std::uint64_t get_watermark() const;
  [[nodiscard]] Duration get_reply_timeout() const;

  MemberContext& context_;
  Messenger& messenger_;
  Workers& workers_;
  LifelineRegistry lifelines_;
  VictimSelector victims_;
  State state_ = Waiting{};  ///< A joiner starts with its lifelines.
  bool has_given_up_ = false;
  /// The unanswered random requests, also after their timeout.
  std::map<NodeId, Request> requests_;
  /// Further attempts, while those tend to succeed. Each registration on a lifeline causes a transfer, also
  /// after the need has ended.
  std::uint32_t extra_attempt_count_ = 0;
  /// A joiner may have a single lifeline, which may be a joiner too. Until its first chunk it retries sooner,
  /// this many times.
  std::uint32_t joiner_retry_count_ = 6;
  Time supply_time_{};    ///< Of the latest chunks.
  Time retry_time_{};     ///< For a node without lifelines.
  double mean_load_ = 0;  ///< A moving average of the victims' Workers::get_pending_size.
  Duration steal_latency_ = std::chrono::milliseconds(10);
  std::uint64_t phase_index_ = 0;
  Time phase_start_time_;  ///< On this node.
  Time order_request_time_{};
  Time scatter_deadline_{};
};

}  // namespace lifeline::detail
