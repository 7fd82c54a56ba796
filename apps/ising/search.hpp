// The search of an instance as one tree, and the result that every search of the solver prints.
#pragma once

#include <string>

#include "ising/space.hpp"

namespace solvers::ising {

using Options = lifeline::BranchAndBoundOptions<Energy>;

struct OptimumReport {
  ReportedEnergy optimum;
  Spins witness;
  std::string energy_formula;
};

struct DecimalReport {
  ReportedEnergy optimum;
  std::string exact_optimum;
  ReportedEnergy max_rounding_error;
  Spins witness;
  std::string energy_formula;
};

struct WindowReport {
  ReportedEnergy optimum;
  Spins witness;
  std::vector<lifeline::Solution<ReportedEnergy, Spins>> solutions;
  bool is_truncated = false;
  ReportedEnergy max_rounding_error;
  std::string energy_formula;
};

struct TargetReport {
  bool is_found = false;
  std::optional<ReportedEnergy> value;
  std::optional<Spins> witness;
  ReportedEnergy max_rounding_error;
  std::string energy_formula;
};

using EnergyReport = std::variant<OptimumReport, DecimalReport, WindowReport, TargetReport>;

class Search : public lifeline::BranchAndBound<Space> {
 public:
  explicit Search(Space space, const Options& options = {}, Convention convention = Convention::plus)
      : BranchAndBound(std::move(space), options), convention_(convention) {}

  [[nodiscard]] EnergyReport report(const Result& result) const;

 private:
  Convention convention_;
};

}  // namespace solvers::ising
