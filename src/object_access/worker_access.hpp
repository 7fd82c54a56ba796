#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "object_access/call_window.hpp"
#include "object_access/confirmation_log.hpp"
#include "object_access/constant_collector.hpp"
#include "object_access/creation_log.hpp"
#include "object_access/spin_waiter.hpp"
#include "objects/gateway.hpp"
#include "objects/node_caches.hpp"

namespace lifeline::detail {

/// Bounds the time that large tasks with many updates spend on their own hashes, in each publication.
inline constexpr std::size_t max_hashed_byte_count = std::size_t{256} << 10U;

/// Connects one worker to its process's gateway.
class WorkerAccess : public ObjectAccess {
 public:
  /// Only the workers of a node may share `caches`, since only their phases have an `execution_number`.
  explicit WorkerAccess(std::shared_ptr<ObjectGateway> gateway,
                        std::shared_ptr<NodeCaches> caches = std::make_shared<NodeCaches>())
      : gateway_(std::move(gateway)), process_caches_(std::move(caches)) {}

  void begin_phase(const Phase& phase) override;
  void set_cache_epoch(std::uint64_t cache_epoch) override;
  PhaseOutcome run_set_up(const Phase& phase, const std::function<PhaseOutcome()>& set_up) override;
  Bytes take_deferred_updates() override;
  [[nodiscard]] bool has_confirmations() const override { return !confirmations_.is_empty(); }
  std::uint64_t take_wait_ns() override { return std::exchange(wait_ns_, 0); }
  void set_wait_listener(WaitListener& listener) override { wait_listener_ = &listener; }

  void start_call(const CallPointer& call, bool is_set_up) override;
  void wait_for_call(const Call& call) override;

  const BoundCell* load_bound(ObjectAddress address, TypeId type, Bytes (*encode_empty_record)()) override;
  Bytes get_cached_record(ObjectAddress address, RecordScope scope) override;
  void propose_record(ObjectAddress address, TypeId type, BytesView record) override;
  const void* load_constant(ObjectAddress address, TypeId type, std::uint32_t chunk_count,
                            ConstantDecoder decode_constant) override;
  const CacheHandle* load_cache(ObjectAddress address, const void* type, const CacheLayout& layout) override;
  PageLookup find_paged_entry(const ObjectKey& key, TypeId type, Bytes& entry) override;

  /// Present while set-up code runs.
  std::optional<ConstantCollector>& get_constant_collector() { return constant_collector_; }

  /// Makes this a context for Caller.
  CallExecutor& get_executor() { return *this; }

 protected:
  struct CacheScope {
    std::shared_ptr<NodeCaches> caches;
    std::uint64_t generation = 0;
    std::uint64_t entry_generation = 0;  ///< Of CacheLifetime::tables.
  };

  [[nodiscard]] ObjectGateway& get_gateway() const { return *gateway_; }

  /// Returns bytes that identify the running task in each of its executions, or none if its bag has no such.
  [[nodiscard]] virtual Bytes encode_running_task() const;

  /// Improves the bound of this worker alone. Requires an earlier load_bound().
  void add_own_record(ObjectAddress address, BytesView record);

  /// Returns the previous scope. The worker must have no deferred updates.
  CacheScope exchange_cache_scope(CacheScope scope);

 private:
  class BlockingScope;

  /// Returns whether the node's pages have completed `call`.
  bool complete_from_pages(Call& call);
  void submit_set_up_call(const CallPointer& call);
  void track_creation(const CallPointer& call);
  void track_provisional_value(Call& call);
  void track_uncommitted_update(Call& call);
  /// Precedes every addition to `confirmations_`.
  void announce_confirmation();
  void record_wait(std::chrono::steady_clock::time_point start_time);
  void limit_pending_calls(const CallPointer& call, std::size_t argument_bytes);

  std::shared_ptr<ObjectGateway> gateway_;
  std::shared_ptr<NodeCaches> process_caches_;  ///< Hold those of CacheLifetime::process in every scope.
  CacheScope cache_scope_{.caches = process_caches_};
  PageCache::Reader page_reader_{gateway_->get_page_cache()};
  std::uint64_t cache_epoch_ = 0;
  std::map<NodeCaches::Name, std::pair<std::shared_ptr<const CachePartition>, CacheHandle>> open_caches_;
  CallWindow window_;
  SpinWaiter spin_waiter_;
  WaitListener* wait_listener_ = nullptr;
  bool is_blocking_ = false;
  std::uint64_t generation_ = 0;
  std::optional<Proposer> proposer_;
  ConfirmationLog confirmations_;
  CreationLog creations_;
  struct NextPublication {
    std::uint64_t id = 0;
    std::size_t hashed_byte_count = 0;
  };
  std::optional<NextPublication> next_publication_;  ///< From its first update with an UpdateOrigin on.
  std::uint64_t set_up_step_count_ = 0;
  std::map<std::uint64_t, std::uint64_t> step_counts_;  ///< By get_step_sequence().
  /// The latest agreement on a call of set-up code, and the latest call that has waited for one.
  struct {
    std::uint64_t number = 0;
    std::uint64_t call_hash = 0;
    std::weak_ptr<const Call> call;
  } agreement_;
  std::uint64_t wait_ns_ = 0;
  boost::unordered_flat_map<ObjectAddress, std::shared_ptr<WorkerBound>, AddressHash> bounds_;
  std::optional<ConstantCollector> constant_collector_;
  std::map<ObjectGateway::ConstantKey, std::shared_ptr<const void>> constants_;
};

/// Returns a service that keeps all objects in the calling thread's memory, for `sequential`.
std::unique_ptr<WorkerService> make_sequential_access();

}  // namespace lifeline::detail
