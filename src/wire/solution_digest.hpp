#pragma once

#include <cstdint>
#include <memory>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// Identifies a multiset of lines. The digests of parts add up to that of the whole in any order, so it does
/// not matter which node writes a line, or at which offset.
struct SolutionDigest {
  std::uint64_t size = 0;  ///< In bytes.
  std::uint64_t line_count = 0;
  std::uint64_t checksum = 0;  ///< The sum of each line's hash_bytes, with its line feed, modulo 2^64.

  void merge(const SolutionDigest& other) {
    size += other.size;
    line_count += other.line_count;
    checksum += other.checksum;
  }

  friend bool operator==(const SolutionDigest&, const SolutionDigest&) = default;
};

/// Computes the digest of a text that arrives in arbitrary parts, in constant memory.
class SolutionHasher {
 public:
  SolutionHasher();
  ~SolutionHasher();
  SolutionHasher(const SolutionHasher&) = delete;
  SolutionHasher& operator=(const SolutionHasher&) = delete;

  void add_text(BytesView text);

  /// A last line without a line feed counts in `size` only.
  [[nodiscard]] const SolutionDigest& get_digest() const { return digest_; }

 private:
  struct PartialLine;

  SolutionDigest digest_;
  std::unique_ptr<PartialLine> partial_line_;
};

SolutionDigest compute_solution_digest(BytesView lines);

}  // namespace lifeline::detail
