// Highway compiles the code between HWY_BEFORE_NAMESPACE and HWY_AFTER_NAMESPACE once per target.
// journal/uts-kernel.md has the measurements behind the constants.
#include "kernel.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel.cpp"
#include <hwy/foreach_target.h>

#include "sha1_target.hpp"

HWY_BEFORE_NAMESPACE();
namespace uts::HWY_NAMESPACE {
namespace {

constexpr std::size_t lane_count = hn::MaxLanes(Tag());
constexpr std::size_t interleaved_vector_count = lane_count == 1 ? 1 : 2;
/// The number of children that are hashed at once.
constexpr std::size_t group_size = lane_count * interleaved_vector_count;
/// The groups of a batch are independent, so the processor overlaps one's stores with the next one's rounds.
constexpr std::size_t batch_size = group_size * 4;

/// Stores the selected lanes of `vector` contiguously. Overwrites a whole vector at `destination`.
#if HWY_TARGET == HWY_AVX2
// Highway 1.0's Compress for this target copies a 1 KiB table to the stack on every call.
constexpr auto selected_lane_indices = [] {
  std::array<std::uint64_t, 256> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    for (unsigned lane = lane_count; lane-- > 0;) {
      table[mask] = (mask >> lane & 1U) != 0 ? table[mask] << 8U | lane : table[mask];
    }
  }
  return table;
}();

HWY_INLINE void store_selected(Vector vector, hn::Mask<Tag> mask, std::uint32_t* destination) {
  std::uint8_t mask_bits[8];
  hn::StoreMaskBits(Tag(), mask, mask_bits);
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(&selected_lane_indices[mask_bits[0]]);
  const Vector indices = hn::PromoteTo(Tag(), hn::LoadU(hn::Rebind<std::uint8_t, Tag>(), bytes));
  hn::StoreU(hn::TableLookupLanes(vector, hn::IndicesFromVec(Tag(), indices)), Tag(), destination);
}
#else
HWY_INLINE void store_selected(Vector vector, hn::Mask<Tag> mask, std::uint32_t* destination) {
  hn::StoreU(hn::Compress(vector, mask), Tag(), destination);
}
#endif

/// One call of expand_frames.
class Batch {
 public:
  Batch(const Tree& tree, FrameStack& stack)
      : tree_(tree), words_(stack.get_words()), stride_(stack.get_stride()) {}

  /// Processes the frames in [begin, end), and returns the new size of the stack.
  HWY_INLINE std::size_t expand(std::size_t begin, std::size_t end, TreeStatistics& statistics) {
    Totals totals = {.stack_size = begin};
    if (end - begin <= lane_count) {
      expand_group<1, true>(begin, end, totals);
    } else if (end - begin < group_size) {
      expand_group<interleaved_vector_count, true>(begin, end, totals);
    } else {
      for (std::size_t index = begin; index < end; index += group_size) {
        expand_group<interleaved_vector_count, false>(index, end, totals);
      }
    }
    const std::size_t parent_count = push_parents(totals);
    statistics.combine({.task_count = end - begin,
                        .leaf_count = end - begin - parent_count,
                        .max_depth = hn::GetLane(hn::MaxOfLanes(Tag(), totals.max_depth)),
                        .checksum = (sum_lanes(totals.first_words) << 32U) +
                                    (sum_lanes(totals.second_word_high_halves) << 16U) +
                                    sum_lanes(totals.second_word_low_halves)});
    return totals.stack_size + parent_count;
  }

 private:
  struct Totals {
    Vector first_words = hn::Zero(Tag());
    Vector second_word_high_halves = hn::Zero(Tag());
    Vector second_word_low_halves = hn::Zero(Tag());
    Vector max_depth = hn::Zero(Tag());
    std::size_t stack_size = 0;
    std::size_t candidate_count = 0;
  };

  static HWY_INLINE Vector broadcast(std::uint32_t value) { return hn::Set(Tag(), value); }

  static HWY_INLINE std::uint64_t sum_lanes(Vector vector) {
    return hn::GetLane(hn::SumOfLanes(Tag(), vector));
  }

  [[nodiscard]] HWY_INLINE std::uint32_t* get_column(std::size_t column) const {
    return words_ + column * stride_;
  }

  [[nodiscard]] HWY_INLINE Vector load_column(std::size_t column, std::size_t index) const {
    return hn::LoadU(Tag(), get_column(column) + index);
  }

