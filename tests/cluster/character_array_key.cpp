// Linked with sample_search.cpp, this adds a spawned key that format version 2 cut at its first null
// character.
#include "lifeline/detail/record_buffer.hpp"

// NOLINTNEXTLINE(misc-use-internal-linkage): the compiler must keep the function, which registers the key.
void spawn_occupancies(lifeline::detail::RecordBuffer& records) {
  const char occupancies[4] = {1, 0, 1, 0};  // NOLINT(*-avoid-c-arrays)
  records.add_unique(occupancies, 0);
}
