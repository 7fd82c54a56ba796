// The binary codec of messages, tasks and results. Integers are little-endian with fixed width, and lengths
// are LEB128. Decoding is bounds-checked and allocates memory in proportion to the input size, apart from the
// buckets of an unordered container.
#pragma once

#include <algorithm>
#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>

#include "lifeline/detail/bucket_layout.hpp"
#include "lifeline/detail/bytes.hpp"
#include "lifeline/detail/codec_defects.hpp"
#include "lifeline/detail/encoding.hpp"
#include "lifeline/detail/key_form.hpp"

namespace lifeline::detail {

static_assert(std::endian::native == std::endian::little, "lifeline requires a little-endian processor");

class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The size of the largest type that the program decodes or that a skeleton holds, if that is large. The
/// stacks have room for the runtime's temporary copies of it.
inline std::size_t max_decoded_type_size = 0;  // NOLINT(*-avoid-non-const-global-variables)

template <std::size_t Size>
inline const bool type_size_registration =
    (max_decoded_type_size = std::max(max_decoded_type_size, Size)) > 0;

template <typename T>
void register_type_size() {
  constexpr std::size_t min_registered_size = 4096;
  if constexpr (sizeof(T) >= min_registered_size) {
    static_cast<void>(&type_size_registration<sizeof(T)>);
  }
}

/// Names a type of the program whose encoding differs from that of version 1, if there is one.
inline const char* changed_encoding_name = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

template <typename T>
bool register_changed_encoding() noexcept {
  changed_encoding_name = static_cast<const char*>(__PRETTY_FUNCTION__);
  return true;
}

template <typename T>
inline const bool changed_encoding_registration = register_changed_encoding<T>();

/// Version 1 encoded any such class as its elements.
template <typename T>
concept InsertableRange = requires(T value) { value.insert(value.end(), std::move(*value.begin())); } &&
                          std::ranges::sized_range<T>;

template <typename T>
void detect_changed_encoding() {
  if constexpr (get_encoding<T>() == Encoding::aggregate || get_encoding<T>() == Encoding::opaque) {
    if constexpr (InsertableRange<T>) {
      static_cast<void>(&changed_encoding_registration<T>);
    }
  }
}

/// Applies the checks and registrations of a decoded type. It does nothing at run time.
template <typename T>
void register_decoded_type() {
  register_type_size<T>();
  detect_changed_encoding<T>();
  register_value_defects<T>();
  if constexpr (is_raw<T>()) {  // Its parts are not decoded one by one.
    []<typename... Parts>(TypeList<Parts...>) { (register_decoded_type<Parts>(), ...); }(list_parts<T>());
  }
}

template <typename T>
void check_comparable(const T& value, const char* role);

/// Throws std::domain_error if a key of `container` contains a NaN, which has then broken its order.
template <typename Container>
void check_container_keys(const Container& container) {
  if constexpr (requires { requires contains_float<typename Container::key_type>; }) {
    for (const auto& element : container) {
      if constexpr (MapLike<Container>) {
        check_comparable(element.first, "the key of a map");
      } else {
        check_comparable(element, "the element of a set");
      }
    }
  }
}

/// Appends encoded values to a byte string.
class Encoder {
 public:
  /// With `splices`, a large SharedBytes is added to that list instead of `output`.
  explicit Encoder(Bytes& output, Splices* splices = nullptr) : output_(&output), splices_(splices) {}

  /// Gives equal values equal encodings. Throws std::domain_error, which names `role`, for a NaN.
  static Encoder make_key_encoder(Bytes& output, const char* role) {
    Encoder encoder(output);
    encoder.key_role_ = role;
    encoder.omits_layouts_ = true;
    return encoder;
  }

  /// Omits the buckets and the order of unordered containers, and keeps every other difference.
  static Encoder make_content_encoder(Bytes& output) { return make_key_encoder(output, nullptr); }

  void write_raw(const void* data, std::size_t size) {
    output_->append(static_cast<const char*>(data), size);
  }

  /// Like write_raw(), but makes a splice of a large value.
  void write_raw_shared(const SharedBytes& value) {
    if (splices_ != nullptr && value.size() >= min_zero_copy_size) {
      splices_->push_back({.offset = output_->size(), .bytes = value});
    } else {
      output_->append(value.get_view());
    }
  }

