// Problems, tasks, bags, rounds, results and objects travel between nodes, so they must be serializable.
// These are, with no code:
//
// - numbers, enums, strings, std::complex, std::bitset, the types of std::chrono, and the standard random
//   engines and distributions;
// - C arrays, and standard containers other than std::forward_list and the adaptors. An unordered container
//   keeps its order of iteration, for which its hash function must give the same values in every process;
// - std::optional, std::variant, pairs and tuples;
// - structs with up to 64 public fields, and no constructor, base class or bit-field;
// - global references, caches and input files;
// - trivially copyable classes that are under 8 bytes, or declare `using PointerFreeType = TheClass;`. They
//   are copied as bytes. With Clang, they must have no padding and no floating-point field.
//
// Any other class needs a default constructor and these public members:
//
//   void encode(lifeline::Encoder& encoder) const { encoder.write(first_); encoder.write(second_); }
//   void decode(lifeline::Decoder& decoder) { decoder.read_into(first_); decoder.read_into(second_); }
//
// For a class that you cannot change, specialize lifeline::Serializer<T> with
// `static void encode(Encoder&, const T&)` and `static void decode(Decoder&, T&)`, or write this outside any
// namespace, before its first use:
//
//   template <>
//   inline constexpr bool lifeline::is_pointer_free<geometry::Point> = true;
//
// Pointers, views and iterators are compile errors. So are a class that adds fields to a container or to a
// class with `encode`, and a map or set whose comparator or hasher has state or is a function pointer.
//
// Keys, owners of claims and the expected value of `compare_exchange` are compared by their serialized
// fields. Padding, the sign of a zero and the order of an unordered container make no difference. A class
// that is copied as bytes and has padding or floating-point fields needs `operator==` and a `constexpr`
// constructor to be a key.
#pragma once

#include "lifeline/detail/codec.hpp"

namespace lifeline {

/// `write(value)` appends any serializable value.
using Encoder = detail::Encoder;
/// `read_into(value)` and `read<T>()` read the values in the order in which they were written.
using Decoder = detail::Decoder;
/// The input of a Decoder is truncated or invalid.
using DecodeError = detail::DecodeError;

}  // namespace lifeline
