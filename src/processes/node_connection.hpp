#pragma once

#include <optional>

#include "os/crash_handler.hpp"
#include "processes/channel.hpp"
#include "processes/messages.hpp"
#include "processes/template_server.hpp"

namespace lifeline::detail {

/// What a template and a worker process have in common: a channel to the node, which also learns of crashes.
/// A process uses only its latest instance.
class NodeConnection {
 public:
  /// Also makes the process adopt its orphaned descendants, and survive the signals that ask a node to leave
  /// or to suspend, since a workload manager and a terminal send those to all processes.
  NodeConnection(OwnedDescriptor socket, const ProcessHooks& hooks);

  [[nodiscard]] Channel& get_channel() { return channel_; }

  void send_message(ChildMessage::Content content);

  /// Requires that an exception of user code is being handled. A std::bad_alloc ends the process.
  void send_current_exception(const TaskOrigin* origin, bool is_loading);

  /// Throws if the hooks refuse the state that the tasks have left.
  void verify_state() const;

  /// Writes what user code has printed. With `includes_files`, also flushes the other streams of stdio.
  void flush_output(bool includes_files) const;

  /// The handler of a template must not exist at its fork.
  void remove_crash_handler() { crash_handler_.reset(); }

  [[noreturn]] void exit_normally() const;

 private:
  Channel channel_;
  const ProcessHooks* hooks_;
  std::optional<CrashHandler> crash_handler_;
};

}  // namespace lifeline::detail
