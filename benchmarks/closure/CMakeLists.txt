lifeline_add_program(closure-benchmark NO_INSTALL SOURCES closure_benchmark.cpp DEPENDS lifeline::lifeline)
