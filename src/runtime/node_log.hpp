#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "node/node.hpp"
#include "os/background_thread.hpp"
#include "os/files.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// What a node reports when it gives up its id. The peaks and the CPU time cover the whole process so far.
struct NodeStatistics {
  NodeStatus status;
  std::uint64_t peak_connection_count = 0;
  std::uint64_t peak_resident_bytes = 0;
  Duration network_thread_cpu_time{};
  Duration longest_network_pause{};  ///< In this run. See EventLoop::get_longest_pause.
};

struct Event {
  std::string name;
  std::string detail;
  NodeId node_id = NodeId::none;
  Epoch epoch = 0;
  std::uint64_t unix_time_ns = 0;
  std::optional<NodeStatistics> statistics;
};

/// A node's event log and standard error. Each has its own thread, so a full pipe or a stalled disk blocks no
/// caller: lines are dropped once too many wait. Each line is one write, so processes can share a file.
class NodeLog {
 public:
  /// An empty `event_log_path` disables the event log. Throws ArgumentError if it cannot be opened.
  explicit NodeLog(const std::filesystem::path& event_log_path);

  void write_event(Event event);
  void write_diagnostic(std::string_view message);

  /// Waits for the pending lines, but not for a file that blocks.
  void flush_lines();

 private:
  std::optional<FileDescriptor> event_file_;
  BackgroundThread event_thread_;
  BackgroundThread diagnostic_thread_;
};

}  // namespace lifeline::detail
