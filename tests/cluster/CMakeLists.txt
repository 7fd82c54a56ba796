lifeline_add_program(lifeline-faulty-search NO_INSTALL SOURCES faulty_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lifeline-controlled-search NO_INSTALL SOURCES controlled_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lifeline-leaf-search NO_INSTALL SOURCES leaf_search.cpp DEPENDS lifeline::lifeline)
