#pragma once

#include <string>

#include "lifeline/detail/program.hpp"

namespace lifeline::detail {

/// Returns the encoded InstanceList of the file at `path`. An argument that a line lacks has its value in
/// `default_values`. Throws InputError with the number of the first bad line. Of the files that it reads,
/// only that one is left for take_parsed_files().
Bytes parse_instances(const Program& program, const std::string& path, const ArgumentValues& default_values);

}  // namespace lifeline::detail
