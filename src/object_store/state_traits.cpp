#include "lifeline/detail/state_traits.hpp"

#include <unordered_map>
#include <unordered_set>

#include "object_store/type_registry.hpp"

namespace lifeline::detail {
namespace {

struct StateTraits {
  std::unordered_map<TypeId, RecordOrder> record_orders;
  std::unordered_set<TypeId> number_types;
  std::unordered_set<TypeId> integer_types;
};

/// Changes only during static initialization, and is never destroyed.
StateTraits& get_traits() {
  static auto* const traits = new StateTraits();
  return *traits;
}

}  // namespace

void register_record_order(const ObjectType& type, RecordOrder order) noexcept {
  get_traits().record_orders.emplace(type.id, order);
}

void register_number_type(const ObjectType& type, bool is_floating_point) noexcept {
  get_traits().number_types.insert(type.id);
  if (!is_floating_point) {
    get_traits().integer_types.insert(type.id);
  }
}

const RecordOrder* find_record_order(TypeId type) {
  const auto entry = get_traits().record_orders.find(resolve_layout_id(type));
  return entry == get_traits().record_orders.end() ? nullptr : &entry->second;
}

bool is_number_type(TypeId type) {
  return get_traits().number_types.contains(resolve_layout_id(type));
}

bool is_integer_type(TypeId type) {
  return get_traits().integer_types.contains(resolve_layout_id(type));
}

}  // namespace lifeline::detail
