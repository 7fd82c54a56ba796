#include "object_access/constant_collector.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "replication/shard_machine.hpp"

namespace lifeline::detail {
namespace {

/// The objects are scanned once the new garbage has this share of their size, so that the scans cost no more
/// than a constant factor of storing the constants.
constexpr std::uint64_t object_size_divisor = 8;

/// Keeps the registry below max_object_size. Beyond it, all constants so far become permanent.
constexpr std::size_t max_registry_size = max_object_size / 2;

CallPointer make_registry_call(Opcode opcode, Bytes argument) {
  // No name of a user's object has this seed.
  const ObjectKey key{.address = make_address({}, constant_registry_type)};
  return make_call(key, constant_registry_type, opcode, std::move(argument));
}

}  // namespace

ConstantCollector::ConstantCollector(Caller caller, const Phase& phase)
    : caller_(caller), phase_index_(phase.index) {
  if (const Bytes bytes = call_registry(Opcode::read); !bytes.empty()) {
    registry_ = decode<Registry>(bytes);
    is_registry_stored_ = true;
  }
  for (const ConstantId id : std::views::keys(registry_.entries)) {
    finder_.add_id(id);
  }
  if (registry_.phase_index < phase.index) {
    collect_constants(phase);
    save_registry();
  }
}

void ConstantCollector::collect_constants(const Phase& phase) {
  const auto ids = std::views::keys(registry_.entries);
  std::set<ConstantId> candidates(ids.begin(), ids.end());
  std::set<ConstantId> input_ids;
  finder_.find_ids(phase.input.get_view(), input_ids);
  remove_reachable_ids(std::move(input_ids), candidates);
  std::uint64_t garbage_size = 0;
  for (const ConstantId id : candidates) {
    const Entry& entry = registry_.entries.at(id);
    garbage_size += entry.is_held_by_objects ? 0 : entry.handle.chunk_count * piece_bytes;
  }
  // This depends only on the registry and the phase, so a repeated run decides the same.
  if (garbage_size == 0 || garbage_size < registry_.object_size / object_size_divisor) {
    return;
  }
  std::set<ConstantId> garbage = candidates;
  std::set<ConstantId> held_ids = scan_all_objects(candidates);
  // A later scan may follow set-up code that has read a reference, and then overwritten it.
  std::tie(held_ids, registry_.object_size) = decode<std::pair<std::set<ConstantId>, std::uint64_t>>(
      call_registry(Opcode::agree_on_value, encode(held_ids, registry_.object_size)));
  remove_reachable_ids(std::move(held_ids), garbage);
  for (const ConstantId id : candidates) {
    if (garbage.contains(id)) {
      run_step(make_destruction_call(registry_.entries.extract(id).mapped().handle), ++last_step_);
    } else {
      registry_.entries.at(id).is_held_by_objects = true;
    }
  }
  has_changed_ = true;
}

void ConstantCollector::remove_reachable_ids(std::set<ConstantId> roots,
                                             std::set<ConstantId>& candidates) const {
  while (!roots.empty()) {
    const ConstantId id = roots.extract(roots.begin()).value();
    if (candidates.erase(id) > 0) {
      const std::set<ConstantId>& referenced_ids = registry_.entries.at(id).referenced_ids;
      roots.insert(referenced_ids.begin(), referenced_ids.end());
    }
  }
}

std::set<ConstantId> ConstantCollector::scan_all_objects(std::set<ConstantId> ids) {
  std::set<ConstantId> found_ids;
  registry_.object_size = 0;
  ReferenceScan scan{.ids = std::move(ids)};
  call_all_shards(Opcode::track_references, encode(scan.ids));
  for (std::optional<ScanPosition> start = ScanPosition{}; start;) {
    scan.start = *std::exchange(start, std::nullopt);
    const Bytes results = call_all_shards(Opcode::find_references, encode(scan));
    for (Decoder decoder(results); !decoder.get_remainder().empty();) {
      auto result = decoder.read<ReferenceScanResult>();
      found_ids.merge(result.found_ids);
      registry_.object_size += result.scanned_size;
      start = result.end && (!start || *result.end < *start) ? result.end : start;
    }
  }
  const Bytes results = call_all_shards(Opcode::take_tracked_references, encode(scan.ids));
  for (Decoder decoder(results); !decoder.get_remainder().empty();) {
    found_ids.merge(decoder.read<std::set<ConstantId>>());
  }
  return found_ids;
}

Bytes ConstantCollector::call_all_shards(Opcode opcode, Bytes argument) {
  return caller_
      .start_call<Bytes>(make_call({.address = make_address({})}, 0, opcode, std::move(argument)),
                         [](const Call& call) { return Bytes(get_call_result(call)); })
      .get_result();
}

void ConstantCollector::agree_on_constant(ConstantHandle handle) {
  if (is_registry_cleared_ || run_step(make_registry_call(Opcode::agree_on_value, encode(handle)),
                                       ++last_agreement_step_) == encode(handle)) {
    return;
  }
  // The first step is that of the last save_registry(), which the other execution may make earlier or later.
  registry_.entries.clear();
  for (int count = 0; count < 2; ++count) {
    has_changed_ = true;
    save_registry();
  }
  is_registry_cleared_ = true;
}

void ConstantCollector::add_constant(ConstantHandle handle, BytesView bytes) {
  Entry& entry = registry_.entries[handle.id_high] = {.handle = handle};
  finder_.find_ids(bytes, entry.referenced_ids);
  finder_.add_id(handle.id_high);
  has_changed_ = true;
}

void ConstantCollector::save_registry() {
  if (!std::exchange(has_changed_, false) || is_registry_cleared_) {
    return;
  }
  registry_.phase_index = phase_index_;
  if (encode(registry_).size() > max_registry_size) {
    registry_.entries.clear();
  }
  call_registry(std::exchange(is_registry_stored_, true) ? Opcode::write : Opcode::create, encode(registry_));
}

/// Returns empty bytes for a registry that does not exist.
Bytes ConstantCollector::call_registry(Opcode opcode, Bytes argument) {
  return run_step(make_registry_call(opcode, std::move(argument)), ++last_step_);
}

Bytes ConstantCollector::run_step(CallPointer call, std::uint64_t step) {
  call->set_up_step = step;
  return caller_
      .start_call<Bytes>(std::move(call),
                         [](const Call& completed) {
                           const bool has_no_result = completed.status == CallStatus::not_found ||
                                                      completed.status == CallStatus::nondeterministic_set_up;
                           return has_no_result ? Bytes() : Bytes(get_call_result(completed));
                         })
      .get_result();
}

}  // namespace lifeline::detail