  /// Writes the bytes that `value` stands for, without their length.
  void write_raw_spliced(const SplicedBytes& value) {
    if (value.splices.empty()) {
      return write_raw_shared(value.bytes);
    }
    std::size_t offset = 0;
    for (const Splice& splice : value.splices) {
      output_->append(value.bytes.get_view().substr(offset, splice.offset - offset));
      write_raw_shared(splice.bytes);
      offset = splice.offset;
    }
    output_->append(value.bytes.get_view().substr(offset));
  }

  void write_length(std::uint64_t length) {
    for (; length >= 0x80; length >>= 7U) {
      output_->push_back(static_cast<char>(length | 0x80U));
    }
    output_->push_back(static_cast<char>(length));
  }

  /// Writes `count` values without their count.
  template <typename T>
  void write_array(const T* values, std::size_t count) {
    if (can_write_raw<T>()) {
      return write_raw(values, count * sizeof(T));
    }
    for (std::size_t index = 0; index < count; ++index) {
      write(values[index]);
    }
  }

  template <typename T>
  void write(const T& value) {  // NOLINT(readability-function-cognitive-complexity): one case per Encoding.
    constexpr Encoding encoding = get_encoding<T>();
    if constexpr (requires { requires is_raw<T>() && !contains_float<T>; } || encoding == Encoding::boolean) {
      write_raw(&value, sizeof(T));
    } else if (can_write_raw<T>()) {
      write_raw(&value, sizeof(T));
    } else if constexpr (encoding == Encoding::serializer) {
      Serializer<T>::encode(*this, value);
    } else if constexpr (encoding == Encoding::member) {
      value.encode(*this);
    } else if constexpr (encoding == Encoding::scalar || encoding == Encoding::extended ||
                         encoding == Encoding::opaque) {
      write_leaf(value);
    } else if constexpr (encoding == Encoding::shared_bytes) {
      write_length(value.size());
      write_raw_shared(value);
    } else if constexpr (encoding == Encoding::optional) {
      write(value.has_value());
      if (value) {
        write(*value);
      }
    } else if constexpr (encoding == Encoding::variant) {
      write_length(value.index());
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (encoding == Encoding::fixed_array) {
      write_array(std::data(value), std::size(value));
    } else if constexpr (encoding == Encoding::tuple) {
      std::apply([&](const auto&... elements) { (this->write(elements), ...); }, value);
    } else if constexpr (encoding == Encoding::container && UnorderedContainer<T>) {
      write_unordered_container(value);
    } else if constexpr (encoding == Encoding::container || encoding == Encoding::bytes_view) {
      check_container_keys(value);
      write_elements(value);
    } else if constexpr (encoding == Encoding::aggregate) {
      write(tie_fields(value));
    } else {
      LIFELINE_ASSERT_SERIALIZABLE("an encoded value", T);
    }
  }

  /// Writes the length and the elements of `range`, as the encoding of a container does.
  template <std::ranges::sized_range Range>
  void write_elements(const Range& range) {
    write_length(range.size());
    write_elements_without_length(range);
  }

  template <std::ranges::sized_range Range>
  void write_elements_without_length(const Range& range) {
    using Element = std::ranges::range_value_t<Range>;
    if constexpr (std::ranges::contiguous_range<Range> && is_raw<Element>()) {
      write_array(range.data(), range.size());
    } else {
      for (const Element& element : range) {
        write_element(element);
      }
    }
  }

 private:
  template <typename T>
  [[nodiscard]] bool can_write_raw() const {
    if constexpr (is_raw<T>()) {
      return !contains_float<T> || key_role_ == nullptr;
    } else {
      return false;
    }
  }

  template <typename T>
  void write_leaf(const T& value) {
    output_->append(leaf_size<T>, '\0');
    copy_leaf(output_->data() + output_->size() - leaf_size<T>, value, key_role_);
  }

  template <typename Element>
  void write_element(const Element& element) {
    const std::size_t offset = output_->size();
    write(element);
    if (output_->size() == offset) {
      output_->push_back(0);  // One byte or more per element lets the decoder bound the length.
    }
  }

  template <typename Container>
  void write_unordered_container(const Container& container) {
    if (omits_layouts_ || is_default_layout(container)) {
      return write_sorted_elements(container);
    }
    check_container_keys(container);
    output_->append(bucket_layout_marker);
    write(get_bucket_layout(container));
    write_length(container.size());
    std::vector<const typename Container::value_type*> elements;
    elements.reserve(container.size());
    for (const auto& element : container) {
      elements.push_back(&element);
    }
    for (std::size_t index = elements.size(); index > 0; --index) {
      write_element(*elements[index - 1]);
    }
  }

  template <typename Container>
  void write_sorted_elements(const Container& container) {
    std::vector<Bytes> encodings;
    for (const auto& element : container) {
      make_key_encoder(encodings.emplace_back(), key_role_).write_element(element);
    }
    std::sort(encodings.begin(), encodings.end());
    write_length(encodings.size());
    for (const Bytes& encoding : encodings) {
      output_->append(encoding);
    }
  }

  Bytes* output_;
  Splices* splices_;
  const char* key_role_ = nullptr;  ///< Null unless this is a key encoder.
  bool omits_layouts_ = false;
};

/// Reads values from a byte string. Throws DecodeError on malformed input.
class Decoder {
 public:
  explicit Decoder(BytesView input) : input_(input) {}
  explicit Decoder(const std::same_as<SplicedBytes> auto& input)
      : input_(input.bytes.get_view()), input_size_(input_.size()), splices_(input.splices) {}

