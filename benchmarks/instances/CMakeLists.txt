lifeline_add_program(timed-tree NO_INSTALL SOURCES timed_tree.cpp DEPENDS lifeline::lifeline)
