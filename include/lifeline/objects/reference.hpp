// GlobalRef<T> for user-defined object types, and the members that all references share.
#pragma once

#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>

#include "lifeline/detail/callers.hpp"

namespace lifeline {

template <typename T>
class GlobalRef;

template <typename Kind>
inline constexpr bool is_pointer_free<GlobalRef<Kind>> = true;

/// The id of a node, as `lifeline status` shows it, on which a new object is to have its home for as long as
/// that node stays. A name keeps its home for the rest of the job, also after `destroy`. If the node is no
/// member, a client gets "unknown_node", and a task or set-up code an object without a chosen home.
struct Home {
  std::uint32_t node_id = 0;
};

/// In set-up code: the node that runs it.
inline constexpr Home this_node{detail::own_node_id};

namespace detail {

[[noreturn, gnu::cold]] inline void throw_ambiguous_key(const char* role, const char* cause) {
  throw std::runtime_error(std::string("ambiguous_snapshot: ") + role + cause +
                           "; start the job again in a new job directory");
}

/// Returns the bytes that `key` contributes to an address. In a job that began with version 1, -0.0 and 0.0
/// are two keys.
template <typename Key>
Bytes encode_object_key(const Key& key, const char* role) {
  Bytes bytes = encode_key(key, role);
  if constexpr (may_contain_float<Key>) {
    static_cast<void>(&version_1_dependence_registration<Key>);
    if (may_have_names_before(KeyVersion::version_2)) [[unlikely]] {
      Bytes old_bytes = encode(key);
      if (old_bytes != bytes && has_names_before(KeyVersion::version_2)) {
        // Only the layout of an unordered container changes the size. register_key_type() misses one that a
        // user's `encode` writes.
        if (old_bytes.size() != bytes.size()) {
          throw_ambiguous_key(
              role, " contains an unordered container, for which format version 1 had several names");
        }
        return old_bytes;
      }
    }
  }
  return bytes;
}

template <typename Kind, typename Key>
void register_key_type() {
  if constexpr (contains_type<Key>([]<typename Part>() { return UnorderedContainer<Part>; })) {
    static_cast<void>(&type_use_registration<Kind, TypeUse::ambiguous_key>);
  }
}

/// A string, or a class that derives from one and is encoded like it.
template <typename Key>
concept StringKey =
    get_encoding<Key>() == Encoding::container && is_specialization<ContainerBase<Key>, std::basic_string> &&
    std::is_same_v<typename Key::value_type, char>;

/// Whether `bytes`, the encoding of a key, are those of a string or of a char array of `characters`.
inline bool has_only_characters(BytesView bytes, std::string_view characters) {
  return bytes == encode(characters) || trim_null_characters(bytes) == characters;
}

/// Returns "NAME/KEY", with an integer in decimal, so that `lifeline client` can name the object too.
template <typename Kind, typename Key>
std::string make_keyed_name(std::string_view name, const Key& key) {
  LIFELINE_ASSERT_SERIALIZABLE("the key of an object family", Key);
  register_key_type<Kind, Key>();
  std::string text = std::string(name) + '/';
  constexpr const char* role = "the key of an object family";
  if constexpr (Integer<Key> || std::is_same_v<Key, bool>) {
    if constexpr (sizeof(Key) == sizeof(Int128)) {
      static_cast<void>(&version_1_dependence_registration<Key>);
      if (has_names_before(KeyVersion::version_2)) {
        return text.append(encode(key));
      }
    }
    return text.append(format_decimal(+key));
  } else if constexpr (CharacterArray<Key>) {
    const std::string_view characters = trim_null_characters(key);
    if (characters.find('\0') != std::string_view::npos && has_names_before(KeyVersion::version_2)) {
      throw_ambiguous_key(role, " is a char array, which format version 1 cut at its first null character");
    }
    return text.append(characters);
  } else if constexpr (StringKey<Key>) {
    return text.append(key.data(), key.size());
  } else {
    const Bytes bytes = encode_object_key(key, role);
    if constexpr (std::convertible_to<Key, std::string_view> && ExtendedContainer<Key>) {
      static_cast<void>(
          &type_use_registration<Kind, TypeUse::ambiguous_key>);  // Version 1 ignored its fields.
    } else if constexpr (std::convertible_to<const Key&, std::string_view>) {
      const std::string_view characters = key;
      if (has_only_characters(bytes, characters)) {
        return text.append(characters);
      }
      if (has_names_before(KeyVersion::version_3)) {
        throw_ambiguous_key(role,
                            " has fields beside its std::string_view, which format versions 1 and 2 ignored");
      }
      text.insert(name.size(), 1, '#');  // `bytes` may be the characters of another key.
    }
    return text.append(bytes);
  }
}

/// A reference is a pure function of its name, so making one involves no other node.
class NamedRef {
 public:
  /// A null reference.
  NamedRef() = default;
  /// Refers to the object `name`. Only hashes the name.
  explicit NamedRef(std::string_view name) : address_(make_named_address(name)) {}

