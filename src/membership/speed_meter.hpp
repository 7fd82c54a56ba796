#pragma once

#include <optional>
#include <vector>

#include "membership/messenger.hpp"
#include "wire/resource_usage.hpp"

namespace lifeline::detail {

/// A measurement of a node's link.
struct LinkSpeed {
  Duration echo_time{};         ///< Until the first peer has answered. A lower bound while none has.
  double bytes_per_second = 0;  ///< Of all traffic, in the busier direction.
};

struct SpeedSample {
  Duration duration{};
  /// The share of the time in which the process ran when it needed to. Empty if it hardly needed to.
  std::optional<double> cpu_share;
  /// Present if the job's traffic has saturated the link: the empty echoes of all peers were slow, apart from
  /// this node's own CPU time. Its rate is then the link's speed.
  std::optional<LinkSpeed> saturated_link;
  /// The share of the time in which the process could not have handled more, for lack of CPU time.
  double utilization = 0;
  double bytes_per_second = 0;         ///< Sent and received.
  std::optional<LinkSpeed> link_test;  ///< The latest one, until the next may start.
};

/// Measures the speed of this node's CPU and link, in one sample for each heartbeat.
class SpeedMeter {
 public:
  /// A link that returns an empty echo sooner is not saturated.
  static constexpr Duration min_slow_echo_time = std::chrono::milliseconds(50);

  /// Samples below this share vary widely, since time slices are uneven.
  static constexpr double min_ample_cpu_share = 0.25;

  SpeedMeter(MemberContext& context, Messenger& messenger);

  /// Returns a sample if one has ended. `choose_peers` returns the members that get the next empty echoes.
  std::optional<SpeedSample> poll(const std::function<std::vector<NodeId>()>& choose_peers);

  /// Makes sure that the next samples have a `cpu_share`, also on an idle node. Does nothing if a recent
  /// sample was below `min_ample_cpu_share`.
  void start_cpu_test();

  /// Tests the link in the next sample, unless it is loaded or was tested recently.
  void request_link_test() { is_link_test_requested_ = true; }

 private:
  struct Reading {
    Time time{};
    ResourceUsage usage;
    Duration stall_time{};
  };

  /// Concurrent echoes, of which the first answer counts, so that a slow peer does not.
  struct Echoes {
    Reading start;
    std::vector<NodeId> peers;
    std::optional<Reading> end;
    bool has_all_peers = false;  ///< Otherwise one peer stands for all, and cannot show a saturation.
    bool precedes_test = false;
  };

  void poll_tick();
  Reading take_reading();
  Echoes send_echoes(std::vector<NodeId> peers, std::size_t padding_size, const Reading& start);
  void send_empty_echoes(std::vector<NodeId> peers, bool was_late, const Reading& start);
  [[nodiscard]] std::optional<NodeId> poll_first_answer(std::optional<Echoes>& echoes);
  void poll_echoes();
  [[nodiscard]] static Duration get_network_delay(const Echoes& echoes, const Reading& reading);

  MemberContext& context_;
  Messenger& messenger_;
  Time tick_time_;
  Time frequent_tick_end_time_{};
  Time next_cpu_test_time_{};
  Time next_link_test_time_{};
  LinkSpeed last_saturation_;  ///< Of the latest sample with late echoes.
  Time saturation_end_time_{};
  Duration stall_time_{};  ///< The sum of the delays of all ticks.
  Reading sample_start_;
  std::optional<Echoes> empty_echoes_;
  std::optional<Echoes> link_test_;
  std::optional<LinkSpeed> link_test_result_;
  bool is_link_test_requested_ = false;
};

}  // namespace lifeline::detail
