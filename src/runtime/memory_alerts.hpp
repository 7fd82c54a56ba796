// A process that is killed for lack of memory cannot report that, so it sends an alert beforehand. If it then
// disappears, that counts as a task crash. See journal/memory-exhaustion.md.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "client/tool_messages.hpp"
#include "os/files.hpp"
#include "runtime/node_context.hpp"
#include "transport/transport.hpp"

namespace lifeline::detail {

/// Predicts from the growth of this process whether it is about to exhaust its memory.
class MemoryMonitor {
 public:
  /// Takes a sample if one is due, and returns the time of the next.
  Time poll(Time now);
  [[nodiscard]] bool is_exhaustion_near(Time now) const { return now < alert_end_time_; }

 private:
  std::int64_t resident_bytes_ = 0;  ///< When `available_bytes_` was read.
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
  /// The file `record_path`, unless that is empty, is a LivenessFile for the duration of each alert of this
  /// node.
  MemoryAlerts(Node& node, Transport& transport, NodeContext& context, std::filesystem::path record_path)
      : node_(&node), transport_(&transport), context_(&context), record_path_(std::move(record_path)) {}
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

  [[nodiscard]] bool is_filled_by_replicas() const;
  void set_alerting(bool is_alerting);

  Node* node_;
  Transport* transport_;
  NodeContext* context_;
  std::filesystem::path record_path_;
  /// Only the lock thread uses the value.
  std::shared_ptr<std::optional<LivenessFile>> record_ = std::make_shared<std::optional<LivenessFile>>();
  MemoryMonitor monitor_;
  bool is_alerting_ = false;
  bool is_caused_by_replicas_ = false;
  Time send_time_{};
  std::map<NodeId, ReceivedAlert> received_alerts_;  ///< The latest of each member.
  Address last_crashed_address_;                     ///< Empty until this node has reported a crash.
};

}  // namespace lifeline::detail
