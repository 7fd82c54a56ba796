// The binary codec of messages, tasks and results. Integers are little-endian with fixed width, and lengths
// are LEB128. Decoding is bounds-checked and allocates memory in proportion to the input size.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <optional>
#include <ranges>
#include <stdexcept>
#include <tuple>
#include <type_traits>
#include <variant>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

static_assert(std::endian::native == std::endian::little, "lifeline requires a little-endian processor");

class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename T, template <typename...> typename Template>
inline constexpr bool is_specialization = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool is_specialization<Template<Arguments...>, Template> = true;

/// A type for which every bit pattern is a value.
template <typename T>
concept RawScalar = (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T> ||
                    is_specialization<T, std::chrono::duration>;

template <typename T>
concept RawSequence = std::ranges::contiguous_range<T> && RawScalar<std::ranges::range_value_t<T>>;

template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

/// Appends encoded values to a byte string.
class Encoder {
 public:
  explicit Encoder(Bytes& output) : output_(&output) {}

  void write_raw(const void* data, std::size_t size) {
    output_->append(static_cast<const char*>(data), size);
  }

  void write_length(std::uint64_t length) {
    for (; length >= 0x80; length >>= 7U) {
      output_->push_back(static_cast<char>(length | 0x80U));
    }
    output_->push_back(static_cast<char>(length));
  }

  template <typename T>
  void write(const T& value) {
    if constexpr (RawScalar<T> || std::is_same_v<T, bool>) {
      write_raw(&value, sizeof(T));
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      write(value.get_view());
    } else if constexpr (is_specialization<T, std::optional>) {
      write(value.has_value());
      if (value) {
        write(*value);
      }
    } else if constexpr (is_specialization<T, std::variant>) {
      write_length(value.index());
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (TupleLike<T>) {
      std::apply([this](const auto&... elements) { (this->write(elements), ...); }, value);
    } else if constexpr (RawSequence<T>) {
      write_length(value.size());
      write_raw(value.data(), value.size() * sizeof(*value.data()));
    } else if constexpr (std::ranges::sized_range<T>) {
      write_length(value.size());
      for (const auto& element : value) {
        write(element);
      }
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

 private:
  Bytes* output_;
};

/// Reads values from a byte string. Throws DecodeError on malformed input.
class Decoder {
 public:
  explicit Decoder(BytesView input) : input_(input) {}

  [[nodiscard]] BytesView get_remainder() const { return input_; }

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

  template <typename T>
  void read_into(T& value) {
    if constexpr (RawScalar<T>) {
      std::memcpy(static_cast<void*>(&value), read_raw(sizeof(T)).data(), sizeof(T));
    } else if constexpr (std::is_same_v<T, bool>) {
      value = read<std::uint8_t>() != 0;
    } else if constexpr (std::is_same_v<T, BytesView>) {
      value = read_raw(read_length());
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      value = SharedBytes(read<Bytes>());
    } else if constexpr (is_specialization<T, std::optional>) {
      value = read<bool>() ? T(read<typename T::value_type>()) : std::nullopt;
    } else if constexpr (is_specialization<T, std::variant>) {
      read_alternative(value, read_length());
    } else if constexpr (TupleLike<T>) {
      std::apply([this](auto&... elements) { (this->read_into(elements), ...); }, value);
    } else if constexpr (RawSequence<T>) {
      value.resize(read_element_count(sizeof(*value.data())));
      const BytesView bytes = read_raw(value.size() * sizeof(*value.data()));
      if (!bytes.empty()) {
        std::memcpy(static_cast<void*>(value.data()), bytes.data(), bytes.size());
      }
    } else if constexpr (std::ranges::sized_range<T>) {
      read_elements(value);
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read_into(field); });
    }
  }

 private:
  std::size_t read_element_count(std::size_t minimum_element_size) {
    const std::uint64_t count = read_length();
    if (count > input_.size() / minimum_element_size) {
      throw DecodeError("encoded element count exceeds the input size");
    }
    return count;
  }

  template <typename Container>
  void read_elements(Container& container) {
    container.clear();
    for (std::size_t remaining = read_element_count(1); remaining > 0; --remaining) {
      if constexpr (requires { typename Container::mapped_type; }) {
        container.insert(container.end(),
                         read<std::pair<typename Container::key_type, typename Container::mapped_type>>());
      } else {
        container.insert(container.end(), read<typename Container::value_type>());
      }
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
};

/// Returns the concatenated encodings of `values`.
template <typename... Values>
Bytes encode(const Values&... values) {
  Bytes bytes;
  Encoder encoder(bytes);
  (encoder.write(values), ...);
  return bytes;
}

/// Decodes one value that spans all of `bytes`. A decoded BytesView points into `bytes`.
template <typename T>
T decode(BytesView bytes) {
  Decoder decoder(bytes);
  T value = decoder.read<T>();
  if (!decoder.get_remainder().empty()) {
    throw DecodeError("encoded value has trailing bytes");
  }
  return value;
}

}  // namespace lifeline::detail
