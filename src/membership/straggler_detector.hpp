#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "membership/capacity_test.hpp"
#include "membership/failure_detector.hpp"
#include "membership/speed_meter.hpp"

namespace lifeline::detail {

/// Asks a member to measure its own speed. It replies at the end of its current sample.
struct SpeedRequest {
  static constexpr MessageType type = MessageType::speed_request;
  static constexpr Lane lane = Lane::control;
  bool tests_cpu = false;
  bool tests_link = false;
};

struct SpeedReply {
  static constexpr MessageType type = MessageType::speed_reply;
  static constexpr Lane lane = Lane::control;
  std::optional<double> cpu_share;
  std::optional<LinkSpeed> link;  ///< Of a recent test. A saturated link has none.
};

/// Decides whether this node stays far behind its neighbors. A node whose own measurement looks slow asks
/// some neighbors to make the same one at the same time, so a cluster that is slow as a whole has no
/// straggler. See journal/stragglers.md.
class StragglerDetector {
 public:
  StragglerDetector(MemberContext& context, Messenger& messenger, const FailureDetector& detector,
                    std::function<std::uint32_t()> count_running_workers);

  /// Returns the sample of this node's speed that has just ended, if any.
  std::optional<SpeedSample> poll();
  void count_received_message() { ++sample_message_count_; }

  /// Has a value, for good, once this node is a straggler.
  [[nodiscard]] const std::optional<std::string>& get_cause() const { return cause_; }

 private:
  /// Consecutive samples that look slow.
  struct Streak {
    std::uint32_t sample_count = 0;
    Duration duration{};

    void add_sample(Duration sample_duration, bool is_slow);
  };

  struct Comparison {
    std::map<NodeId, SpeedReply> replies;  ///< Has a key for each neighbor that is asked.
    Streak cpu;
    Streak link;
    /// The latest samples of `link` in which most neighbors were responsive. In an outage, echoes are late
    /// too.
    std::uint32_t answered_sample_count = 0;
    std::uint32_t running_worker_sum = 0;  ///< Over the samples of `link`.
    Duration cpu_time{};                   ///< The CPU shares of `cpu`, each times its sample's duration.
    double link_bytes = 0;                 ///< That the link has carried during `link`.
    double link_message_count = 0;         ///< Received during `link`.
    /// The median of the neighbors' tests that had ended before the current sample began.
    LinkSpeed neighbor_link{.echo_time = never};
  };

  void on_request(const Sender& sender, const SpeedRequest& request);
  void on_reply(const Sender& sender, const SpeedReply& reply);
  [[nodiscard]] std::vector<NodeId> choose_peers() const;
  void continue_comparison(const SpeedSample& sample);
  void add_link_sample(const SpeedSample& sample);
  void postpone_comparison();
  [[nodiscard]] bool is_pair() const { return context_.get_view().members.size() == 2; }
  [[nodiscard]] std::optional<NodeId> find_only_other_voter() const;
  [[nodiscard]] std::optional<double> get_saturated_rate() const;
  void start_capacity_test_if_pair_waits();
  void poll_capacity_test();
  [[nodiscard]] bool has_lasted(const Streak& streak, int period_count) const;
  [[nodiscard]] std::optional<std::string> find_cpu_cause() const;
  [[nodiscard]] std::optional<std::string> find_link_cause(Duration echo_time) const;
  [[nodiscard]] Duration get_period() const;

  MemberContext& context_;
  Messenger& messenger_;
  const FailureDetector& detector_;
  std::function<std::uint32_t()> count_running_workers_;
  SpeedMeter meter_;
  std::uint32_t sample_message_count_ = 0;
  std::set<NodeId> requesters_;
  std::optional<Comparison> comparison_;
  std::optional<CapacityTest> capacity_test_;  ///< Follows the comparison in a job of two nodes.
  Time next_comparison_time_{};
  Duration comparison_interval_{};  ///< Grows while this node is slow, and so are its neighbors.
  std::optional<std::string> cause_;
};

}  // namespace lifeline::detail
