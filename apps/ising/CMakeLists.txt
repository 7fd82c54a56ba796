add_library(solvers_ising STATIC component_search.cpp components.cpp elimination.cpp instance.cpp local_search.cpp
            problem.cpp relaxation.cpp search.cpp space.cpp)
target_link_libraries(solvers_ising PUBLIC solvers_common)
lifeline_set_warnings(solvers_ising)

lifeline_add_program(lifeline-ising SOURCES main.cpp DEPENDS solvers_ising lifeline::lifeline)
