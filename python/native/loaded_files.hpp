// Tells `_loaded_files.py` which code a process loads, and `_caller_files.py` which files it opens.
#pragma once

#include "conversion.hpp"

namespace lifeline::python {

void define_loaded_files(py::module_& module);

}  // namespace lifeline::python
