#pragma once

#include <tuple>

#include "ising/component_search.hpp"

namespace solvers::ising {

struct Problem {
  Instance instance;
  Options options;
  std::optional<std::vector<SpinIndex>> elimination_order;
  Convention convention = Convention::plus;
  bool separates_components = false;

  void declare_arguments(lifeline::Arguments& arguments);
  void validate();
  /// No static variable depends on the problem.
  [[nodiscard]] static auto get_derived_data() { return std::tie(lifeline::ignore_task_writes); }
  [[nodiscard]] std::variant<Search, ComponentSearch> make_search() const;

  /// Omits the method that validate() has chosen, which differs between releases.
  [[nodiscard]] auto tie_parsed_input() const { return std::tie(instance, options, convention); }

  /// The last two fields are omitted while they have their defaults, as in the snapshots of version 0.1.
  void encode(lifeline::Encoder& encoder) const;
  void decode(lifeline::Decoder& decoder);
};

}  // namespace solvers::ising
