#pragma once

#include <fmt/format.h>

#include <string>

#include "snapshots/snapshot_store.hpp"

namespace lifeline::detail::simulator {

/// The error of a write that ModelStore fails at random. It names `snapshot`, so that a checker can tell an
/// injected error from one that the protocol repeats for a later snapshot.
inline std::string format_transient_write_error(SnapshotId snapshot) {
  return fmt::format("no space left for snapshot {:010}", to_number(snapshot));
}

}  // namespace lifeline::detail::simulator
