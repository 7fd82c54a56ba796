lifeline_add_program(value-search NO_INSTALL SOURCES value_search.cpp DEPENDS lifeline::lifeline)
