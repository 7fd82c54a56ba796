#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "lifeline/detail/object_types.hpp"
#include "object_store/change_stamps.hpp"
#include "object_store/constant_references.hpp"
#include "object_store/object_table.hpp"
#include "object_store/provisional_update.hpp"
#include "object_store/uncommitted_updates.hpp"
#include "replication/shard_machine.hpp"

namespace lifeline::detail {

/// Frees a large structure away from the network thread. May be empty.
using Disposer = std::function<void(std::shared_ptr<void>)>;

/// Compares the values if this program has Opcode::encode_key for `type`, and otherwise the bytes.
bool are_states_equal(TypeId type, BytesView left, BytesView right);

/// The objects of one shard, and the deterministic execution of operations on them.
class ObjectStore {
 public:
  explicit ObjectStore(Disposer dispose = {}) : dispose_(std::move(dispose)) {}
  ~ObjectStore();
  ObjectStore(const ObjectStore&) = delete;
  ObjectStore& operator=(const ObjectStore&) = delete;

  /// The result is valid until the next call. With `is_read_only`, the state does not change. Throws
  /// std::bad_alloc, which may affect one replica only and so cannot be a result.
  OperationResult execute_operation(const Operation& operation, bool is_read_only = false);

  /// Like execute_operation(), but sets no stamp, because the client log holds `operation`. Returns
  /// `uncommitted_update`, without effect, if a repeated task could undo the operation (R220).
  OperationResult execute_client_operation(const Operation& operation, ClientId client);

  /// Like execute_operation(), for a task of phase `phase_index`. Returns `needs_confirmation` for an update
  /// with an origin (R220).
  OperationResult execute_task_operation(const Operation& operation, std::uint64_t phase_index,
                                         const Proposer& proposer);

  [[nodiscard]] const ChangeStamps& get_stamps() const { return stamps_; }
  [[nodiscard]] ChangeStamps& get_stamps() { return stamps_; }

  /// Whether the latest execute_operation() was an update whose large result a repetition would not give
  /// again.
  [[nodiscard]] bool has_result_of_update() const { return has_result_of_update_; }

  /// For an operation that no other replica executes. Returns `allocation_failure` instead of throwing.
  OperationResult execute_unreplicated(const Operation& operation, bool is_read_only = false);

  /// Gives `target` the object on which `operation` would run. A decoded accumulator is too costly to copy,
  /// so an operand is tried on the default value.
  void copy_for_trial(const Operation& operation, ObjectStore& target) const;

  /// Overlaps the cache misses of the operations of `batch`.
  void prefetch_objects(BytesView batch) const;

  /// Whether `batch` takes microseconds, and runs no user code.
  [[nodiscard]] bool is_brief_batch(BytesView batch) const;

  /// Executes a step of the set-up code of phase `phase_index` once, and then repeats its result.
  OperationResult execute_set_up_step(const Operation& operation, std::uint64_t phase_index);

  /// Whether execute_set_up_step() would execute `operation`, unless an earlier release has.
  [[nodiscard]] bool is_new_set_up_step(const Operation& operation, std::uint64_t phase_index) const;

  /// Returns the phase of the recorded steps, if they have at least `min_byte_count`, or if tasks of that
  /// phase have uncommitted updates, or if a WitnessRead awaits the end of its round.
  [[nodiscard]] std::optional<std::uint64_t> find_set_up_phase(std::uint64_t min_byte_count) const;

  /// Frees the recorded steps and the uncommitted updates if they belong to a phase before `phase_index`.
  void advance_set_up_phase(std::uint64_t phase_index);

  /// Applies a batch of deferred updates. They have no caller, so an error is kept for get_failure().
  void apply_deferred_updates(BytesView batch);

  /// R87: whether the store holds deferred updates that reached it by the name of an object with a chosen
  /// home.
  [[nodiscard]] bool has_held_updates() const;
  /// Returns a plain batch of some of them, with their home indices.
  [[nodiscard]] Bytes list_held_updates() const;
  /// `batch` is a part of such a list, and has the oldest updates of its objects.
  void remove_held_updates(BytesView batch);

