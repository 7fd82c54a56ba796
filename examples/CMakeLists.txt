lifeline_add_program(n_queens NO_INSTALL SOURCES n_queens.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(iterative_deepening NO_INSTALL SOURCES iterative_deepening.cpp DEPENDS lifeline::lifeline)