  /// Sets the messages of `sha1` to the last child of each frame from `begin`.
  template <std::size_t VectorCount>
  HWY_INLINE void load_messages(Sha1<VectorCount, 6>& sha1, std::size_t begin) const {
#pragma GCC unroll 4
    for (std::size_t vector_index = 0; vector_index < VectorCount; ++vector_index) {
      const std::size_t index = begin + vector_index * lane_count;
#pragma GCC unroll 5
      for (std::size_t word_index = 0; word_index < state_word_count; ++word_index) {
        sha1.set_message_word(vector_index, word_index, load_column(word_index, index));
      }
      sha1.set_message_word(vector_index, 5, load_column(FrameStack::end_column, index) - broadcast(1));
    }
  }

  /// Does the additional work that the flag -g requests.
  template <std::size_t VectorCount>
  HWY_NOINLINE void repeat_hashes(std::size_t begin) const {
    for (std::uint32_t count = 1; count < tree_.get_parameters().hash_repeat_count; ++count) {
      Sha1<VectorCount, 6> sha1;
      load_messages(sha1, begin);
      sha1.compute_digests();
      Vector first_words[VectorCount];
      for (std::size_t vector_index = 0; vector_index < VectorCount; ++vector_index) {
        first_words[vector_index] = sha1.get_digest_word(vector_index, 0);
      }
      asm volatile("" : : "m"(first_words) : "memory");  // Prevents the removal of the repeats.
    }
  }

  /// Removes the last child from the frames of one vector, and moves those that remain nonempty to the top
  /// of the compacted stack, which is at or below `index`.
  HWY_INLINE void compact_frames(std::size_t index, hn::Mask<Tag> is_valid, Totals& totals) const {
    const Vector child_end = load_column(FrameStack::end_column, index) - broadcast(1);
    const auto is_nonempty = hn::And(is_valid, child_end != load_column(FrameStack::begin_column, index));
#pragma GCC unroll 8
    for (std::size_t column = 0; column < FrameStack::column_count; ++column) {
      store_selected(column == FrameStack::end_column ? child_end : load_column(column, index), is_nonempty,
                     get_column(column) + totals.stack_size);
    }
    totals.stack_size += hn::CountTrue(Tag(), is_nonempty);
  }

  /// Selects every node that has children, and possibly some geometric nodes that have none.
  [[nodiscard]] HWY_INLINE hn::Mask<Tag> find_candidates(Vector depth, Vector last_word) const {
    const BranchingRule& rule = tree_.get_rule();
    const Vector random_value = last_word & broadcast(random_value_limit - 1);
    const auto is_geometric = depth < broadcast(rule.binomial_depth);
    return hn::And(depth < broadcast(rule.leaf_depth),
                   hn::Or(hn::AndNot(random_value < broadcast(rule.geometric_threshold), is_geometric),
                          hn::AndNot(is_geometric, random_value < broadcast(rule.binomial_threshold))));
  }

  template <std::size_t VectorCount, bool IsPartial>
  HWY_INLINE void expand_group(std::size_t begin, std::size_t end, Totals& totals) {
    if (tree_.get_parameters().hash_repeat_count > 1) [[unlikely]] {
      repeat_hashes<VectorCount>(begin);
    }
    Sha1<VectorCount, 6> sha1;
    load_messages(sha1, begin);
    Vector depths[VectorCount];
    hn::Mask<Tag> is_valid[VectorCount];
#pragma GCC unroll 4
    for (std::size_t vector_index = 0; vector_index < VectorCount; ++vector_index) {
      const std::size_t index = begin + vector_index * lane_count;
      is_valid[vector_index] =
          hn::FirstN(Tag(), IsPartial ? std::min(end - std::min(end, index), lane_count) : lane_count);
      depths[vector_index] =
          hn::IfThenElseZero(is_valid[vector_index], load_column(FrameStack::depth_column, index));
      compact_frames(index, is_valid[vector_index], totals);
    }
    sha1.compute_digests();
#pragma GCC unroll 4
    for (std::size_t vector_index = 0; vector_index < VectorCount; ++vector_index) {
      const Vector depth = depths[vector_index];
      const Vector second_word =
          hn::IfThenElseZero(is_valid[vector_index], sha1.get_digest_word(vector_index, 1));
      totals.first_words += hn::IfThenElseZero(is_valid[vector_index], sha1.get_digest_word(vector_index, 0));
      totals.second_word_high_halves += hn::ShiftRight<16>(second_word);
      totals.second_word_low_halves += second_word & broadcast(0xFFFF);
      totals.max_depth = hn::Max(totals.max_depth, depth);
      const auto is_candidate =
          hn::And(is_valid[vector_index], find_candidates(depth, sha1.get_digest_word(vector_index, 4)));
#pragma GCC unroll 6
      for (std::size_t column = 0; column <= FrameStack::depth_column; ++column) {
        store_selected(
            column == FrameStack::depth_column ? depth : sha1.get_digest_word(vector_index, column),
            is_candidate, candidates_[column] + totals.candidate_count);
      }
      totals.candidate_count += hn::CountTrue(Tag(), is_candidate);
    }
  }

