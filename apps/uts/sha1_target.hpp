// SHA-1 (FIPS 180-4) of short messages, one for each vector lane. Highway includes this file once per target.
#if defined(LIFELINE_UTS_SHA1_TARGET) == defined(HWY_TARGET_TOGGLE)
#ifdef LIFELINE_UTS_SHA1_TARGET
#undef LIFELINE_UTS_SHA1_TARGET
#else
#define LIFELINE_UTS_SHA1_TARGET
#endif

#include <hwy/highway.h>

#include <cstddef>
#include <cstdint>
#include <utility>

#include "tree.hpp"

HWY_BEFORE_NAMESPACE();
namespace uts::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Tag = hn::ScalableTag<std::uint32_t>;
using Vector = hn::Vec<Tag>;

/// Hashes `VectorCount` vectors of messages of `WordCount` words. Their rounds are interleaved, because the
/// rounds of one message form a dependency chain that leaves most execution units idle.
template <std::size_t VectorCount, std::size_t WordCount>
class Sha1 {
 public:
  HWY_INLINE void set_message_word(std::size_t vector_index, std::size_t word_index, Vector word) {
    schedules_[vector_index][word_index] = word;
  }

  HWY_INLINE void compute_digests() {
#pragma GCC unroll 4
    for (std::size_t vector_index = 0; vector_index < VectorCount; ++vector_index) {
#pragma GCC unroll 5
      for (std::size_t word_index = 0; word_index < state_word_count; ++word_index) {
        variables_[vector_index][word_index] = hn::Set(Tag(), initial_state[word_index]);
      }
      schedules_[vector_index][WordCount] = hn::Set(Tag(), 0x80000000U);
      schedules_[vector_index][15] = hn::Set(Tag(), WordCount * 32);
    }
    run_rounds(std::make_index_sequence<80 * VectorCount>());
  }

  [[nodiscard]] HWY_INLINE Vector get_digest_word(std::size_t vector_index, std::size_t word_index) const {
    return variables_[vector_index][word_index] + hn::Set(Tag(), initial_state[word_index]);
  }

 private:
  static constexpr State initial_state = {0x67452301, 0xEFCDAB89, 0x98BADCFE, 0x10325476, 0xC3D2E1F0};
  static constexpr std::uint32_t round_constants[] = {0x5A827999, 0x6ED9EBA1, 0x8F1BBCDC, 0xCA62C1D6};

  /// The padding words that are zero are never stored or read.
  static constexpr bool is_zero_word(std::size_t round) { return round > WordCount && round < 15; }

  template <int BitCount>
  static HWY_INLINE Vector rotate_left(Vector value) {
    return hn::RotateRight<32 - BitCount>(value);
  }

  /// Returns the exclusive or of `sum` and the schedule words of the given rounds.
  template <std::size_t Round, std::size_t... Rounds>
  static HWY_INLINE Vector combine_words(const Vector* schedule, auto... terms) {
    if constexpr (sizeof...(Rounds) > 0 && is_zero_word(Round)) {
      return combine_words<Rounds...>(schedule, terms...);
    } else if constexpr (sizeof...(Rounds) > 0) {
      return combine_words<Rounds...>(schedule, terms..., schedule[Round % 16]);
    } else if constexpr (is_zero_word(Round)) {
      return compute_parity(terms...);
    } else {
      return compute_parity(terms..., schedule[Round % 16]);
    }
  }

  static HWY_INLINE Vector compute_parity(Vector first) { return first; }
  static HWY_INLINE Vector compute_parity(Vector first, Vector second) { return first ^ second; }
  static HWY_INLINE Vector compute_parity(Vector first, Vector second, Vector third, auto... others) {
    return compute_parity(compute_round_function<20>(first, second, third), others...);
  }

  template <std::size_t Round>
  static HWY_INLINE Vector compute_round_function(Vector b, Vector c, Vector d) {
    constexpr bool is_parity = Round / 20 % 2 == 1;
#if HWY_TARGET == HWY_AVX3
    constexpr int truth_table = is_parity ? 0x96 : (Round < 20 ? 0xCA : 0xE8);
    return Vector{_mm512_ternarylogic_epi32(b.raw, c.raw, d.raw, truth_table)};
#else
    return is_parity ? b ^ c ^ d : (Round < 20 ? d ^ (b & (c ^ d)) : (b & (c | d)) | (c & d));
#endif
  }

  /// Prevents the compiler from reassociating a sum, which would lengthen the dependency chain.
  static HWY_INLINE Vector fix_evaluation_order(Vector value) {
#if HWY_TARGET != HWY_SCALAR
    asm("" : "+v"(value.raw));
#endif
    return value;
  }

  /// The five variables rotate through the array instead of being moved.
  template <std::size_t Round>
  static HWY_INLINE void run_round(Vector* variables, Vector* schedule) {
    constexpr std::size_t offset = 80 - Round;
    const Vector a = variables[offset % 5];
    Vector& b = variables[(offset + 1) % 5];
    const Vector c = variables[(offset + 2) % 5];
    const Vector d = variables[(offset + 3) % 5];
    Vector& e = variables[(offset + 4) % 5];
    if constexpr (Round >= 16) {
      schedule[Round % 16] =
          rotate_left<1>(combine_words<Round - 16, Round - 14, Round - 8, Round - 3>(schedule));
    }
    // Rotating first lets the round function overwrite the register of b, which saves a copy.
    const Vector rotated_b = rotate_left<30>(b);
    Vector sum = e + hn::Set(Tag(), round_constants[Round / 20]);
    if constexpr (!is_zero_word(Round)) {
      sum += schedule[Round % 16];
    }
    if constexpr (Round >= 2) {
      sum = fix_evaluation_order(fix_evaluation_order(sum) + compute_round_function<Round>(b, c, d));
    } else {
      sum += d ^ (b & (c ^ d));  // A constant.
    }
    e = sum + rotate_left<5>(a);
    b = rotated_b;
  }

  template <std::size_t... Steps>
  HWY_INLINE void run_rounds(std::index_sequence<Steps...> /*steps*/) {
    (run_round<Steps / VectorCount>(variables_[Steps % VectorCount], schedules_[Steps % VectorCount]), ...);
  }

  Vector variables_[VectorCount][state_word_count];
  Vector schedules_[VectorCount][16];
};

}  // namespace uts::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
