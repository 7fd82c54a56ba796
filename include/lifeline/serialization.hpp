// Problems, tasks, bags, rounds and results travel between nodes, so they must be serializable. These are,
// with no code: numbers, enums, strings, standard containers, C arrays, `std::bitset`, `std::optional`,
// `std::variant`, pairs, tuples, aggregates of serializable types, and trivially copyable classes that are
// under 8 bytes or declared by lifeline::is_pointer_free. Any other class needs a default constructor and
// these members, or a specialization of lifeline::Serializer:
//
//   void encode(lifeline::Encoder& encoder) const { encoder.write(first_); encoder.write(second_); }
//   void decode(lifeline::Decoder& decoder) { decoder.read_into(first_); decoder.read_into(second_); }
#pragma once

#include "lifeline/detail/codec.hpp"

namespace lifeline {

using Encoder = detail::Encoder;
using Decoder = detail::Decoder;
using DecodeError = detail::DecodeError;

}  // namespace lifeline
