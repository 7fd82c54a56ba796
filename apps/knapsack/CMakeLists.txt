add_library(solvers_knapsack STATIC instance.cpp relaxation.cpp core_table.cpp least_witness.cpp search.cpp)
target_link_libraries(solvers_knapsack PUBLIC solvers_common)
lifeline_set_warnings(solvers_knapsack)

lifeline_add_program(lifeline-knapsack SOURCES main.cpp DEPENDS solvers_knapsack lifeline::lifeline)