  friend bool operator==(const NamedRef& left, const NamedRef& right) {
    return left.address_.id_high == right.address_.id_high && left.address_.id_low == right.address_.id_low;
  }

 protected:
  [[nodiscard]] const ObjectAddress& get_address() const { return address_; }
  void set_address(const ObjectAddress& address) { address_ = address; }

 private:
  ObjectAddress address_;
};

/// Whether an object keeps the solution behind its value, so that a rollback cannot lose it.
template <typename Kind>
inline constexpr bool holds_witness = false;

/// Whether updates reach an object through `combine`, which expects a state that it could have produced.
template <typename Kind>
inline constexpr bool is_combined = false;

/// A reference to one object. If `IsImplicit`, an object that was never created has the state `State{}`.
template <typename Kind, typename State, bool IsImplicit = true>
class ObjectRef : public NamedRef {
  using Ref = GlobalRef<Kind>;

 public:
  using NamedRef::NamedRef;

  /// Refers to one object of the family `name`.
  template <typename Key>
  ObjectRef(std::string_view name, const Key& key) : NamedRef(make_keyed_name<Kind>(name, key)) {}

  /// Creates the object unless it exists, and returns a reference to it.
  Ref create(Caller caller, ExactParameter<State> state,
             Home home = {}) const {  // NOLINT(modernize-use-nodiscard)
    return create_async(caller, state, home).get_result();
  }

  Future<Ref> create_async(Caller caller, ExactParameter<State> state, Home home = {}) const {
    CallPointer call = make_object_call(Opcode::create, encode<State>(state));
    if constexpr (is_combined<Kind> && may_contain_float<State>) {  // Throws for a NaN, as an update would.
      lifeline::combine(*std::make_unique<State>(), decode<State>(call->argument));
    }
    call->home_node_id = home.node_id;
    return caller.start_call<Ref>(std::move(call), [](const Call& completed) {
      if (completed.status != CallStatus::already_exists) {
        get_call_result(completed);
      }
      Ref reference;
      // R86: the reference may outlive the run, and the index of a home does not.
      reference.set_address(
          {.id_high = completed.key.address.id_high, .id_low = completed.key.address.id_low});
      return reference;
    });
  }

  /// Returns the current state; linearizable, except that a task omits a value that `finish` has abandoned.
  /// That includes uncommitted updates. So a round fails with `rolled_back_update_read` if it ends with a
  /// value that tasks have read and no committed task has stored, other than right after reading it. For a
  /// record with a witness, in a search without a solution file that can read it in `report` or
  /// `set_up_next_round`, the job fails only at its end, and only if that code has not read the record.
  [[nodiscard]] State read(Caller caller) const { return read_async(caller).get_result(); }

  Future<State> read_async(Caller caller) const {
    return holds_witness<Kind> && caller.can_report_objects()
               ? start_read(caller, false, witness_read_argument)
               : start_read(caller, true);
  }

  /// Like read(), for a task whose effects do not depend on whether the task that stored the value commits.
  [[nodiscard]] State read_uncommitted(Caller caller) const {
    return read_uncommitted_async(caller).get_result();
  }

  Future<State> read_uncommitted_async(Caller caller) const { return start_read(caller, false); }

  /// In set-up code: removes the object.
  void destroy(SetupCaller caller) const { destroy_async(caller).get_result(); }

  Future<void> destroy_async(SetupCaller caller) const {
    return caller.start_call(make_object_call(Opcode::destroy), &decode_call_result<void>);
  }

 protected:
  static TypeId get_type_id() { return detail::get_type_id<Kind>(); }

