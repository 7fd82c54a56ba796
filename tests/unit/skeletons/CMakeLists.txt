lifeline_add_test(skeletons_test SOURCES skeletons_test.cpp exact_search_test.cpp moves_test.cpp keys_test.cpp
                  user_state_test.cpp worker_space_test.cpp
                  DEPENDS lifeline_program)
lifeline_add_test(result_lists_test SOURCES result_lists_test.cpp DEPENDS lifeline_program)
lifeline_add_test(bounds_test SOURCES bounds_test.cpp DEPENDS lifeline_program)
lifeline_add_test(best_first_test SOURCES best_first_test.cpp DEPENDS lifeline_workers)
lifeline_add_test(fold_test SOURCES fold_test.cpp DEPENDS lifeline_program)

# The link option makes the processor flush subnormal numbers to zero.
lifeline_add_test(fast_math_test SOURCES exact_search_test.cpp ../api/numbers_test.cpp DEPENDS lifeline_program
                  PREFIX FastMath.)
target_compile_options(fast_math_test PRIVATE -O3 -ffast-math)
target_link_options(fast_math_test PRIVATE -ffast-math)

lifeline_add_program(leaf_search NO_INSTALL SOURCES leaf_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lifeline-move-search NO_INSTALL SOURCES move_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lifeline-dominance-search NO_INSTALL SOURCES dominance_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lifeline-slow-bound-search NO_INSTALL SOURCES slow_bound_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(frontier-search NO_INSTALL SOURCES frontier_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(fold-search NO_INSTALL SOURCES fold_search.cpp DEPENDS lifeline::lifeline)
