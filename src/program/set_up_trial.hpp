// Machine code does not show whether tasks read or write a table whose address they take. So forked children
// run the first tasks of the next round with and without the writes of set-up code
// (journal/state-outside-the-problem.md).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "os/static_variables.hpp"
#include "program/function_statics.hpp"

namespace lifeline::detail {

class SetUpTrial {
 public:
  /// Precedes set-up code. It copies the static variables, but only for the first calls of a process.
  SetUpTrial();

  /// Returns the mangled name of a variable whose change has changed the outcome of the bag's first tasks.
  [[nodiscard]] std::optional<std::string> find_input_variable(const BagFactory& make_bag) const;

 private:
  std::vector<StaticVariables::SavedRegion> regions_;
};

}  // namespace lifeline::detail
