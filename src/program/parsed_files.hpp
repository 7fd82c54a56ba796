#pragma once

#include <vector>

#include "membership/mapped_file_info.hpp"

namespace lifeline::detail {

/// Returns the files that the parsers of Arguments::add_file have read on this thread since the last call.
std::vector<MappedFileInfo> take_parsed_files();

}  // namespace lifeline::detail
