lifeline_add_program(lifeline-promise-search NO_INSTALL SOURCES promise_search.cpp DEPENDS lifeline::lifeline)
