add_library(solvers_clique STATIC color_order.cpp dimacs.cpp graph.cpp graph_file.cpp kernel.cpp
            local_search.cpp search.cpp)
target_link_libraries(solvers_clique PUBLIC solvers_common)
lifeline_set_warnings(solvers_clique)

lifeline_add_program(lifeline-clique SOURCES main.cpp DEPENDS solvers_clique lifeline::lifeline)
