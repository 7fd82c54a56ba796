// Runs many problems of one program in one job (journal/instances.md). All of it is type-erased, so it adds
// no second instantiation of a search.
#pragma once

#include <memory>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Returns a program that also accepts an InstanceList as its problem, and otherwise equals `program`. A
/// joiner learns only from its job which kind of problem it has.
std::shared_ptr<Program> add_instance_support(std::shared_ptr<Program> program);

}  // namespace lifeline::detail
