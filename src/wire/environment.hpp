#pragma once

#include <ranges>
#include <string_view>

#include "wire/executor.hpp"
#include "wire/resource_usage.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {

/// Everything that the protocol layers need from the outside. The runtime implements it with sockets and the
/// system clock, and the simulator with models of them. No function may call back into the node.
class Environment {
 public:
  virtual ~Environment() = default;

  [[nodiscard]] virtual Time get_time() const = 0;

  /// Queues `message` without blocking. It may be lost, duplicated, delayed or reordered.
  virtual void send(const Address& address, Bytes message, Lane lane) = 0;

  /// Like send(), for a message whose large values are `splices`. The default copies them into the message.
  virtual void send_spliced(const Address& address, Bytes message, const Splices& splices, Lane lane) {
    for (const Splice& splice : std::views::reverse(splices)) {
      message.insert(splice.offset, splice.bytes.get_view());
    }
    send(address, std::move(message), lane);
  }

  /// Outlives the node.
  virtual Executor& get_executor() { return get_inline_executor(); }

  virtual ResourceUsage read_usage() { return {}; }

  /// Keeps one thread runnable for `duration`, so that read_usage() shows the CPU share of an idle process.
  virtual void start_cpu_load(Duration /*duration*/) {}

  /// Records an entry of the event log, such as "joined". `detail` is free text and may be empty.
  virtual void log_event(std::string_view event, std::string_view detail) = 0;

  /// Reports that a rare protocol branch ran, so that a simulator scenario can assert that it reached it.
  virtual void trace_branch(std::string_view /*branch*/) {}
};

}  // namespace lifeline::detail
