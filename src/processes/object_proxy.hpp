#pragma once

#include <map>
#include <optional>
#include <vector>

#include "processes/messages.hpp"
#include "processes/shared_memory.hpp"

namespace lifeline::detail {

/// Performs the requests of a worker process's RemoteAccess on the service of the node's thread.
class ObjectProxy {
 public:
  /// `access` may be null if the process makes no request.
  ObjectProxy(ObjectAccess* access, SharedBoundCells& cells) : access_(access), cells_(&cells) {}

  /// Returns nothing for a request that has no reply.
  std::optional<ProxyReply> serve_request(ObjectRequest request);

  /// Copies the node's bounds to the process. A cell that lags only prunes less, so of many records, each
  /// call takes the next part.
  void update_cells();

  /// Whether the process may have changed an object since the last call.
  bool take_change_flag() { return std::exchange(has_changed_objects_, false); }

  /// While a request is served: that task's encoding, if the process has sent it.
  [[nodiscard]] const Bytes& get_running_task() const { return running_task_; }

  /// Waits for the calls of a process that has ended, because their callbacks use the service.
  void finish_calls();

 private:
  void start_call(StartCall request);
  ProxyReply make_reply(const AwaitCall& request);
  ProxyReply make_reply(const LoadBound& request);
  ProxyReply make_reply(const ReadRecord& request);
  ProxyReply make_reply(const ProposeRecord& request);
  void update_cell(std::size_t index);
  void update_cell_of(const ObjectAddress& address);

  ObjectAccess* access_;
  SharedBoundCells* cells_;
  std::vector<const BoundCell*> source_cells_;         ///< By the index of their copies.
  std::map<ObjectAddress, std::size_t> cell_indices_;  ///< By the address without its home.
  std::size_t next_cell_index_ = 0;
  std::map<std::uint64_t, CallPointer> pending_calls_;  ///< By call id.
  Bytes running_task_;
  bool has_changed_objects_ = false;
};

}  // namespace lifeline::detail