  /// Empty unless a deferred update has failed, which fails the job.
  [[nodiscard]] const std::string& get_failure() const { return summary_.failure; }

  /// R104: whether a deferred update has failed here that other replicas may have applied.
  [[nodiscard]] bool may_lack_update() const;

  /// Returns an error message if a committed task has read a value that is still provisional. Once no task
  /// remains, the task that stored the value was rolled back (R28). See is_witness_read_error().
  [[nodiscard]] std::optional<std::string> describe_provisional_read() const;

  /// Whether erase_marks() would change anything.
  [[nodiscard]] bool has_marks() const {
    return has_objects(mark_group) || has_objects(provisional_read_group) || has_objects(later_value_group) ||
           has_objects(witness_read_group);
  }
  /// Ends a finished round, whose reads are no error. Its provisional values become abandoned ones, because
  /// the results of their tasks are discarded.
  void erase_marks();

  /// Marks each value that a rolled-back task may have stored, in a store from a snapshot of version 1.
  void mark_version_1_values();

  /// Marks the recorded steps as those of a snapshot of a version before 5.
  void mark_earlier_steps();

  /// Returns this store's entries of the Table with `group`, or null.
  [[nodiscard]] const ObjectTable* find_table(std::uint64_t group) const;
  [[nodiscard]] bool has_tables() const;

  [[nodiscard]] std::uint64_t get_object_count() const;
  /// Both are estimates.
  [[nodiscard]] std::uint64_t get_capture_bytes() const;
  [[nodiscard]] std::uint64_t get_memory_bytes() const { return size_.memory_bytes + decoded_bytes_; }

  [[nodiscard]] std::optional<StoredObject> find_incumbent() const {
    return find_object({.address = make_address("incumbent")});
  }

  /// Returns the JSON value of the object `incumbent`, if this store has it and the value is a number.
  std::optional<std::string> read_display_value();
  /// Whether that object has changed since the last read_display_value(). This is not replicated state.
  [[nodiscard]] bool has_display_change() const { return has_display_change_; }

  /// Returns the watched records that have changed since the last call. This is not replicated state.
  std::vector<BoundUpdate> take_bound_updates();
  [[nodiscard]] bool has_bound_updates() const { return !changed_records_.empty(); }

  [[nodiscard]] std::unique_ptr<StateCapture> capture_state();
  [[nodiscard]] bool is_capture_brief() const;
  void restore_piece(BytesView piece);
  /// Returns the pieces for restore_pages(), and then those for restore_piece().
  [[nodiscard]] std::pair<std::unique_ptr<StateCapture>, std::unique_ptr<StateCapture>> capture_copy();
  void restore_pages(BytesView piece);

  /// The ids of the objects lie in this range. Deferred updates for other ids are ignored.
  [[nodiscard]] const HashRange& get_range() const { return range_; }
  /// Removes the objects outside `range`, and the recorded set-up steps on them.
  void narrow_range(HashRange range);
  /// Makes this new store share the objects of `source`.
  void clone_objects(ObjectStore& source);

 private:
  // The hidden groups are even, and the group of a table is odd.
  static constexpr std::uint64_t set_up_group = 2;  ///< The results of set-up steps.
  static constexpr std::uint64_t mark_group = 4;    ///< The ProvisionalMark of each object that has one.
  static constexpr std::uint64_t provisional_read_group =
      6;  ///< The names of the marked objects that were read.

  static constexpr std::uint64_t budget_group = 8;        ///< See object_store_accumulators.cpp.
  static constexpr std::uint64_t held_update_group = 10;  ///< For each object, a plain batch of its updates.

  static constexpr std::uint64_t uncommitted_group = 12;  ///< The UncommittedUpdates of each object.
  static constexpr std::uint64_t refused_client_group =
      14;  ///< For each object, a vector of ClientId (R221).

