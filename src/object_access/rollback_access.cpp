#include "object_access/rollback_access.hpp"

#include <fmt/format.h>

#include <ranges>
#include <stdexcept>
#include <utility>

#include "object_store/object_names.hpp"

namespace lifeline::detail {

RollbackAccess::RollbackAccess(std::optional<std::string> kept_family)
    : kept_family_(std::move(kept_family)) {
  remember_all_object_names();
  get_gateway().set_proposer(proposer_);
}

void RollbackAccess::begin_speculation() {
  is_speculating_ = true;
  has_improved_bound_ = false;
  has_used_cache_ = false;
  // A rollback that emptied the caches would make a search that relies on them exponential, or endless.
  const std::uint64_t generation = to_number(proposer_.term) + 1;
  committed_cache_scope_ = exchange_cache_scope({speculative_caches_, generation, generation});
}

const CacheHandle* RollbackAccess::load_cache(ObjectAddress address, const void* type,
                                              const CacheLayout& layout) {
  has_used_cache_ = true;
  return SequentialAccess::load_cache(address, type, layout);
}

void RollbackAccess::on_call(const Call& call) {
  if (!is_speculating_ || call.is_read_only || call.opcode == Opcode::watch) {
    return;
  }
  has_update_ = true;
  has_improved_bound_ |= call.opcode == Opcode::combine && is_record_type(call.type);
  const std::uint64_t id_high = call.key.group != 0 ? call.key.group : call.key.address.id_high;
  const std::string name = find_object_name(id_high).value_or("(unknown name)");
  // The names go to a JSON document and to a command line.
  const std::string family = fmt::format("{:?}", name.substr(0, name.find('/')));
  updated_objects_.try_emplace(family, describe_object(id_high));
  if (kept_family_ && family != *kept_family_) {
    const OperationResult previous = get_store().execute_operation({{.key = call.key}, {}}, true);
    undo_log_.push_back({call.key, call.type,
                         is_success(previous.status) ? std::optional(Bytes(previous.bytes)) : std::nullopt});
  }
}

bool RollbackAccess::roll_back(std::uint64_t phase_index) {
  is_speculating_ = false;
  for (const auto& [key, type, state] : std::views::reverse(undo_log_)) {
    get_store().execute_operation(
        {{.key = key, .type = type, .opcode = state ? Opcode::write : Opcode::destroy}, state.value_or("")});
  }
  undo_log_.clear();
  ++proposer_.term;
  get_gateway().set_proposer(proposer_);
  restart_worker(phase_index);
  exchange_cache_scope(std::move(committed_cache_scope_));
  return std::exchange(has_update_, false);
}

void RollbackAccess::check_provisional_reads() {
  if (const std::optional<std::string> message = get_store().describe_provisional_read();
      message && !is_witness_read_error(*message)) {
    throw std::runtime_error(*message);
  }
}

}  // namespace lifeline::detail
