#include "object_store/decoded_state.hpp"

#include <unordered_map>

#include "object_store/type_registry.hpp"

namespace lifeline::detail {
namespace {

/// Changes only during static initialization, and is never destroyed.
std::unordered_map<TypeId, StateDecoder>& get_decoders() {
  static auto* const decoders = new std::unordered_map<TypeId, StateDecoder>();
  return *decoders;
}

}  // namespace

bool register_state_decoder(const ObjectType& type, StateDecoder decoder) noexcept {
  get_decoders().emplace(type.id, decoder);
  return true;
}

std::unique_ptr<DecodedState> decode_state(TypeId type, BytesView state) {
  const auto entry = get_decoders().find(resolve_layout_id(type));
  return entry == get_decoders().end() ? nullptr : entry->second(state);
}

}  // namespace lifeline::detail