  /// Replaces `mark_group` for the marks of `abandoned_proposer`.
  static constexpr std::uint64_t abandoned_mark_group = 18;
  static constexpr std::uint64_t history_group = 20;  ///< The ValueHistory of marked objects.
  /// For each object with an abandoned value, the best of the worse values that later tasks have stored.
  static constexpr std::uint64_t later_value_group = 22;
  /// The WitnessRead of each record whose value a task of that round can still confirm.
  static constexpr std::uint64_t witness_read_group = 24;
  /// Replaces `witness_read_group` after the round. Only a read by set-up code removes an entry.
  static constexpr std::uint64_t unreported_read_group = 26;
  /// For each marked record, the key of the value that set-up code has last read.
  static constexpr std::uint64_t reported_value_group = 28;

  static bool is_table_group(std::uint64_t group) { return group % 2 == 1; }
  static bool is_hidden_group(std::uint64_t group) { return group != 0 && group % 2 == 0; }

  static ObjectKey make_step_key(std::uint64_t set_up_step);
  static ObjectKey make_shared_record_key(std::uint64_t record_hash);
  /// Returns the key of the record of a step. The type of that record is hash_repeated_step().
  static ObjectKey identify_step(const Operation& operation);
  [[nodiscard]] bool has_earlier_steps() const;
  void index_earlier_steps();
  [[nodiscard]] std::uint64_t count_matched_steps(std::uint64_t step_hash) const;
  [[nodiscard]] std::optional<StoredObject> find_unmatched_step(std::uint64_t step_hash) const;
  /// Gives `operation` the record that an earlier release has made for it, if there is one.
  CallStatus adopt_earlier_step(const Operation& operation);
  static ObjectTable select_set_up_steps(const ObjectTable& steps, HashRange range);
  /// May store a shared record, to which the returned one refers.
  Bytes make_step_record(const Operation& operation, OperationResult result);
  [[nodiscard]] OperationResult read_set_up_result(BytesView record) const;
  OperationResult execute_deferred_update(const Operation& operation);

  struct Summary {
    std::uint64_t set_up_phase_index =
        0;  ///< The phase of the recorded steps and of the uncommitted updates.
    std::uint64_t home_record_count = 0;
    std::string failure;
  };

  /// A large accumulator. Its value is the state in the table, combined with `operands`.
  struct DecodedAccumulator {
    std::unique_ptr<DecodedState> value;  ///< Null after a failed operation.
    std::vector<Bytes> operands;
    std::uint64_t memory_bytes = 0;
  };

  [[nodiscard]] std::optional<StoredObject> find_object(const ObjectKey& key) const;
  [[nodiscard]] bool has_objects(std::uint64_t group) const;
  template <typename Function>
  void modify_table(std::uint64_t group, const Function& modify);
  void put_object(const ObjectKey& key, TypeId type, BytesView state, bool is_watched = false);
  /// Like put_object(), but sets no stamp. For a change that a client causes, or that replicas make at
  /// different times.
  void put_equivalent_object(const ObjectKey& key, TypeId type, BytesView state, bool is_watched = false);
  /// Returns the object whose stamps a change of `key` must set, if any.
  [[nodiscard]] std::optional<ObjectKey> find_stamped_key(const ObjectKey& key) const;
  /// Returns whether the object existed.
  bool remove_object(const ObjectKey& key);
  [[nodiscard]] bool is_brief_operation(const Operation& operation) const;
  CallStatus store_state(const ObjectKey& key, TypeId type, BytesView state);
  CallStatus create_object(const Operation& operation, const StoredObject* object);
  OperationResult execute_update(const Operation& operation, const StoredObject* object);
  OperationResult execute_registered(const Operation& operation, const StoredObject* object,
                                     bool is_read_only);
  OperationResult bind_home(const Operation& operation, const StoredObject* object, bool is_read_only);
  void hold_update(Operation operation, std::uint32_t home_index);
  void destroy_group(std::uint64_t group);

