lifeline_add_test(skeletons_test SOURCES skeletons_test.cpp DEPENDS lifeline_workers)
lifeline_add_program(leaf_search NO_INSTALL SOURCES leaf_search.cpp DEPENDS lifeline::lifeline)
