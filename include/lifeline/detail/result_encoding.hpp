// The forms in which a partial result travels.
#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// The first byte of an encoded partial result. A snapshot holds `search`, `set_up` or `list`.
enum class ResultKind : std::uint8_t {
  search,      ///< A Result, whose maps and sets may repeat a key.
  set_up,      ///< A PhaseOutcome.
  containers,  ///< Only the maps and sets that a FlatResult keeps in tables.
  compressed,  ///< The size of another kind's encoding; then pairs of a count of zero bytes and a byte
               ///< string.
  list,        ///< Uncombined encodings of other kinds, each as a byte string. Only release 0.3 wrote it.
};

inline bool is_result_list(BytesView result) {
  return result.starts_with(static_cast<char>(ResultKind::list));
}

/// From this size on, workers pass a result on without encoding it, and the network thread leaves it to
/// another thread.
inline constexpr std::size_t min_large_result_size = std::size_t{256} << 10U;

/// From this size on, the number of temporary copies of a result decides the memory of a node.
inline constexpr std::size_t min_huge_result_size = std::size_t{8} << 20U;

/// Once a result has had that size, `malloc` returns such blocks to the kernel. It would otherwise keep a
/// copy in the arena of each thread.
void record_result_size(std::size_t size);

/// Lets the replicas of a process merge one huge result at a time, since each merge needs two temporary
/// copies. Returns an empty lock for a smaller `size`.
std::unique_lock<std::mutex> lock_huge_merge(std::size_t size);

/// Omits the runs of zero bytes, if that halves the size of `result`. Most of a dense result is zero in a
/// delta.
Bytes compress_result(Bytes result);

/// Returns the concatenation of `fragments`, with the runs of zero bytes restored. Throws DecodeError.
SharedBytes expand_result(std::vector<SharedBytes> fragments);

/// Returns the size of what expand_result() returns.
std::size_t count_expanded_bytes(const std::vector<SharedBytes>& fragments);
std::size_t count_expanded_bytes(BytesView result);

}  // namespace lifeline::detail