  [[nodiscard]] CallPointer make_object_call(Opcode opcode, Bytes argument = {}) const {
    // Not in the class body, where a nested type with a member initializer is not yet constructible.
    LIFELINE_ASSERT_SERIALIZABLE("the state of an object", State);
    require_operations<Kind, State, DescribeOperation<State>>();
    if constexpr (!IsImplicit && (!is_raw<State>() || contains_float<State>)) {
      require_operations<Kind, State, EncodeKeyOperation<State>>();
    }
    return make_call({.address = get_address()}, get_type_id(), opcode, std::move(argument));
  }

  template <typename Operation>
  [[nodiscard]] CallPointer make_operation_call(const Operation& operation) const {
    require_operations<Kind, State, Operation>();
    CallPointer call = make_object_call(get_opcode<Operation>(), encode(operation));
    call->is_read_only = ReadOnlyOperation<Operation, State>;
    return call;
  }

  template <typename Operation>
  auto start_operation(Caller caller, const Operation& operation) const {
    return caller.start_call(make_operation_call(operation), &decode_call_result<ResultOf<Operation, State>>);
  }

 private:
  Future<State> start_read(Caller caller, bool is_guarded, BytesView argument = {}) const {
    CallPointer call = make_object_call(Opcode::read, Bytes(argument));
    call->is_guarded_read = is_guarded;
    return caller.start_call<State>(std::move(call), [](const Call& completed) {
      return IsImplicit && completed.status == CallStatus::not_found ? State{}
                                                                     : decode_call_result<State>(completed);
    });
  }
};

template <typename Operation, typename State>
concept RepeatableOperation = ReadOnlyOperation<Operation, State> || Operation::is_idempotent;

template <typename Operation, typename State>
using CallerOf = std::conditional_t<RepeatableOperation<Operation, State>, Caller, OnceCaller>;

}  // namespace detail

/// A trivially copyable reference to a replicated object of a user-defined, serializable type:
///
///   struct Queue {
///     static constexpr std::string_view name = "queue";   // Identifies the type in snapshots.
///     std::vector<int> items;
///   };
///   struct Push {
///     static constexpr std::string_view name = "push";
///     static constexpr bool is_idempotent = false;         // The default.
///     int item;
///     std::size_t apply(Queue& queue) const;               // Deterministic and quick. Runs on each replica.
///   };
///
/// A task may apply an operation that takes `const T&`, or one that is idempotent: applying it again, at any
/// later time, changes nothing, and applying it twice in a row gives equal results.
///
/// A type is identified by its `name`, or else its qualified C++ name without anonymous namespaces, and by
/// the structure of its encoding, with any compiler. A program is refused at its start if two types have one
/// identity. Lambdas have no stable name, so use named structs as comparators.
template <typename T>
class GlobalRef : public detail::ObjectRef<T, T> {
 public:
  using GlobalRef::ObjectRef::ObjectRef;

  /// Returns the result of `operation.apply(state)`. That runs on every replica, and first on a decoded copy
  /// of the object, so its cost grows with the object. The other operations of the shard wait meanwhile. If
  /// it throws, nothing changes. An operation of a task that changes the object is applied a second time, and
  /// fails unless the state and the result are the same.
  template <detail::AnyContext Context, typename Operation>
  auto apply(Context& context, const Operation& operation) const {
    return apply_async(context, operation).get_result();
  }

  template <detail::AnyContext Context, typename Operation>
  auto apply_async(Context& context, const Operation& operation) const {
    LIFELINE_ASSERT_SERIALIZABLE("an operation", Operation);
    LIFELINE_ASSERT_OPTIONAL(Operation, is_idempotent, "static constexpr bool is_idempotent",
                             LIFELINE_IS_FLAG(Operation, is_idempotent));
    const detail::CallerOf<Operation, T> caller(context);
    // A client can use the operations that the job's tasks use.
    detail::require_operations<T, T, Operation>();
    if constexpr (detail::is_task_context<Context> && !detail::ReadOnlyOperation<Operation, T>) {
      return this->start_operation(caller, detail::VerifiedOperation<Operation>{operation});
    } else {
      return this->start_operation(caller, operation);
    }
  }
};

/// Reads a range of references in one batch.
template <typename Range>
auto read_all(detail::Caller caller, const Range& references) {
  return run_batch(references, [&](const auto& reference) { return reference.read_async(caller); });
}

}  // namespace lifeline
