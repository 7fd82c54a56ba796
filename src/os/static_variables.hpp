#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lifeline/detail/bytes.hpp"

namespace lifeline::detail {

/// The values of the program's own writable static variables at one time, with the heap blocks that they own
/// (journal/declared-derived-data.md).
class StaticVariables {
 public:
  /// Returns nothing if the executable has no symbol table, or contains the C library.
  static std::optional<StaticVariables> record_values();

  /// Returns the name of a variable whose bytes have changed since record_values().
  [[nodiscard]] std::optional<std::string> find_changed_variable() const;

 private:
  struct Region {
    std::size_t name_index = 0;
    BytesView memory;
    std::uint64_t hash = 0;
  };

  void record_heap_blocks();

  std::vector<std::string> mangled_names_;
  std::vector<Region> variables_;
  std::vector<Region> heap_blocks_;
};

}  // namespace lifeline::detail