  [[nodiscard]] BytesView get_remainder() const { return input_; }

  void check_end() const {
    if (!input_.empty()) {
      throw DecodeError("encoded value has trailing bytes");
    }
  }

  BytesView read_raw(std::size_t size) {
    if (size > input_.size()) {
      throw DecodeError("encoded value is truncated");
    }
    const BytesView bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  std::uint64_t read_length() {
    std::uint64_t length = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto byte = read<std::uint8_t>();
      length |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) {
        return length;
      }
    }
    throw DecodeError("encoded length exceeds 64 bits");
  }

  template <typename T>
  T read() {
    T value{};
    read_into(value);
    return value;
  }

  /// Reads `count` values that Encoder::write_array wrote.
  template <typename T>
  void read_array(T* values, std::size_t count) {
    register_decoded_type<T>();
    if constexpr (is_raw<T>()) {
      read_bytes(values, count * sizeof(T));
    } else {
      for (std::size_t index = 0; index < count; ++index) {
        read_into(values[index]);
      }
    }
  }

  template <typename T>
  void read_into(T& value) {  // NOLINT(readability-function-cognitive-complexity): one case per Encoding.
    constexpr Encoding encoding = get_encoding<T>();
    register_decoded_type<T>();
    if constexpr (is_raw<T>()) {
      read_bytes(&value, sizeof(T));
    } else if constexpr (encoding == Encoding::opaque) {
      read_class_bytes(value);
    } else if constexpr (encoding == Encoding::serializer) {
      Serializer<T>::decode(*this, value);
    } else if constexpr (encoding == Encoding::member) {
      value.decode(*this);
    } else if constexpr (encoding == Encoding::boolean) {
      value = read<std::uint8_t>() != 0;
    } else if constexpr (encoding == Encoding::extended) {
      read_bytes(&value, extended_float_size);
    } else if constexpr (encoding == Encoding::bytes_view) {
      value = read_raw(read_length());
    } else if constexpr (encoding == Encoding::shared_bytes) {
      value = read_shared_bytes();
    } else if constexpr (encoding == Encoding::optional) {
      value.reset();
      if (read<bool>()) {
        value.emplace(read<typename T::value_type>());
      }
    } else if constexpr (encoding == Encoding::variant) {
      read_alternative(value, read_length());
    } else if constexpr (encoding == Encoding::fixed_array) {
      read_array(std::data(value), std::size(value));
    } else if constexpr (encoding == Encoding::tuple) {
      std::apply([&](auto&... elements) { (this->read_into(elements), ...); }, value);
    } else if constexpr (encoding == Encoding::container && UnorderedContainer<T>) {
      read_unordered_container(value);
    } else if constexpr (encoding == Encoding::container) {
      read_elements(value);
    } else if constexpr (encoding == Encoding::aggregate) {
      auto fields = tie_fields(value);
      read_into(fields);
    } else {
      LIFELINE_ASSERT_SERIALIZABLE("a decoded value", T);
    }
  }

