lifeline_add_program(value-search NO_INSTALL SOURCES value_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(result-search NO_INSTALL SOURCES result_search.cpp DEPENDS lifeline::lifeline)