  void reset_budget(const ObjectAddress& address, TypeId type, std::size_t state_size);
  CallStatus combine_decoded(const Operation& operation, const StoredObject& object, std::uint64_t budget);
  std::unique_ptr<DecodedState> take_value(DecodedAccumulator& accumulator, const StoredObject& object);
  void set_memory_estimate(DecodedAccumulator& accumulator, std::size_t state_size);
  /// Brings the state in the table up to date.
  void encode_accumulator(const ObjectAddress& address, DecodedAccumulator& accumulator);
  void encode_accumulators();
  void erase_accumulator(const ObjectAddress& address);

  static ObjectKey get_tracking_key();
  [[nodiscard]] std::optional<TrackedReferences> find_tracked_references() const;
  OperationResult execute_tracking_operation(const Operation& operation);
  void record_references(BytesView argument);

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
  [[nodiscard]] std::vector<ObjectAddress> list_addresses(std::uint64_t group) const;

  void note_witness_read(const Operation& operation);
  /// Moves the reads of the phases before `phase_index` to `unreported_read_group`.
  void retain_witness_reads(std::uint64_t phase_index);
  /// Set-up code now has the record's witness, so neither earlier nor later reads of that value are an error.
  void note_set_up_read(const Operation& operation);
  [[nodiscard]] std::optional<std::string> describe_witness_read() const;

  [[nodiscard]] ValueHistory load_history(const ObjectAddress& address) const;
  void store_history(const ObjectAddress& address, const ValueHistory& history);
  /// Returns the best value of the other callers, which may be empty. Returns nothing if the object's value
  /// is not abandoned, or if the job has read a better one than that.
  [[nodiscard]] std::optional<Bytes> find_state_without_abandoned_value(const ObjectAddress& address) const;
  /// Returns the key of the value that a task's guarded read would return.
  [[nodiscard]] std::uint64_t get_visible_value_key(const ObjectAddress& address) const;
  OperationResult read_object(const Operation& read, const StoredObject& object);
  /// A committed task or set-up code has read `value` from a marked object.
  void add_read_value(const ObjectAddress& address, BytesView value);
  /// If guarded reads return the abandoned value now, they also do so after later, worse updates.
  void keep_abandoned_value_visible(const ObjectAddress& address);
  /// A task's `update` is worse than the marked value.
  void add_later_value(const ObjectAddress& address, TypeId type, const ProvisionalUpdate& update);
  /// Set-up code, a client or a committed task has updated the object, which may have kept its marked value.
  void note_committed_update(const Operation& operation);

  [[nodiscard]] UncommittedUpdates load_uncommitted_updates(const ObjectAddress& address) const;
  void store_uncommitted_updates(const ObjectAddress& address, const UncommittedUpdates& updates);
  void confirm_updates(const Operation& operation);
  void discard_uncommitted_updates();

  Disposer dispose_;
  Summary summary_;
  HashRange range_;
  ChangeStamps stamps_;
  std::optional<Opcode> client_opcode_;  ///< During execute_client_operation().
  std::map<std::uint64_t, ObjectTable> groups_;
  TableSize size_;  ///< Of all groups.
  std::uint64_t hidden_object_count_ = 0;
  std::map<ObjectAddress, DecodedAccumulator> accumulators_;  ///< By address without the home index.
  std::uint64_t decoded_bytes_ = 0;
  boost::unordered_flat_set<ObjectAddress, AddressHash> changed_records_;
  bool has_display_change_ = false;
  /// For the tracked ids that are not found yet; null outside a scan. Absent after a change of
  /// `set_up_group`.
  std::optional<std::unique_ptr<ReferenceFinder>> tracking_finder_;
  Bytes new_state_;
  Bytes result_;
  bool has_result_of_update_ = false;
  bool has_restored_summary_ = false;
};

}  // namespace lifeline::detail
