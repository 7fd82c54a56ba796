#pragma once

#include <optional>
#include <vector>

#include "membership/messenger.hpp"
#include "wire/resource_usage.hpp"

namespace lifeline::detail {

/// A measurement of a node's link, by echoes of a fixed size on top of its other traffic.
struct LinkSpeed {
  Duration echo_time{};         ///< Until the first peer has answered. A lower bound while none has.
  double bytes_per_second = 0;  ///< Of all traffic meanwhile, in the busier direction.
};

struct SpeedSample {
  Duration duration{};
  /// The share of the time in which the process ran when it needed to. Empty if it hardly needed to.
  std::optional<double> cpu_share;
  /// Present during a link test, unless the link carried no traffic. It excludes this node's own CPU time.
  std::optional<LinkSpeed> link;
  std::optional<LinkSpeed> completed_link_test;  ///< Nothing is excluded from it.
  bool has_late_echo = false;                    ///< The link is in use, and a small echo was slow.
};

/// Measures the speed of this node's CPU and link, in one sample for each heartbeat.
class SpeedMeter {
 public:
  /// A link that returns a test's echo sooner is fast enough, whatever the speed of the others.
  static constexpr Duration min_slow_echo_time = std::chrono::milliseconds(100);

  /// Samples below this share vary widely, since time slices are uneven.
  static constexpr double min_ample_cpu_share = 0.25;

  SpeedMeter(MemberContext& context, Messenger& messenger);

  /// Returns a sample if one has ended. `choose_peers` returns the members that get the next small echo.
  std::optional<SpeedSample> poll(const std::function<std::vector<NodeId>()>& choose_peers);

  /// Makes sure that the next samples have a `cpu_share`, also on an idle node. Does nothing if a recent
  /// sample was below `min_ample_cpu_share`.
  void start_cpu_test();

  /// If a test is running, probes its peers and adds one of `peers`, since echoes can be lost and peers can
  /// fail. Starts no test if the network thread has recently begun to wait for a CPU.
  void start_link_test(std::vector<NodeId> peers);

  /// While `are_paused`, start_link_test() only ends a running test.
  void pause_link_tests(bool are_paused) { are_link_tests_paused_ = are_paused; }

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
  };

  void poll_tick();
  Reading take_reading();
  Echoes send_echoes(std::vector<NodeId> peers, std::size_t padding_size, const Reading& start);
  [[nodiscard]] bool is_answered(const Echoes& echoes) const;
  void add_link_speed(SpeedSample& sample, const Reading& reading);

  MemberContext& context_;
  Messenger& messenger_;
  Time tick_time_;
  Time frequent_tick_end_time_{};
  Time next_cpu_test_time_{};
  Time next_link_test_time_{};
  Time overload_start_time_{};
  Time overload_end_time_{};
  Duration stall_time_{};  ///< The sum of the delays of all ticks.
  Reading sample_start_;
  std::optional<Echoes> small_echo_;
  std::optional<Echoes> link_test_;
  bool are_link_tests_paused_ = false;
};

}  // namespace lifeline::detail
