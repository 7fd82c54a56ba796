#pragma once

#include <cstring>
#include <deque>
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
CallPointer make_destruction_call(ConstantHandle handle);

/// Fetches the chunks of a constant in order, with a bounded number in transit.
class ConstantReader {
 public:
  /// `opcode` is `read` or `read_constant`. Throws ObjectError, as the other functions do.
  ConstantReader(Caller caller, ConstantHandle handle, Opcode opcode);

  /// The result is valid until the next call, and empty at the end.
  BytesView read_chunk();
  Bytes read_remainder();

 private:
  Caller caller_;
  ConstantHandle handle_;
  Opcode opcode_;
  std::uint32_t started_count_ = 0;
  std::deque<Future<BytesView>> futures_;  ///< The first holds the previous chunk, if there was one.
};

/// An array of plain values takes each chunk as it arrives, so its encoding is never in memory.
template <typename T>
std::shared_ptr<const void> decode_constant(ConstantReader& reader) {
  if constexpr (get_encoding<T>() == Encoding::container &&
                (is_specialization<T, std::vector> || is_specialization<T, std::basic_string>)) {
    using Element = typename T::value_type;
    if constexpr (std::ranges::contiguous_range<T> && is_raw<Element>()) {
      auto values = std::make_shared<T>();
      Decoder header(reader.read_chunk());
      values->reserve(header.read_length());
      std::size_t byte_count = 0;
      for (BytesView chunk = header.get_remainder(); !chunk.empty(); chunk = reader.read_chunk()) {
        values->resize((byte_count + chunk.size() + sizeof(Element) - 1) / sizeof(Element));
        std::memcpy(reinterpret_cast<char*>(values->data()) + byte_count, chunk.data(), chunk.size());
        byte_count += chunk.size();
      }
      return values;
    }
  }
  return std::make_shared<const T>(decode<T>(reader.read_remainder()));
}

}  // namespace detail

/// A std::vector of plain values, or a string, is decoded as it arrives. Any other type also needs the memory
/// of its encoding while it is decoded.
template <typename T>
class GlobalRef<Constant<T>> {
  LIFELINE_ASSERT_SERIALIZABLE("the value of a Constant", T);

 public:
  /// A null reference.
  GlobalRef() = default;

  /// In set-up code: stores `value`. Equal values are one constant. It is destroyed before the set-up code of
  /// a later round, once no round, result, object or other constant holds a reference to it. One that only a
  /// client holds does not count. The runtime finds a reference by its bytes, so do not transform one.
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
                                          &detail::decode_constant<T>);
    }));
  }

  /// Fetches the value from its homes.
  [[nodiscard]] T read(detail::Caller caller) const {
    return detail::decode<T>(detail::ConstantReader(caller, handle_, detail::Opcode::read).read_remainder());
  }

  /// In set-up code: removes the constant at once.
  void destroy(detail::SetupCaller caller) const {
    caller.start_call(detail::make_destruction_call(handle_), &detail::decode_call_result<void>).get_result();
  }

 private:
  detail::ConstantHandle handle_;
};

}  // namespace lifeline
