#pragma once

#include "lifeline/arguments.hpp"

namespace lifeline::detail {

/// The `make_search` of a ProblemRole::sample_instance has changed a variable that all instances would share.
class StaticVariableError : public InputError {
 public:
  using InputError::InputError;
};

}  // namespace lifeline::detail
