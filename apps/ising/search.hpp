// The search of an instance as one tree, and the result that every search of the solver prints.
#pragma once

#include <string>

#include "ising/space.hpp"

namespace solvers::ising {

using Options = lifeline::BranchAndBoundOptions<Energy>;

using FoundFlag = lifeline::detail::OmittableField<bool>;  ///< With an objective limit.

struct OptimumReport {
  ReportedEnergy optimum;
  Spins witness;
  std::string energy_formula;
  FoundFlag is_found{};
};

struct DecimalReport {
  ReportedEnergy optimum;
  std::string exact_optimum;
  ReportedEnergy max_rounding_error;
  Spins witness;
  std::string energy_formula;
  FoundFlag is_found{};
};

struct WindowReport {
  ReportedEnergy optimum;
  Spins witness;
  std::vector<lifeline::Solution<ReportedEnergy, Spins>> solutions;
  bool is_truncated = false;
  ReportedEnergy max_rounding_error;
  std::string energy_formula;
  FoundFlag is_found{};
};

struct TargetReport {
  bool is_found = false;
  std::optional<ReportedEnergy> value;
  std::optional<Spins> witness;
  ReportedEnergy max_rounding_error;
  std::string energy_formula;
};

struct GapReport {
  lifeline::detail::OmittableField<ReportedEnergy> optimum;
  ReportedEnergy value;
  Spins witness;
  ReportedEnergy proven_bound;
  double gap = 0;
  ReportedEnergy max_rounding_error;
  std::string energy_formula;
  FoundFlag is_found{};
};

/// No state reaches the objective limit.
using EmptyReport = lifeline::OptimumReport<ReportedEnergy, Spins>;

using EnergyReport =
    std::variant<OptimumReport, DecimalReport, WindowReport, TargetReport, GapReport, EmptyReport>;

class Search : public lifeline::BranchAndBound<Space> {
 public:
  explicit Search(Space space, const Options& options = {}, Convention convention = Convention::plus)
      : BranchAndBound(std::move(space), options), convention_(convention) {}

  [[nodiscard]] EnergyReport report(const Result& result) const;

  [[nodiscard]] auto get_derived_data() const { return std::tie(get_space(), convention_); }

 private:
  Convention convention_;
};

}  // namespace solvers::ising
