#include "optimization.hpp"

template lifeline::python::ProgramPointer lifeline::python::make_optimization_program<double, true>();
