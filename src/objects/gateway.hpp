#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "object_store/object_store.hpp"
#include "objects/node_bound.hpp"
#include "objects/node_caches.hpp"
#include "objects/page_cache.hpp"

namespace lifeline::detail {

/// The boundary between a process's workers and its object service. It outlives node ids and runs, and all
/// that it shares belongs to one generation: one phase under one node id. All functions are thread-safe.
class ObjectGateway {
 public:
  /// What a worker needs to share its tasks' effects.
  struct Session {
    std::uint64_t generation = 0;  ///< 0 is never current.
    /// Empty if the tasks are never rolled back, so that no update is provisional.
    std::optional<Proposer> proposer;
    /// Increases whenever a table entry that tasks have got may have ceased to exist (R281). 0 if no
    /// view announces that.
    std::uint64_t entry_generation = 0;
  };

  /// In a snapshot of version 1, constants of different types can have one address.
  using ConstantKey = std::pair<ObjectAddress, TypeId>;

  /// A constant that the first worker to need it fetches and decodes.
  struct Constant {
    std::mutex mutex;
    std::shared_ptr<const void> value;
    std::uint64_t last_phase_index = 0;  ///< Guarded by the gateway's mutex.
  };

  /// `wake_service` makes the owner of the node poll it soon.
  explicit ObjectGateway(std::function<void()> wake_service = {}, Disposer dispose = {},
                         MemoryReader read_available_bytes = {})
      : wake_service_(std::move(wake_service)),
        dispose_(std::move(dispose)),
        read_available_bytes_(std::move(read_available_bytes)) {}

  // For workers. In an earlier generation, a call is cancelled and nothing is shared.

  /// The generation is 0 unless `phase_index` is the current phase.
  [[nodiscard]] Session get_session(std::uint64_t phase_index) const;
  [[nodiscard]] std::uint64_t get_phase_index() const;
  /// Returns a number that this gateway returns only once.
  std::uint64_t allocate_serial_number() { return ++last_serial_number_; }
  void submit_call(std::uint64_t generation, const CallPointer& call);
  std::shared_ptr<WorkerBound> watch_bound(std::uint64_t generation, const BoundUpdate& empty_record);
  /// Returns the best record that the node or `worker` knows.
  [[nodiscard]] Bytes get_record(std::uint64_t generation, const ObjectAddress& address,
                                 const WorkerBound& worker, RecordScope scope) const;
  /// Returns the node's copy of a record that its workers watch, or empty bytes.
  [[nodiscard]] Bytes find_record(const ObjectAddress& address) const;
  /// Lets `worker` prune by `record`, which its running task has found. Throws in an earlier generation,
  /// so that the task ends.
  void add_own_record(std::uint64_t generation, const ObjectAddress& address, WorkerBound& worker,
                      BytesView record);
  /// Returns the call that it has started, or null if the proposal improves nothing.
  CallPointer propose_record(std::uint64_t generation, const BoundUpdate& proposal);
  /// Asks for a checkpoint soon, which confirms a provisional record.
  void request_checkpoint();
  std::shared_ptr<Constant> get_constant(const ConstantKey& key);

  [[nodiscard]] PageCache& get_page_cache() { return page_cache_; }
  [[nodiscard]] const MemoryReader& get_memory_reader() const { return read_available_bytes_; }

  // For the network thread.

  /// Cancels the queued calls, and clears the bounds. The workers must be idle or rolled back.
  void begin_generation(std::uint64_t phase_index);
  /// R281: discards the table entries that a change of the arguments has outdated.
  void set_table_generations(RunId run_id, const TableGenerations& generations);
  std::vector<CallPointer> take_calls();
  void merge_bound(const BoundUpdate& update);

  /// From now on the proposals of workers with an earlier proposer are ignored.
  void set_proposer(const Proposer& proposer);
  void discard_provisional_records(const ProposerPredicate& is_rolled_back);

  [[nodiscard]] bool has_checkpoint_request() const { return has_checkpoint_request_; }
  void clear_checkpoint_request() { has_checkpoint_request_ = false; }

  /// Returns the proposals since the last call, as deferred updates. Every checkpoint takes them after it has
  /// collected the workers' progress, so no progress commits without the witness of a bound that it used
  /// (R11).
  Bytes take_proposals();

 private:
  /// The pointers keep a rehash brief.
  using BoundMap = boost::unordered_flat_map<ObjectAddress, std::unique_ptr<NodeBound>, AddressHash>;

  /// Returns whether `update` has changed the bound.
  bool merge_locked(const BoundUpdate& update);

  std::function<void()> wake_service_;
  Disposer dispose_;
  MemoryReader read_available_bytes_;
  PageCache page_cache_;
  mutable std::mutex mutex_;
  std::uint64_t generation_ = 1;
  std::uint64_t phase_index_ = 0;
  std::uint64_t entry_generation_ = 0;
  std::optional<std::pair<RunId, TableGenerations>> table_generations_;
  std::vector<CallPointer> calls_;
  std::atomic<bool> has_calls_ = false;  ///< Spares the lock in polls; the wake-up orders it.
  std::atomic<bool> has_checkpoint_request_ = false;
  std::atomic<std::uint64_t> last_serial_number_ = 0;
  std::optional<Proposer> proposer_;
  std::shared_ptr<BoundMap> bounds_ = std::make_shared<BoundMap>();
  /// Those of earlier generations that a rolled-back task may still read. They keep improving, because the
  /// task may need a better bound to return, and so to free its worker.
  std::vector<std::weak_ptr<BoundMap>> stale_bounds_;
  std::map<ObjectAddress, BoundUpdate> proposals_;
  std::map<ConstantKey, std::shared_ptr<Constant>> constants_;
};

}  // namespace lifeline::detail
