#include "ising/instance.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "common/line_reader.hpp"

namespace solvers::ising {
namespace {

constexpr int max_decimal_count = 300;

struct CouplingLine {
  SpinIndex first = 0;
  SpinIndex second = 0;
  Decimal strength;
  std::size_t line_number = 0;
};

struct ScaledNumber {
  Int128 value = 0;
  bool is_exact = true;
};

/// Returns `number` * 10^decimal_count, rounded toward zero. Its magnitude is exact up to twice
/// max_total_strength, and otherwise only exceeds that.
ScaledNumber scale_decimal(Decimal number, int decimal_count) {
  const int exponent = number.exponent + decimal_count;
  if (exponent < 0) {
    return {number.significand / get_power_of_ten(std::min(-exponent, 38)), number.significand == 0};
  }
  constexpr Int128 limit = 2 * (Int128{max_total_strength} + 1);
  return {std::clamp(number.significand, -limit, limit) * get_power_of_ten(std::min(exponent, 19))};
}

/// Returns the line at which the sum of the scaled magnitudes exceeds max_total_strength, if there is one.
std::optional<std::size_t> find_overflow(const std::vector<CouplingLine>& lines, int decimal_count) {
  Int128 total = 0;
  for (const CouplingLine& line : lines) {
    const Int128 value = scale_decimal(line.strength, decimal_count).value;
    if (total += std::max(value, -value); total > max_total_strength) {
      return line.line_number;
    }
  }
  return std::nullopt;
}

/// Returns the number of decimals that the lines use, or as many as fit.
int choose_decimal_count(const std::vector<CouplingLine>& lines) {
  if (const auto line_number = find_overflow(lines, 0)) {
    throw_line_error(
        *line_number,
        fmt::format("the sum of the couplings' absolute values exceeds the limit of {}", max_total_strength));
  }
  int decimal_count = 0;
  for (const CouplingLine& line : lines) {
    decimal_count = std::clamp(-line.strength.exponent, decimal_count, max_decimal_count);
  }
  while (find_overflow(lines, decimal_count)) {
    --decimal_count;
  }
  return decimal_count;
}

}  // namespace

Energy Instance::compute_energy(const Spins& spins) const {
  Energy energy = 0;
  for (const auto& [first, second, strength] : couplings) {
    energy += strength * spins[first] * spins[second];
  }
  return energy;
}

ReportedEnergy Instance::get_reported_energy(Energy energy) const {
  if (!has_decimals()) {
    return energy;
  }
  return lifeline::parse_number<double>(format_energy(energy, decimal_count));
}

Instance parse_instance(std::string_view text, Convention convention) {
  LineReader reader(text);
  reader.read_header("spin_count coupling_count");
  Instance instance;
  instance.spin_count = static_cast<SpinIndex>(reader.parse_integer(0, "spin_count", 0, max_spin_count));
  const std::int64_t coupling_count = reader.parse_integer(1, "coupling_count", 0, max_coupling_count);
  std::vector<CouplingLine> lines;
  for (std::int64_t index = 0; index < coupling_count; ++index) {
    reader.read_record("i j coupling", index, coupling_count);
    const auto first = static_cast<SpinIndex>(reader.parse_integer(0, "i", 1, instance.spin_count) - 1);
    const auto second = static_cast<SpinIndex>(reader.parse_integer(1, "j", 1, instance.spin_count) - 1);
    const Decimal strength = reader.parse_decimal(2, "coupling");
    if (first == second && strength.significand != 0) {
      reader.throw_error(fmt::format(
          "i and j are both {}; to apply a field, couple the spin to one additional spin", first + 1));
    }
    lines.push_back({std::min(first, second), std::max(first, second), strength, reader.get_line_number()});
  }
  reader.require_end(coupling_count);

  instance.decimal_count = choose_decimal_count(lines);
  std::ranges::sort(lines, {}, [](const CouplingLine& line) { return std::pair(line.first, line.second); });
  std::vector<Coupling>& couplings = instance.couplings;
  for (const CouplingLine& line : lines) {
    if (couplings.empty() || couplings.back().first != line.first || couplings.back().second != line.second) {
      couplings.push_back({line.first, line.second, 0});
    }
    const ScaledNumber strength = scale_decimal(line.strength, instance.decimal_count);
    couplings.back().strength +=
        static_cast<Energy>(convention == Convention::plus ? strength.value : -strength.value);
    instance.max_rounding_error += strength.is_exact ? 0 : 1;
  }
  std::erase_if(couplings, [](const Coupling& coupling) { return coupling.strength == 0; });
  return instance;
}

Energy parse_energy(std::string_view text, int decimal_count) {
  const std::optional<Decimal> number = convert_decimal(text);
  if (!number) {
    throw InputError(fmt::format("expected a decimal number, found `{}`", text));
  }
  const ScaledNumber scaled = scale_decimal(*number, decimal_count);
  const Int128 floor = scaled.value - (!scaled.is_exact && number->significand < 0 ? 1 : 0);
  // A window is a difference of two energies.
  return static_cast<Energy>(std::clamp<Int128>(floor, -max_total_strength - 1, 2 * max_total_strength));
}

std::string format_energy(Energy energy, int decimal_count) {
  for (; decimal_count > 0 && energy % 10 == 0; --decimal_count) {
    energy /= 10;
  }
  std::string digits = fmt::format("{:0{}}", std::abs(energy), decimal_count + 1);
  if (decimal_count > 0) {
    digits.insert(digits.end() - decimal_count, '.');
  }
  return fmt::format("{}{}", energy < 0 ? "-" : "", digits);
}

}  // namespace solvers::ising
