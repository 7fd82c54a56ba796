#pragma once

#include <memory>

#include "lifeline/objects/reference.hpp"

namespace lifeline {

/// An immutable value of any size, such as a lookup table, that tasks read from their node's memory.
template <typename T>
struct Constant;

namespace detail {

template <typename T>
inline constexpr LayoutId layout_id<Constant<T>> = make_layout_id<T>("lifeline.constant");

/// A constant is a group of chunks. Its address is a hash of its type and content, so no copy is ever stale.
struct ConstantHandle {
  std::uint64_t id_high = 0;
  std::uint32_t id_low = 0;
  std::uint32_t chunk_count = 0;

  [[nodiscard]] ObjectAddress get_address() const { return {.id_high = id_high, .id_low = id_low}; }
};

/// Makes set-up code destroy the constants without a reference, which other programs need not look for.
bool enable_constant_collection() noexcept;

template <typename T>
inline const bool constant_registration = enable_constant_collection();

ConstantHandle store_constant(SetupCaller caller, const ObjectType& type, BytesView bytes);
Bytes fetch_constant(Caller caller, ConstantHandle handle, Opcode opcode);
CallPointer make_destruction_call(ConstantHandle handle);

}  // namespace detail

template <typename T>
class GlobalRef<Constant<T>> {
  LIFELINE_ASSERT_SERIALIZABLE("the value of a Constant", T);

 public:
  /// A null reference.
  GlobalRef() = default;

  /// Stores `value`. Equal values are one constant. It is destroyed once no round, result, object or other
  /// constant holds a reference to it.
  GlobalRef(detail::SetupCaller caller, detail::ExactParameter<T> value)
      : handle_(detail::store_constant(caller, detail::get_object_type<Constant<T>>(),
                                       detail::encode<T>(value))) {
    static_cast<void>(&detail::type_registration<Constant<T>>);
    static_cast<void>(&detail::constant_registration<T>);
  }

  /// Returns the node's copy, which is valid until the task returns. The first call on a node fetches it.
  [[nodiscard]] const T& get_value(detail::TaskCaller caller) const {
    const detail::ObjectAddress address = handle_.get_address();
    return *static_cast<const T*>(caller.access->get_local_copy<Constant<T>>(address, [&] {
      return caller.access->load_constant(address, detail::get_type_id<Constant<T>>(), handle_.chunk_count,
                                          [](detail::BytesView bytes) -> std::shared_ptr<const void> {
                                            return std::make_shared<const T>(detail::decode<T>(bytes));
                                          });
    }));
  }

  /// Fetches the value from its homes.
  [[nodiscard]] T read(detail::Caller caller) const {
    return detail::decode<T>(detail::fetch_constant(caller, handle_, detail::Opcode::read));
  }

  void destroy(detail::SetupCaller caller) const {
    caller.start_call(detail::make_destruction_call(handle_), &detail::decode_call_result<void>).get_result();
  }

 private:
  detail::ConstantHandle handle_;
};

}  // namespace lifeline
