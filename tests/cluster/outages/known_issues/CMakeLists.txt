lifeline_add_program(scripted-search NO_INSTALL SOURCES scripted_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(typed-searches NO_INSTALL SOURCES typed_searches.cpp DEPENDS lifeline::lifeline)
