if(TARGET uts_problem)
  lifeline_add_test(uts_test SOURCES frame_stack_test.cpp problem_test.cpp tree_test.cpp
                    DEPENDS uts_problem external_openssl nlohmann_json::nlohmann_json)
endif()
