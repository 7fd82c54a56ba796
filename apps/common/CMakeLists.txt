add_library(solvers_common STATIC line_reader.cpp)
target_include_directories(solvers_common PUBLIC ..)
target_link_libraries(solvers_common PUBLIC lifeline_program fmt::fmt-header-only)
lifeline_set_warnings(solvers_common)
