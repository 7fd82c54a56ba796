// The type-erased form of an operation on a global reference.
#pragma once

#include <atomic>
#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// A 96-bit hash of the object's name, and its shard. All zero in a null reference.
struct ObjectAddress {
  std::uint64_t id_high = 0;
  std::uint32_t id_low = 0;
  /// 0 for the shard of the pool that the id selects; k for the k-th shard that serves a chosen home.
  std::uint32_t home_index = 0;

  friend auto operator<=>(const ObjectAddress&, const ObjectAddress&) = default;
};

ObjectAddress make_address(BytesView name, std::uint64_t seed = 0);

/// Like make_address(), and remembers `name` for error messages.
ObjectAddress make_named_address(BytesView name);

struct ObjectKey {
  ObjectAddress address;
  std::uint64_t group = 0;  ///< The `id_high` of the table to which the object belongs; otherwise 0.

  friend auto operator<=>(const ObjectKey&, const ObjectKey&) = default;
};

/// Returns the key of entry `key` of the table at `table`. Throws ObjectError for a null reference.
ObjectKey make_entry_key(const ObjectAddress& table, BytesView key);

/// A hash of a type's name and encoding (type_id.hpp). Snapshots store it.
using TypeId = std::uint64_t;

/// Snapshots store these numbers.
enum class Opcode : std::uint32_t {
  // The shard implements these on the encoded state.
  read = 1,
  read_constant = 2,  ///< A read that any node with a copy can answer.
  create = 3,
  write = 4,
  compare_exchange = 5,
  get_or_insert = 6,
  destroy = 7,
  destroy_group = 8,
  bind = 9,                      ///< Assigns a home index to an unused id. Returns the id's home index.
  watch = 10,                    ///< Returns the committed record. The home then announces every change.
  provisional_update = 11,       ///< Wraps a task's update of a record or a register.
  confirm_value = 12,            ///< A task that stored this value in a register has committed.
  note_provisional_read = 13,    ///< A task that read a provisional value has committed.
  find_references = 14,          ///< Returns the constants to which the objects of all shards refer.
  track_references = 15,         ///< All shards begin to record which of these constants any argument names.
  take_tracked_references = 16,  ///< Ends that, and returns the recorded ones.
  agree_on_value = 17,     ///< Returns its argument; as a repeated step of set-up code, that of the first.
  confirm_updates = 18,    ///< The tasks that made these updates have committed (R220).
  resume_calls = 19,       ///< A client has seen the refusal of its update (R221).
  note_witness_read = 20,  ///< Like note_provisional_read, but set-up code can still read the record (R28).
  // The object's type registers these.
  describe = 32,   ///< Returns the JSON members that `lifeline client` prints.
  get_bound = 33,  ///< Returns the value of a record.
  combine = 34,
  fetch_add = 35,
  update_min = 36,
  update_max = 37,
  encode_key = 38,             ///< Returns the encoding that all values equal to the state share.
  get_provisional_bound = 39,  ///< Like get_bound. A type has it if its proposals are provisional.
  first_user_opcode = 256,
};

enum class CallStatus : std::uint8_t {
  ok,
  not_found,
  already_exists,
  type_mismatch,
  unknown_operation,
  operation_failed,
  too_large,
  nondeterministic_set_up,
  unknown_node,
  unknown_session,
  read_only,
  job_ended,
  unreachable,
  cancelled,
  null_reference,
  // The router handles these.
  has_home,    ///< The result is the home index of the object.
  reply_full,  ///< The operation was not executed.
  // A caller sees `ok` for these. The object has the value that was stored or read, and it is provisional.
  became_provisional,
  still_provisional,
  version_1_provisional,  ///< It is from a snapshot of version 1. This is an error for a guarded read.
  needs_confirmation,     ///< Wraps the result of a task's update, which the task must confirm (R220).
  // The router repeats the call until the client's timeout.
  uncommitted_update,
};

std::string_view get_status_name(CallStatus status);

/// Throws ObjectError. `detail` may be empty.
[[noreturn]] void throw_object_error(CallStatus status, std::string_view detail = {});

inline constexpr std::size_t max_object_size = std::size_t{16} << 20U;

/// As a chosen home: the node that runs the caller.
inline constexpr std::uint32_t own_node_id = UINT32_MAX;

class CacheStore;

/// One worker's access to the store of a cache. Valid until its phase ends.
struct CacheHandle {
  CacheStore* store = nullptr;
  std::uint64_t generation = 0;
  std::uint8_t partition = 0;
};

/// The execution of a task that has made an update which a client could overwrite (R220).
struct UpdateOrigin {
  std::uint64_t task_hash = 0;       ///< Equal for a task and its repetition; `publication_id` if unknown.
  std::uint64_t publication_id = 0;  ///< Unique in the job. That publication confirms the update.
  std::uint64_t term = 0;            ///< Of the node's task shard. Its end rolls the task back (R222).
};

/// The argument of a task's Opcode::read of a record from which set-up code may take the solution (R28).
inline constexpr BytesView witness_read_argument = "w";

/// One invocation. From its start until `is_done`, the caller reads and writes no other field.
struct Call {
  ObjectKey key;
  TypeId type = 0;  ///< 0 matches any type.
  Opcode opcode = Opcode::read;
  bool is_read_only = false;
  bool is_guarded_read = false;    ///< A task's result may depend on which task stored the value (R28).
  std::uint32_t home_node_id = 0;  ///< For `create`; 0 leaves the choice to the id.
  std::uint64_t set_up_step = 0;   ///< Numbers the calls of set-up code from 1; otherwise 0.
  Bytes argument;
  std::optional<UpdateOrigin> origin;
  CacheHandle entry_cache;     ///< Where a task remembers the entry of a Table that is the result.
  std::uint64_t key_word = 0;  ///< The key of that entry, if it is an integer.

  CallStatus status = CallStatus::ok;
  Bytes result;
  std::atomic<std::uint32_t> is_done = 0;
  std::function<void(Call&)> on_done;  ///< Runs on the thread that completes the call.
  /// Precedes `on_done` if the object's value is provisional. The parameter is whether this call changed it.
  std::function<void(const Call&, bool)> on_provisional;
  /// Precedes `on_done` after `needs_confirmation`. The parameter is the encoded UnconfirmedResult.
  std::function<void(const Call&, BytesView)> on_unconfirmed;
};

using CallPointer = std::shared_ptr<Call>;

/// A worker or an external client.
class CallExecutor {
 public:
  virtual ~CallExecutor() = default;
  virtual void start_call(const CallPointer& call, bool is_set_up) = 0;
  virtual void wait_for_call(const Call& call) = 0;

  /// Updates `is_done` without waiting, if no other thread does that.
  virtual void poll_call(const Call& /*call*/) {}
};

/// Applies an operation to `state`, which is null for an absent object, and appends the result to `result`.
/// Returns whether it has appended a new state to `new_state`.
using OperationFunction = bool (*)(const BytesView* state, BytesView argument, Bytes& new_state,
                                   Bytes& result);

}  // namespace lifeline::detail