  /// Pushes a frame for each candidate that has children, and returns their number.
  HWY_INLINE std::size_t push_parents(const Totals& totals) {
    const bool has_geometric_nodes = tree_.get_rule().binomial_depth > 1;
    if (const ChildCountTable* table = tree_.find_common_table()) {
      for (std::size_t index = 0; index < totals.candidate_count; ++index) {
        child_counts_[index] = table->get_child_count(candidates_[4][index] % random_value_limit);
      }
    } else if (has_geometric_nodes) {
      for (std::size_t index = 0; index < totals.candidate_count; ++index) {
        child_counts_[index] = tree_.get_child_count(candidates_[FrameStack::depth_column][index],
                                                     candidates_[4][index] % random_value_limit);
      }
    }
    std::size_t stack_size = totals.stack_size;
    for (std::size_t index = 0; index < totals.candidate_count; index += lane_count) {
      const Vector child_count = has_geometric_nodes ? hn::Load(Tag(), child_counts_ + index)
                                                     : broadcast(tree_.get_rule().binomial_child_count);
      const auto is_parent = hn::And(hn::FirstN(Tag(), std::min(totals.candidate_count - index, lane_count)),
                                     child_count != hn::Zero(Tag()));
#pragma GCC unroll 6
      for (std::size_t column = 0; column <= FrameStack::depth_column; ++column) {
        const Vector word = hn::Load(Tag(), candidates_[column] + index);
        store_selected(column == FrameStack::depth_column ? word + broadcast(1) : word, is_parent,
                       get_column(column) + stack_size);
      }
      hn::StoreU(hn::Zero(Tag()), Tag(), get_column(FrameStack::begin_column) + stack_size);
      store_selected(child_count, is_parent, get_column(FrameStack::end_column) + stack_size);
      stack_size += hn::CountTrue(Tag(), is_parent);
    }
    return stack_size - totals.stack_size;
  }

  const Tree& tree_;
  std::uint32_t* words_;
  std::size_t stride_;
  /// The state and depth columns of the hashed children that may have children.
  HWY_ALIGN std::uint32_t candidates_[FrameStack::depth_column + 1][batch_size];
  HWY_ALIGN std::uint32_t child_counts_[batch_size];
};

}  // namespace

void expand_frames(const Tree& tree, FrameStack& stack, TreeStatistics& statistics) {
  if (stack.get_size() < group_size) {
    stack.divide_intervals(group_size);
  }
  const std::size_t size = stack.get_size();
  const std::size_t frame_count = size < group_size ? size : std::min(size - size % group_size, batch_size);
  stack.reserve(size + batch_size + lane_count);
  stack.set_size(Batch(tree, stack).expand(size - frame_count, size, statistics));
}

}  // namespace uts::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace uts {
namespace {

template <std::size_t WordCount>
State hash_words(const std::array<std::uint32_t, WordCount>& words) {
  N_SCALAR::Sha1<1, WordCount> sha1;
  for (std::size_t word_index = 0; word_index < WordCount; ++word_index) {
    sha1.set_message_word(0, word_index, N_SCALAR::Vector(words[word_index]));
  }
  sha1.compute_digests();
  State digest;
  for (std::size_t word_index = 0; word_index < state_word_count; ++word_index) {
    digest[word_index] = sha1.get_digest_word(0, word_index).raw;
  }
  return digest;
}

}  // namespace

State hash_root(std::int32_t root_seed) {
  return hash_words<5>({0, 0, 0, 0, static_cast<std::uint32_t>(root_seed)});
}

State hash_child(const State& parent, std::uint32_t child_index) {
  return hash_words<6>({parent[0], parent[1], parent[2], parent[3], parent[4], child_index});
}

// hwy::SupportedTargets is not used, because it would make the program depend on a shared library.
Kernel select_kernel(Kernel widest_kernel) {
  const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
  const bool has_avx512 = has_avx2 && __builtin_cpu_supports("avx512vl") &&
                          __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw");
  if (has_avx512) {
    return widest_kernel;
  }
  return std::min(widest_kernel, has_avx2 ? Kernel::avx2 : Kernel::scalar);
}

void expand_frames(Kernel kernel, const Tree& tree, FrameStack& stack, TreeStatistics& statistics) {
  if (kernel == Kernel::scalar || stack.has_single_child()) {
    N_SCALAR::expand_frames(tree, stack, statistics);
  } else if (kernel == Kernel::avx2) {
    N_AVX2::expand_frames(tree, stack, statistics);
  } else {
    N_AVX3::expand_frames(tree, stack, statistics);
  }
}

}  // namespace uts
#endif
