lifeline_add_program(round-search NO_INSTALL SOURCES round_search.cpp DEPENDS uts_problem lifeline::lifeline)
