#include "object_store/decoded_state.hpp"

#include <unordered_map>

#include "object_store/type_registry.hpp"
#include "wire/user_code_lock.hpp"

namespace lifeline::detail {
namespace {

/// Changes only during static initialization, and is never destroyed.
std::unordered_map<TypeId, StateDecoder>& get_decoders() {
  static auto* const decoders = new std::unordered_map<TypeId, StateDecoder>();
  return *decoders;
}

class LockingDecodedState final : public DecodedState {
 public:
  LockingDecodedState(StateDecoder decoder, BytesView state) {
    const UserCodeLock lock;
    state_ = decoder(state);
  }

  ~LockingDecodedState() override {
    const UserCodeLock lock;
    state_.reset();
  }

  LockingDecodedState(const LockingDecodedState&) = delete;
  LockingDecodedState& operator=(const LockingDecodedState&) = delete;

  void combine_operand(BytesView operand) override {
    const UserCodeLock lock;
    state_->combine_operand(operand);
  }

  [[nodiscard]] Bytes encode_state() const override {
    const UserCodeLock lock;
    return state_->encode_state();
  }

 private:
  std::unique_ptr<DecodedState> state_;
};

}  // namespace

bool register_state_decoder(const ObjectType& type, StateDecoder decoder) noexcept {
  get_decoders().emplace(type.id, decoder);
  return true;
}

std::unique_ptr<DecodedState> decode_state(TypeId type, BytesView state) {
  const auto entry = get_decoders().find(resolve_layout_id(type));
  return entry == get_decoders().end() ? nullptr
                                       : std::make_unique<LockingDecodedState>(entry->second, state);
}

}  // namespace lifeline::detail
