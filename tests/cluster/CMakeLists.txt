lifeline_add_program(lifeline-faulty-search NO_INSTALL SOURCES faulty_search.cpp DEPENDS lifeline::lifeline)
