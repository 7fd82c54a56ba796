// Gives the package the runtime's checked readers of a job directory.
#pragma once

#include "user_code.hpp"

namespace lifeline::python {

void define_job_readers(py::module_& module);

}  // namespace lifeline::python
