// A process that is killed for lack of memory cannot report that, so it sends an alert beforehand. If it then
// disappears and its tasks have caused the growth, that counts as a task crash. It is a certain
// one only if the process was at its limit. If its replicas have caused the growth, it counts only against a
// run that is lost. See journal/memory-exhaustion.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "client/tool_messages.hpp"
#include "os/files.hpp"
#include "runtime/memory_history.hpp"
#include "runtime/node_context.hpp"
#include "storage/recovery_files.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

/// Predicts from the growth of this process whether it is about to exhaust its memory.
class MemoryMonitor {
 public:
  /// Takes a sample if one is due, and returns the time of the next.
  Time poll(const Node& node, Time now);

  /// Returns nothing unless the exhaustion is near.
  [[nodiscard]] std::optional<MemoryConsumer> find_consumer(Time now) const {
    return now < alert_end_time_ ? std::optional(consumer_) : std::nullopt;
  }

  /// Whether tasks have used up almost all of the memory, so that a death is hardly a coincidence.
  [[nodiscard]] bool is_at_limit(Time now) const {
    return is_at_limit_ && find_consumer(now) == MemoryConsumer::tasks;
  }

  /// Whether tasks have gone on growing above a limit at which the kernel only stalls the
  /// process.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  void record_change(const Node& node, Time now, std::int64_t resident_bytes);

  MemoryHistory history_;
  MemoryConsumer consumer_ = MemoryConsumer::tasks;  ///< Of the growth that has set `alert_end_time_`.
  std::int64_t resident_bytes_ = 0;                  ///< When `available_bytes_` was read.
  std::int64_t available_bytes_ = 0;
  std::int64_t baseline_bytes_ = 0;  ///< Resident one to two growth windows ago.
  std::int64_t next_baseline_bytes_ = 0;
  Time baseline_time_{};
  Time sample_time_{};
  Time alert_end_time_{};
  Time last_sample_time_{};
  Time throttling_time_ = never;             ///< Since when every reading has shown is_memory_throttled().
  std::int64_t throttling_start_bytes_ = 0;  ///< Resident at `throttling_time_`.
  bool is_at_limit_ = false;
  bool is_stalled_ = false;
};

/// Sends this node's alerts to the voters and to the job directory, and judges the alerts of other nodes.
class MemoryAlerts {
 public:
  /// In a shared job directory, each alert of this node is a LivenessFile of `run_number` and `nonce`.
  MemoryAlerts(Node& node, Transport& transport, NodeContext& context, std::uint32_t run_number,
               ProcessNonce nonce)
      : node_(&node), transport_(&transport), context_(&context), run_number_(run_number), nonce_(nonce) {}
  ~MemoryAlerts();
  MemoryAlerts(const MemoryAlerts&) = delete;
  MemoryAlerts& operator=(const MemoryAlerts&) = delete;

  /// Returns the time of the next call.
  Time poll(Time now);
  void on_alert(const MemoryAlert& alert);
  void on_connection_lost(const Address& address);
  /// Returns whether it has made a request of the node, which then needs a poll.
  bool on_view_change(const View& view);

 private:
  struct ReceivedAlert {
    ProcessInfo process;
    Time time{};
    bool is_at_limit = false;
    bool has_lost_connection = false;  ///< Since this alert.
  };

  void report_death(const ReceivedAlert& alert);
  void set_alert(std::optional<MemoryConsumer> consumer);
  void set_limit_flag(bool is_at_limit);

  using Record = std::shared_ptr<std::optional<LivenessFile>>;  ///< Only the lock thread uses the value.
  void replace_record(const Record& record, std::optional<std::filesystem::path> path);

  Node* node_;
  Transport* transport_;
  NodeContext* context_;
  std::uint32_t run_number_;
  ProcessNonce nonce_;
  Record alert_record_ = std::make_shared<std::optional<LivenessFile>>();
  Record limit_record_ = std::make_shared<std::optional<LivenessFile>>();
  MemoryMonitor monitor_;
  std::optional<MemoryConsumer> consumer_;  ///< Of the current alert.
  bool is_at_limit_ = false;
  bool has_certain_crash_ = false;  ///< A member has disappeared at its limit.
  Time send_time_{};
  std::map<NodeId, ReceivedAlert> received_alerts_;  ///< The latest of each member.
  std::deque<ReceivedAlert> silent_members_;         ///< Evicted during an alert, with intact connections.
  Address last_crashed_address_;                     ///< Empty until this node has reported a crash.
};

}  // namespace lifeline::detail
