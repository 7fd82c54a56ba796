// A task may initialize a function's static variable, which all later instances of its process then share.
// That is right if each instance would compute the same value, so a forked child lets each of them do that
// (journal/state-outside-the-problem.md).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "instances/instance_list.hpp"
#include "program/function_statics.hpp"

namespace lifeline::detail {

struct ConstantTable : FunctionStatic {
  Bytes initial_bytes;  ///< The initializer may rely on them.
  std::optional<std::uint64_t> value_hash{};
};

/// Returns the variables that are not yet initialized, and to which the first tasks of all instances give the
/// same value. No task of this process may have started.
std::vector<ConstantTable> find_constant_tables(
    InstanceIndex instance_count, const std::function<std::shared_ptr<Program>(InstanceIndex)>& make_program);

}  // namespace lifeline::detail
