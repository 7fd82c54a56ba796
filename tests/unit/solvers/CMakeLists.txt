if(TARGET solvers_common)
  lifeline_add_test(solvers_test SOURCES clique_test.cpp ising_test.cpp knapsack_test.cpp parser_test.cpp
                    DEPENDS solvers_clique solvers_ising solvers_knapsack)
endif()
