#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/exact.hpp"

namespace lifeline {

/// The sum of the weights that were added to each bin, from bin 0 to the highest one. Time and memory follow
/// the bins that are in use, so a worker that has run few tasks publishes little.
template <detail::Number Weight = double>
class DenseHistogram {
 public:
  /// For the library: the class is copyable, although it has its own encoding.
  static constexpr bool has_copyable_members = true;

  /// Adds `weight` to `bin`. Throws std::range_error unless 0 <= `bin` < 2^32, and std::overflow_error like a
  /// Sum. An integer Weight, as for fixed-point values, makes the sums exact.
  void add(detail::Exact<std::uint32_t> bin, detail::Addend<Weight> weight = Weight{1}) {
    const std::size_t index = static_cast<std::uint32_t>(bin);
    if (index >= bin_count_) [[unlikely]] {
      extend_bins(index + 1);
    }
    detail::add_exactly<Weight>(require_block(index / block_size)[index % block_size], weight);
  }

  /// Adds the weights of `other`.
  void combine(const DenseHistogram& other) {
    extend_bins(other.bin_count_);
    for (std::size_t block = 0; block < other.block_numbers_.size(); ++block) {
      if (other.block_numbers_[block] != 0) {
        const std::span<Weight, block_size> target = require_block(block);
        const std::span<const Weight> source = other.find_block(block);
        for (std::size_t index = 0; index < block_size; ++index) {
          detail::add_exactly<Weight>(target[index], source[index]);
        }
      }
    }
  }

  /// One more than the highest bin that was added to, or 0.
  [[nodiscard]] std::size_t get_bin_count() const { return bin_count_; }

  /// Returns 0 for a bin that was not added to.
  [[nodiscard]] Weight get_weight(std::size_t bin) const {
    const std::span<const Weight> block = find_block(bin / block_size);
    return block.empty() ? Weight{} : block[bin % block_size];
  }

  /// Returns the weights of all get_bin_count() bins.
  [[nodiscard]] std::vector<Weight> report() const {
    std::vector<Weight> weights(bin_count_);
    for (std::size_t bin = 0; bin < bin_count_; ++bin) {
      weights[bin] = get_weight(bin);
    }
    return weights;
  }

  friend bool operator==(const DenseHistogram& left, const DenseHistogram& right) {
    return left.report() == right.report();
  }

  /// Writes the bin count. Each block with a nonzero weight follows as its index plus 1, a bit mask of those
  /// weights, and their values. A 0 ends the list.
  void encode(detail::Encoder& encoder) const {
    encoder.write_length(bin_count_);
    for (std::size_t block = 0; block < block_numbers_.size(); ++block) {
      std::array<Weight, block_size> values;  // NOLINT(*-member-init): most blocks are absent.
      std::size_t value_count = 0;
      std::uint64_t mask = 0;
      for (std::uint64_t bit = 1; const Weight weight : find_block(block)) {
        const bool is_nonzero = !is_zero(weight);
        values[value_count] = weight;
        value_count += is_nonzero ? 1 : 0;
        mask |= is_nonzero ? bit : 0;
        bit <<= 1U;
      }
      if (mask != 0) {
        encoder.write_length(block + 1);
        encoder.write(mask);
        encoder.write_array(values.data(), value_count);
      }
    }
    encoder.write_length(0);
  }

  /// Reads what encode() wrote. Throws DecodeError.
  void decode(detail::Decoder& decoder) {
    *this = {};
    const std::uint64_t bin_count = decoder.read_length();
    if (bin_count > max_bin_count) {
      throw detail::DecodeError("the bin count of a DenseHistogram exceeds 2^32");
    }
    extend_bins(bin_count);
    while (const std::uint64_t number = decoder.read_length()) {
      if (number > block_numbers_.size()) {
        throw detail::DecodeError("a block of a DenseHistogram exceeds its bin count");
      }
      const std::span<Weight, block_size> block = require_block(number - 1);
      for (auto mask = decoder.read<std::uint64_t>(); mask != 0; mask &= mask - 1) {
        decoder.read_into(block[static_cast<std::size_t>(std::countr_zero(mask))]);
      }
    }
  }

 private:
  static constexpr std::size_t block_size = 64;
  static constexpr std::uint64_t max_bin_count = std::uint64_t{1} << 32U;

  /// With -Ofast, a NaN may compare equal to 0.
  static bool is_zero(Weight weight) {
    if constexpr (detail::Integer<Weight>) {
      return weight == 0;
    } else {
      return weight == 0 && detail::is_finite(weight);
    }
  }

  void extend_bins(std::size_t bin_count) {
    bin_count_ = std::max(bin_count_, bin_count);
    block_numbers_.resize((bin_count_ + block_size - 1) / block_size);
  }

  /// Returns an empty span if the block is absent.
  [[nodiscard]] std::span<const Weight> find_block(std::size_t block) const {
    const std::size_t number = block < block_numbers_.size() ? block_numbers_[block] : 0;
    return number == 0 ? std::span<const Weight>()
                       : std::span(weights_).subspan((number - 1) * block_size, block_size);
  }

  std::span<Weight, block_size> require_block(std::size_t block) {
    std::uint32_t& number = block_numbers_[block];
    if (number == 0) [[unlikely]] {
      weights_.resize(weights_.size() + block_size);
      number = static_cast<std::uint32_t>(weights_.size() / block_size);
    }
    return std::span(weights_).subspan((number - 1) * block_size).template first<block_size>();
  }

  std::size_t bin_count_ = 0;
  std::vector<std::uint32_t> block_numbers_;  ///< Of each block in `weights_`, from 1; 0 if it is absent.
  std::vector<Weight> weights_;               ///< The blocks, in order of their first use.
};

}  // namespace lifeline
