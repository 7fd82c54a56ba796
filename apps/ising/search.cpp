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
  const auto& [energy, spins] = *result.solutions.begin();
  const ReportedEnergy optimum = instance.get_reported_energy(energy);
  if (auto* const window = std::get_if<lifeline::WindowReport<ReportedEnergy, Spins>>(&report)) {
    return WindowReport{optimum,   spins,  std::move(window->solutions), window->is_truncated,
                        max_error, formula};
  }
  if (instance.has_decimals()) {
    return DecimalReport{optimum, format_energy(energy, instance.decimal_count), max_error, spins, formula};
  }
  return OptimumReport{optimum, spins, formula};
}

}  // namespace solvers::ising
