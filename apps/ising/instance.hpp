#pragma once

#include <cstdint>
#include <string_view>
#include <variant>
#include <vector>

namespace solvers::ising {

using SpinIndex = std::uint32_t;
using Spins = std::vector<std::int8_t>;  ///< Each is 1 or -1.
/// In units of 10^-Instance::decimal_count.
using Energy = std::int64_t;

/// An integer, or the nearest double for a file with decimal couplings.
using ReportedEnergy = std::variant<Energy, double>;

/// The sign of the sum of coupling * s_i * s_j in a file's definition of the energy.
enum class Convention : std::uint8_t { plus, minus };

inline constexpr std::int64_t max_spin_count = 100'000;
inline constexpr std::int64_t max_coupling_count = 10'000'000;
/// The greatest sum of the couplings' absolute values. The difference of two energies then fits an Energy.
inline constexpr Energy max_total_strength = (Energy{1} << 62) - 1;

struct Coupling {
  SpinIndex first = 0;
  SpinIndex second = 0;
  Energy strength = 0;

  friend auto operator<=>(const Coupling&, const Coupling&) = default;
};

/// The energy is the sum of strength * s_first * s_second, whatever the file's convention.
struct Instance {
  SpinIndex spin_count = 0;
  std::vector<Coupling>
      couplings;  ///< Sorted, one for each pair, with first < second and a non-zero strength.
  int decimal_count = 0;
  /// Bounds the error of any energy, if the file has more decimals than `decimal_count`. Otherwise 0.
  Energy max_rounding_error = 0;

  [[nodiscard]] bool has_decimals() const { return decimal_count > 0 || max_rounding_error > 0; }
  [[nodiscard]] Energy compute_energy(const Spins& spins) const;
  [[nodiscard]] ReportedEnergy get_reported_energy(Energy energy) const;

  friend bool operator==(const Instance&, const Instance&) = default;
};

/// Parses `spin_count coupling_count`, then `i j coupling` lines. Throws InputError.
Instance parse_instance(std::string_view text, Convention convention = Convention::plus);

/// Converts a decimal number to the greatest Energy that does not exceed it. Throws InputError.
Energy parse_energy(std::string_view text, int decimal_count);

/// Returns the exact decimal notation of `energy`, without trailing zeros after the point.
std::string format_energy(Energy energy, int decimal_count);

}  // namespace solvers::ising
