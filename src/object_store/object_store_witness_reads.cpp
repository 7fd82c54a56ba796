// The part of ObjectStore that defers R28 for records with a witness. A rollback loses no solution if the job
// takes it from the record, so the job fails only if it ends before set-up code has read that record
// (journal/bugs/witness-exempts-read.md).
#include <fmt/format.h>

#include <tuple>

#include "object_store/object_store.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view witness_error_prefix = "rolled_back_update_read: the job has ended, and ";

/// Visits only the pages up to the first with an object. `table` is not empty.
BytesView get_any_state(const ObjectTable& table) {
  std::optional<BytesView> state;
  for (std::uint64_t id_high = table.get_range().first; !state;) {
    const auto [page, range] = table.get_page(id_high);
    page.visit_objects([&](const StoredObject& object) { state = object.state; });
    id_high = range.get_last() + 1;
  }
  return *state;
}

}  // namespace

bool is_witness_read_error(std::string_view error) {
  return error.starts_with(witness_error_prefix);
}

std::optional<std::string> merge_read_errors(std::optional<std::string> left,
                                             std::optional<std::string> right) {
  const auto get_priority = [](const std::optional<std::string>& error) {
    return std::tuple(error && !is_witness_read_error(*error), error);
  };
  return get_priority(left) < get_priority(right) ? std::move(right) : std::move(left);
}

void ObjectStore::note_witness_read(const Operation& operation) {
  const ObjectKey key{.address = operation.key.address, .group = witness_read_group};
  const std::uint64_t value_key = decode<WitnessRead>(operation.argument).value_key;
  if (const auto reported = find_object({.address = key.address, .group = reported_value_group});
      reported && decode<std::uint64_t>(reported->state) == value_key) {
    return;
  }
  // An existing entry may belong to an earlier round, and must keep its phase.
  if (get_read_status(operation.key) != CallStatus::ok && !find_object(key) &&
      get_value_key(operation.type, find_object(operation.key).value().state) == value_key) {
    put_object(key, 0, operation.argument);
  }
}

void ObjectStore::retain_witness_reads(std::uint64_t phase_index) {
  for (const ObjectAddress& address : list_addresses(witness_read_group)) {
    const ObjectKey key{.address = address, .group = witness_read_group};
    if (const Bytes read(find_object(key).value().state);
        decode<WitnessRead>(read).phase_index < phase_index) {
      remove_object(key);
      put_object({.address = address, .group = unreported_read_group}, 0, read);
    }
  }
}

void ObjectStore::note_set_up_read(const Operation& operation) {
  const ObjectAddress& address = operation.key.address;
  for (const std::uint64_t group : {witness_read_group, unreported_read_group}) {
    remove_object({.address = address, .group = group});
  }
  if (is_record_type(operation.type) && get_read_status(operation.key) != CallStatus::ok) {
    put_object({.address = address, .group = reported_value_group}, 0,
               encode(get_value_key(operation.type, find_object(operation.key).value().state)));
  }
}

std::optional<std::string> ObjectStore::describe_witness_read() const {
  const std::uint64_t group = has_objects(unreported_read_group) ? unreported_read_group : witness_read_group;
  if (!has_objects(group)) {
    return std::nullopt;
  }
  // This runs after each operation, and a family of records can have many notes.
  const BytesView read = get_any_state(groups_.at(group));
  return fmt::format(
      "{}neither `report` nor `set_up_next_round` has read {} since tasks read a value in it whose task was "
      "rolled back, by a fault or by `finish`. If they pruned by that value, the result lacks its solution. "
      "Take the solution from that record, or prune by `get_cached_bound`. If the result does not depend on "
      "which task stored a value, use `read_uncommitted`",
      witness_error_prefix, decode<WitnessRead>(read).object_name);
}

}  // namespace lifeline::detail
