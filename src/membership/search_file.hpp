#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace lifeline::detail {

/// The files of one name that `make_search` has read, or has failed to find. Snapshots store it.
struct SearchFile {
  std::string name;
  std::uint64_t read_count = 0;  ///< The paths that the calling thread has read.
  std::uint64_t contents_hash = 0;
  std::uint64_t final_hash = 0;  ///< Differs from `contents_hash` if `make_search` has rewritten a file.
  bool is_missing = false;       ///< For at least one path.

  friend bool operator==(const SearchFile&, const SearchFile&) = default;
};

using SearchFiles = std::vector<SearchFile>;

}  // namespace lifeline::detail
