// Which static variables the machine code of this executable's searches names (os/code_references.hpp).
#pragma once

#include <vector>

#include "os/code_references.hpp"

namespace lifeline::detail {

/// Sorts `variables`, which are the executable's, and returns the use of each by tasks.
std::vector<VariableUse> find_task_uses(std::vector<ElfFile::Variable>& variables);

/// The same for `make_root` and `make_root_bag`.
std::vector<VariableUse> find_root_uses(std::vector<ElfFile::Variable>& variables);

/// The same for tasks, `make_root` and `make_search` together.
std::vector<VariableUse> find_search_uses(std::vector<ElfFile::Variable>& variables);

}  // namespace lifeline::detail
