lifeline_add_program(overhead-benchmark NO_INSTALL SOURCES overhead_benchmark.cpp DEPENDS lifeline_program)
lifeline_add_program(synthetic-search NO_INSTALL SOURCES synthetic_search.cpp DEPENDS uts_problem lifeline::lifeline)
lifeline_add_program(permutation-search NO_INSTALL SOURCES permutation_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(skeleton-benchmark NO_INSTALL SOURCES skeleton_benchmark.cpp DEPENDS lifeline_workers)
