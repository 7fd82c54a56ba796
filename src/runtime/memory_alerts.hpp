// A process that is killed for lack of memory cannot report that, so it sends an alert beforehand. If it then
// disappears and its tasks have caused the growth, that counts as a task crash. If its replicas have, it
// counts only against a run that is lost. See journal/memory-exhaustion.md.
#pragma once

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

 private:
  MemoryHistory history_;
  MemoryConsumer consumer_ = MemoryConsumer::tasks;  ///< Of the growth that has set `alert_end_time_`.
  std::int64_t resident_bytes_ = 0;                  ///< When `available_bytes_` was read.
  std::int64_t available_bytes_ = 0;
  std::int64_t baseline_bytes_ = 0;  ///< Resident one to two growth windows ago.
  std::int64_t next_baseline_bytes_ = 0;
  Time baseline_time_{};
  Time sample_time_{};
  Time alert_end_time_{};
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
  /// Returns whether it has made a request of the node, which then needs a poll.
  bool on_view_change(const View& view);

 private:
  struct ReceivedAlert {
    ProcessInfo process;
    Time time{};
  };

  void set_alert(std::optional<MemoryConsumer> consumer);

  Node* node_;
  Transport* transport_;
  NodeContext* context_;
  std::uint32_t run_number_;
  ProcessNonce nonce_;
  /// Only the lock thread uses the value.
  std::shared_ptr<std::optional<LivenessFile>> record_ = std::make_shared<std::optional<LivenessFile>>();
  MemoryMonitor monitor_;
  std::optional<MemoryConsumer> consumer_;  ///< Of the current alert.
  Time send_time_{};
  std::map<NodeId, ReceivedAlert> received_alerts_;  ///< The latest of each member.
  Address last_crashed_address_;                     ///< Empty until this node has reported a crash.
};

}  // namespace lifeline::detail
