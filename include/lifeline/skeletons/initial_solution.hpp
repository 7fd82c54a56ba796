// Reads and verifies the solutions that do not come from the tree.
#pragma once

#include <stdexcept>

#include "lifeline/detail/json_reader.hpp"
#include "lifeline/skeletons/solutions.hpp"
#include "lifeline/skeletons/state_bounds.hpp"

namespace lifeline::detail {

template <typename Space>
using SolutionOf =
    Solution<typename Space::Value, std::remove_cvref_t<decltype(std::declval<const Space&>().get_witness(
                                        std::declval<typename Space::State&>()))>>;

template <typename Space>
concept EvaluatesWitnesses = requires(const Space& space, const SolutionOf<Space>& solution) {
  space.evaluate_witness(solution.witness);
};

/// Reads a witness, or that of a result document, a status document or one of their parts.
template <typename Witness>
Witness read_witness(const JsonValue& json) {
  try {
    return read_json<Witness>(json);
  } catch (const InputError&) {
    for (const char* key : {"witness", "incumbent", "result"}) {
      if (const JsonValue* member = json.find_member(key);
          member != nullptr && member->kind != json_kind::null) {
        return read_witness<Witness>(*member);
      }
    }
    throw;
  }
}

/// Throws InputError unless `json_text` holds a feasible witness.
template <EvaluatesWitnesses Space>
SolutionOf<Space> parse_solution(const Space& space, std::string_view json_text) {
  auto witness = read_witness<decltype(SolutionOf<Space>::witness)>(parse_json(json_text));
  const auto value = convert_exactly<std::optional<typename Space::Value>>(space.evaluate_witness(witness));
  if (!value || is_nan(*value)) {
    throw InputError("the witness is not a solution of this problem, in the form that a result prints");
  }
  return {*value, std::move(witness)};
}

/// Throws std::logic_error if the space contradicts the value of `solution`, which would prune the optimum.
template <typename Space>
void verify_initial_solution(const Space& space, const SolutionOf<Space>& solution, BoundRank root_bound) {
  using Values = ObjectiveOf<Space>;
  const std::string prefix = "the initial solution has the value " + format_decimal(solution.value);
  if (const auto bound = Values::get_value(root_bound); Values::is_beyond_bound(solution.value, bound)) {
    throw std::logic_error(prefix + ", which is better than the root's bound " + format_decimal(bound) +
                           ", so one of them is wrong");
  }
  if constexpr (EvaluatesWitnesses<Space>) {
    const auto value =
        convert_exactly<std::optional<typename Space::Value>>(space.evaluate_witness(solution.witness));
    if (!value || Values::is_beyond_bound(solution.value, *value)) {
      throw std::logic_error(prefix + ", but `evaluate_witness` returns " +
                             (value ? format_decimal(*value) : "nothing") + " for its witness");
    }
  }
}

}  // namespace lifeline::detail
