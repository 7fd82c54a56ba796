#include <fmt/format.h>
#include <xxhash.h>

#include <array>

#include "lifeline/detail/callers.hpp"
#include "wire/types.hpp"

namespace lifeline::detail {
namespace {

struct StatusText {
  std::string_view name;
  std::string_view message;
};

/// In the order of CallStatus.
constexpr std::array status_texts{
    StatusText{"ok", "the operation succeeded"},
    StatusText{"not_found", "the object has not been created, or was destroyed"},
    StatusText{"already_exists", "an object of this name exists"},
    StatusText{"type_mismatch",
               "the object of this name has another type than the reference; their C++ names and fields must "
               "be equal in the job, its clients and its earlier builds"},
    StatusText{"unknown_operation", "the job's program does not contain this operation"},
    StatusText{"operation_failed", "the operation has changed nothing"},
    StatusText{"too_large",
               "an object or argument exceeds 16 MiB, or a result 64 MiB; use a Table or a Constant"},
    StatusText{"nondeterministic_set_up",
               "set-up code ran again after a crash or leave, and made different calls"},
    StatusText{"unknown_node", "the chosen home is not a member, or is leaving"},
    StatusText{"unknown_session", "the session has ended, so the operation may or may not have taken effect"},
    StatusText{"read_only", "a monitor cannot change objects"},
    StatusText{"job_ended", "the job has ended, so the operation may or may not have taken effect"},
    StatusText{"unreachable", "no member answers, so the operation may or may not have taken effect"},
    StatusText{"cancelled", "the task was rolled back"},
    StatusText{"null_reference", "the reference was constructed without a name"},
    StatusText{"has_home", "the object has a chosen home"},
    StatusText{"reply_full", "the reply has no room for the result"},
    StatusText{"became_provisional", "the task that stored the value has not committed"},
    StatusText{"still_provisional", "no task that stored the value has committed"},
    StatusText{
        "rolled_back_update_read",
        "a task has read a value from a snapshot of format version 1, which does not record whether the "
        "task that stored it has committed. If the result does not depend on which task stored a value, "
        "use `read_uncommitted` and resume the job; otherwise start it again"},
    StatusText{"needs_confirmation", "the task that made the update has not committed"},
    StatusText{"uncommitted_update",
               "the operation has changed nothing: until the client's timeout, a task that has updated the "
               "object did not commit, and its repetition would undo the operation. Try again once that task "
               "or its round has ended"},
};
static_assert(status_texts.size() == to_number(CallStatus::uncommitted_update) + 1);

}  // namespace

ObjectAddress make_address(BytesView name, std::uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(name.data(), name.size(), seed);
  return {.id_high = hash.high64 | 1U, .id_low = static_cast<std::uint32_t>(hash.low64)};
}

#ifndef __SANITIZE_ADDRESS__  // GCC 12 takes over 25 minutes to analyze the instrumented hash function
                              // inline.
[[gnu::flatten]]
#endif
ObjectKey make_entry_key(const ObjectAddress& table, BytesView key) {
  if (table.id_high == 0) {
    throw_object_error(CallStatus::null_reference);
  }
  return {.address = make_address(key, table.id_high), .group = table.id_high};
}

std::string_view get_status_name(CallStatus status) {
  return status_texts.at(to_number(status)).name;
}

void throw_object_error(CallStatus status, std::string_view detail) {
  const StatusText& text = status_texts.at(to_number(status));
  throw ObjectError(text.name,
                    fmt::format("{}: {}{}{}", text.name, text.message, detail.empty() ? "" : ": ", detail));
}

CallPointer make_call(const ObjectKey& key, TypeId type, Opcode opcode, Bytes argument) {
  if (key.address.id_high == 0) {
    throw_object_error(CallStatus::null_reference);
  }
  if (argument.size() > (opcode == Opcode::compare_exchange ? 2 * max_object_size + 4 : max_object_size)) {
    throw_object_error(CallStatus::too_large);
  }
  auto call = std::make_shared<Call>();
  call->key = key;
  call->type = type;
  call->opcode = opcode;
  call->is_read_only = opcode == Opcode::read || opcode == Opcode::read_constant ||
                       opcode == Opcode::describe || opcode == Opcode::find_references;
  call->argument = std::move(argument);
  return call;
}

}  // namespace lifeline::detail