  /// Reads what precedes the length of an unordered container.
  std::optional<BucketLayout> read_bucket_layout() {
    if (!input_.starts_with(bucket_layout_marker)) {
      return std::nullopt;
    }
    input_.remove_prefix(bucket_layout_marker.size());
    return read<BucketLayout>();
  }

  /// Reads the length of a container, whose elements read_element() then returns.
  std::size_t read_element_count(std::size_t minimum_element_size) {
    const std::uint64_t count = read_length();
    if (count > input_.size() / minimum_element_size) {
      throw DecodeError("encoded element count exceeds the input size");
    }
    return count;
  }

  template <typename Element>
  Element read_element() {
    const std::size_t remaining_size = input_.size();
    auto element = read<Element>();
    if (input_.size() == remaining_size) {
      read_raw(1);
    }
    return element;
  }

 private:
  SharedBytes read_shared_bytes() {
    const std::uint64_t size = read_length();
    if (splices_.empty() || splices_.front().offset != input_size_ - input_.size()) {
      return SharedBytes::retain_range(read_raw(size));
    }
    return std::exchange(splices_, splices_.subspan(1)).front().bytes;
  }

  void read_bytes(void* destination, std::size_t size) {
    if (size > 0) {
      std::memcpy(destination, read_raw(size).data(), size);
    }
  }

  /// Another field can lie in the tail padding of `value`, or at the address of an empty class.
  template <typename T>
  void read_class_bytes(T& value) {
    const BytesView bytes = read_raw(sizeof(T));
    if constexpr (!std::is_empty_v<T>) {
      std::memcpy(static_cast<void*>(std::addressof(value)), bytes.data(), std::min(data_size<T>, sizeof(T)));
    }
  }

  template <typename Container>
  void read_elements(Container& container) {
    using Element = std::ranges::range_value_t<Container>;
    if constexpr (std::ranges::contiguous_range<Container> && is_raw<Element>()) {
      container.resize(read_element_count(sizeof(Element)));
      read_array(container.data(), container.size());
    } else {
      container.clear();
      for (std::size_t remaining = read_element_count(1); remaining > 0; --remaining) {
        container.insert(container.end(), read_entry<Container>());
      }
    }
  }

  template <typename Container>
  auto read_entry() {
    if constexpr (MapLike<Container>) {
      return read_element<std::pair<typename Container::key_type, typename Container::mapped_type>>();
    } else {
      return read_element<std::ranges::range_value_t<Container>>();
    }
  }

  template <typename Container>
  void read_unordered_container(Container& container) {
    const std::optional<BucketLayout> layout = read_bucket_layout();
    static_cast<ContainerBase<Container>&>(container) = ContainerBase<Container>();
    if (!layout) {
      return read_elements(container);
    }
    const std::size_t element_count = read_element_count(1);
    bool is_reproduced = true;
    restore_bucket_layout(container, *layout, element_count, [&] {
      for (std::size_t index = 0; index < element_count; ++index) {
        const auto* const element = &*container.insert(container.begin(), read_entry<Container>());
        if (element != &*container.begin()) {  // libstdc++ inserts after an equal key.
          auto node = container.extract(container.begin());
          container.insert(container.begin(), std::move(node));
        }
        is_reproduced = is_reproduced && element == &*container.begin();
      }
    });
    if (!is_reproduced || container.bucket_count() != layout->bucket_count) {
      throw DecodeError(
          "the order of an unordered container cannot be reproduced; its hash function must give the same "
          "values in every process");
    }
  }

  template <std::size_t Index = 0, typename Variant>
  void read_alternative(Variant& value, std::uint64_t index) {
    if constexpr (Index == std::variant_size_v<Variant>) {
      throw DecodeError("encoded variant index is out of range");
    } else if (index == Index) {
      read_into(value.template emplace<Index>());
    } else {
      read_alternative<Index + 1>(value, index);
    }
  }

  BytesView input_;
  std::size_t input_size_ = 0;  ///< Before the first read. Set only with `splices_`.
  std::span<const Splice> splices_;
};

}  // namespace lifeline::detail

