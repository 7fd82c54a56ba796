// The part of the linearizability check for objects that `write` and `update_min` can lower.
#pragma once

#include <span>

#include "checkers/history_checker.hpp"

namespace lifeline::detail::simulator {

/// Checks the `read`, `write` and `update_min` operations of one object, whose operands are distinct and not
/// 0. An unanswered `update_min` counts as a `write`; otherwise the check is exact.
///
/// Each value has one producer, and an `update_min` returns its predecessor. So the values form chains that
/// start with a write, no other operation can fall inside a chain, and it remains to order the chains.
std::optional<std::string> find_register_violation(std::span<const HistoryEntry> history);

}  // namespace lifeline::detail::simulator
