#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "objects/object_table.hpp"
#include "objects/provisional_update.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// Frees a large structure away from the network thread. May be empty.
using Disposer = std::function<void(std::shared_ptr<void>)>;

/// The objects of one shard, and the deterministic execution of operations on them.
class ObjectStore {
 public:
  explicit ObjectStore(Disposer dispose = {}) : dispose_(std::move(dispose)) {}
  ~ObjectStore();
  ObjectStore(const ObjectStore&) = delete;
  ObjectStore& operator=(const ObjectStore&) = delete;

  /// The result is valid until the next call. With `is_read_only`, the state does not change.
  OperationResult execute_operation(const Operation& operation, bool is_read_only = false);

  /// Overlaps the cache misses of the operations of `batch`.
  void prefetch_objects(BytesView batch) const;

  /// Executes a step of the set-up code of phase `phase_index` once, and then repeats its result.
  OperationResult execute_set_up_step(const Operation& operation, std::uint64_t phase_index);

  /// Applies a batch of deferred updates. They have no caller, so an error is kept for get_failure().
  void apply_deferred_updates(BytesView batch);

  /// Empty unless a deferred update has failed, which fails the job.
  [[nodiscard]] const std::string& get_failure() const { return summary_.failure; }

  /// Returns an error message if a committed task has read a value that is still provisional. Once no task
  /// remains, the task that stored the value was rolled back (R28).
  [[nodiscard]] std::optional<std::string> describe_provisional_read() const;

  /// Marks each value that a rolled-back task may have stored, in a store from a snapshot of version 1.
  void mark_version_1_values();

  [[nodiscard]] std::uint64_t get_object_count() const;
  [[nodiscard]] std::uint64_t get_state_bytes() const;

  /// Returns the watched records that have changed since the last call. This is not replicated state.
  std::vector<BoundUpdate> take_bound_updates();
  [[nodiscard]] bool has_bound_updates() const { return !changed_records_.empty(); }

  [[nodiscard]] std::unique_ptr<StateCapture> capture_state() const;
  void restore_piece(BytesView piece);

 private:
  // The hidden groups are even, and the group of a table is odd.
  static constexpr std::uint64_t set_up_group = 2;  ///< The results of set-up steps.
  static constexpr std::uint64_t mark_group = 4;    ///< The ProvisionalMark of each object that has one.
  static constexpr std::uint64_t provisional_read_group =
      6;  ///< The names of the marked objects that were read.

  static bool is_hidden_group(std::uint64_t group) { return group != 0 && group % 2 == 0; }

  static std::uint64_t hash_set_up_step(const ObjectAddress& address, Opcode opcode, BytesView argument);

  struct Summary {
    std::uint64_t set_up_phase_index = 0;  ///< The phase whose steps are recorded.
    std::uint64_t home_record_count = 0;
    std::string failure;
  };

  [[nodiscard]] const StoredObject* find_object(const ObjectKey& key) const;
  CallStatus store_state(const ObjectKey& key, TypeId type, BytesView state);
  CallStatus create_object(const Operation& operation, const StoredObject* object);
  OperationResult execute_update(const Operation& operation, const StoredObject* object);
  OperationResult execute_registered(const Operation& operation, const StoredObject* object,
                                     bool is_read_only);
  OperationResult bind_home(const Operation& operation, const StoredObject* object);
  void destroy_group(std::uint64_t group);

  [[nodiscard]] std::optional<ProvisionalMark> find_mark(const ObjectAddress& address) const;
  [[nodiscard]] CallStatus get_read_status(const ObjectKey& key) const;
  void store_mark(const ObjectAddress& address, const ProvisionalMark& mark);
  /// The result of `watch`. An announcement with the mark follows if `record` is provisional.
  BytesView get_committed_record(const Operation& watch, const StoredObject& record);
  void erase_mark(const ObjectAddress& address);
  void announce_if_watched(const ObjectAddress& address);
  OperationResult execute_provisional_update(const Operation& operation, const StoredObject* object);
  /// The argument of `operation` is a value that a committed task, set-up code or a client has stored.
  void confirm_value(const Operation& operation);
  void note_provisional_read(const Operation& operation);

  Disposer dispose_;
  Summary summary_;
  std::map<std::uint64_t, ObjectTable> groups_;
  std::set<ObjectAddress> changed_records_;
  Bytes new_state_;
  Bytes result_;
  bool has_restored_summary_ = false;
};

}  // namespace lifeline::detail
