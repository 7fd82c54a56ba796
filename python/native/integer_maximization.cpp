#include "optimization.hpp"

template lifeline::python::ProgramPointer lifeline::python::make_optimization_program<std::int64_t, true>();
