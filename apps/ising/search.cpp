#include "ising/search.hpp"

namespace solvers::ising {

EnergyReport Search::report(const Result& result) const {
  const std::string formula =
      convention_ == Convention::plus ? "sum(J_ij * s_i * s_j)" : "-sum(J_ij * s_i * s_j)";
  const Instance& instance = get_space().get_instance();
  const ReportedEnergy max_error = instance.get_reported_energy(instance.max_rounding_error);
  auto report = BranchAndBound::report(result);
  if (auto* const target = std::get_if<lifeline::TargetReport<ReportedEnergy, Spins>>(&report)) {
    return TargetReport{target->is_found, target->value, std::move(target->witness), max_error, formula};
  }
  if (result.solutions.empty()) {
    return EmptyReport{{}, {}, {false}};
  }
  const auto& [energy, spins] = *result.solutions.begin();
  const ReportedEnergy optimum = instance.get_reported_energy(energy);
  if (auto* const window = std::get_if<lifeline::WindowReport<ReportedEnergy, Spins>>(&report)) {
    return WindowReport{
        optimum, spins,           std::move(window->solutions), window->is_truncated, max_error,
        formula, window->is_found};
  }
  if (const auto* const gap = std::get_if<lifeline::GapReport<ReportedEnergy, Spins>>(&report)) {
    return GapReport{gap->optimum,     optimum,   spins,   gap->proven_bound.value(),
                     gap->gap.value(), max_error, formula, gap->is_found};
  }
  const FoundFlag is_found = std::get<0>(report).is_found;
  if (instance.has_decimals()) {
    return DecimalReport{optimum, format_energy(energy, instance.decimal_count), max_error, spins, formula,
                         is_found};
  }
  return OptimumReport{optimum, spins, formula, is_found};
}

}  // namespace solvers::ising
