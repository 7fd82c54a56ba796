// Exact minimization by variable elimination, for chains, trees, strips and small lattices.
#pragma once

#include <optional>

#include "ising/instance.hpp"

namespace solvers::ising {

inline constexpr std::uint64_t default_max_entry_count = 1U << 29U;

/// Returns an order whose elimination computes at most `max_entry_count` table entries, if it finds one.
std::optional<std::vector<SpinIndex>> find_elimination_order(
    const Instance& instance, std::uint64_t max_entry_count = default_max_entry_count);

/// Returns a ground state. `order` must come from find_elimination_order.
Spins eliminate_spins(const Instance& instance, const std::vector<SpinIndex>& order);

/// Like eliminate_spins(), but returns the lexicographically least ground state that starts with
/// `first_value`.
Spins find_least_ground_state(const Instance& instance, const std::vector<SpinIndex>& order,
                              std::int8_t first_value);

}  // namespace solvers::ising
