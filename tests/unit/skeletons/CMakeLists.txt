lifeline_add_test(skeletons_test SOURCES skeletons_test.cpp DEPENDS lifeline::lifeline)