/// The encoding of a value with splices must be contiguous when it is decoded, as a received message is.
template <>
struct lifeline::Serializer<lifeline::detail::SplicedBytes> {
  static void encode(detail::Encoder& encoder, const detail::SplicedBytes& value) {
    encoder.write_length(value.size());
    encoder.write_raw_spliced(value);
  }
  static void decode(detail::Decoder& decoder, detail::SplicedBytes& value) {
    value = decoder.read<detail::SharedBytes>();
  }
};

namespace lifeline::detail {

/// Returns the concatenated encodings of `values`.
template <typename... Values>
Bytes encode(const Values&... values) {
  Bytes bytes;
  Encoder encoder(bytes);
  (encoder.write(values), ...);
  return bytes;
}

/// Returns the encoding that all values equal to `key` share. Throws std::domain_error for a NaN.
template <typename T>
Bytes encode_key(const T& key, const char* role) {
  static_assert(
      has_key_form<T>,
      "lifeline: this key contains a class with padding or floating-point fields, so equal keys may have "
      "different bytes; give the class `operator==` and a constexpr default constructor, or make it a struct "
      "without constructors");
  register_key_defects<T>();
  Bytes bytes;
  Encoder::make_key_encoder(bytes, role).write(key);
  return bytes;
}

/// Returns an encoding for comparisons, which does not depend on the history of an unordered container.
template <typename T>
Bytes encode_contents(const T& value) {
  Bytes bytes;
  Encoder::make_content_encoder(bytes).write(value);
  return bytes;
}

/// Requires a type that may contain a floating-point number. It encodes only what it cannot traverse.
template <typename T>
void check_parts_comparable(const T& value, const char* role) {
  constexpr Encoding encoding = get_encoding<T>();
  if constexpr (encoding == Encoding::tuple) {
    std::apply([&](const auto&... elements) { (detail::check_comparable(elements, role), ...); }, value);
  } else if constexpr (encoding == Encoding::aggregate) {
    std::apply([&](const auto&... fields) { (detail::check_comparable(fields, role), ...); },
               tie_fields(value));
  } else if constexpr (encoding == Encoding::fixed_array || encoding == Encoding::container) {
    for (const auto& element : value) {
      detail::check_comparable(element, role);
    }
  } else {
    Bytes bytes;
    Encoder::make_key_encoder(bytes, role).write(value);
  }
}

/// Throws std::domain_error, which names `role`, if `value` contains a NaN.
template <typename T>
void check_comparable(const T& value, const char* role) {
  if constexpr (std::is_floating_point_v<T>) {
    normalize_float(value, role);
  } else if constexpr (requires { requires Serializable<T> && may_contain_float<T>; }) {
    check_parts_comparable(value, role);
  }
}

/// Like check_comparable(), and returns `value`, or 0.0 in place of -0.0.
template <typename T>
std::conditional_t<std::is_floating_point_v<T>, T, const T&> normalize_key(const T& value, const char* role) {
  if constexpr (std::is_floating_point_v<T>) {
    return normalize_float(value, role);
  } else {
    check_comparable(value, role);
    return value;  // NOLINT(bugprone-return-const-ref-from-parameter): callers use it in one expression.
  }
}

/// Like encode(), but copies no large SharedBytes.
template <typename... Values>
SplicedBytes encode_spliced(const Values&... values) {
  Bytes bytes;
  Splices splices;
  Encoder(bytes, &splices).write(std::tie(values...));
  return {SharedBytes(std::move(bytes)), std::move(splices)};
}

/// Returns the bytes that `value` stands for. That copies them if it has splices.
inline SharedBytes join_splices(const SplicedBytes& value) {
  if (value.splices.empty()) {
    return value.bytes;
  }
  Bytes bytes;
  bytes.reserve(value.size());
  Encoder(bytes).write_raw_spliced(value);
  return SharedBytes(std::move(bytes));
}

/// Decodes one value that spans all of `input`, which is bytes, SplicedBytes or a Decoder. A decoded
/// BytesView points into the input.
template <typename T, typename Input = BytesView>
T decode(const Input& input) {
  Decoder decoder(input);
  T value = decoder.read<T>();
  decoder.check_end();
  return value;
}

}  // namespace lifeline::detail
