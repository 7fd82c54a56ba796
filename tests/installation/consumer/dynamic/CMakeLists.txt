if(NOT LIFELINE_GIT_URL)
  find_package(lifeline 0.4 REQUIRED)
endif()

add_executable(n_queens ${N_QUEENS_SOURCE} other_versions.cpp)
target_link_libraries(n_queens PRIVATE lifeline::lifeline)
