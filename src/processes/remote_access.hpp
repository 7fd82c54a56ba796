#pragma once

#include <map>

#include "object_access/worker_access.hpp"
#include "processes/node_connection.hpp"
#include "processes/shared_memory.hpp"

namespace lifeline::detail {

/// The objects, as a worker process sees them. Calls and records go to the node's ObjectProxy. The process
/// has its own deferred updates, caches and decoded constants.
class RemoteAccess final : public WorkerAccess {
 public:
  RemoteAccess(NodeConnection& connection, OwnedDescriptor bound_cells, std::uint32_t worker_count);

  void begin_phase(const Phase& phase) override;
  Bytes take_deferred_updates() override;
  void start_call(const CallPointer& call, bool is_set_up) override;
  void wait_for_call(const Call& call) override { await_call(call, true); }
  void poll_call(const Call& call) override { await_call(call, false); }

  const BoundCell* load_bound(ObjectAddress address, TypeId type, Bytes (*encode_empty_record)()) override;
  Bytes get_cached_record(ObjectAddress address, RecordScope scope) override;
  void propose_record(ObjectAddress address, TypeId type, BytesView record) override;
  const CacheHandle* load_cache(ObjectAddress address, const void* type, const CacheLayout& layout) override;

 private:
  Bytes encode_updating_task(const Call& call);
  void await_call(const Call& call, bool is_blocking);

  /// Throws the exception that the request has caused in the node.
  ProxyReply ask_node(ObjectRequest request);

  NodeConnection* connection_;
  SharedBoundCells cells_;
  std::uint32_t worker_count_;
  std::map<std::pair<ObjectAddress, TypeId>, const BoundCell*> loaded_cells_;
  std::size_t sent_task_byte_count_ = 0;  ///< Since the last publication.
  std::uint64_t call_count_ = 0;
  boost::unordered_flat_map<std::uint64_t, CallPointer> pending_calls_;  ///< By call id.
  boost::unordered_flat_map<const Call*, std::uint64_t> call_ids_;
};

}  // namespace lifeline::detail
