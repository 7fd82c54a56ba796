# An outside project. It fetches lifeline if LIFELINE_GIT_URL is set, and otherwise finds an installation.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

if(LIFELINE_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(lifeline GIT_REPOSITORY ${LIFELINE_GIT_URL} GIT_TAG ${LIFELINE_GIT_TAG})
  FetchContent_MakeAvailable(lifeline)
else()
  find_package(lifeline 0.1 REQUIRED)
endif()

add_executable(n_queens ${N_QUEENS_SOURCE})
target_link_libraries(n_queens PRIVATE lifeline::lifeline)

add_executable(n_queens_portable ${N_QUEENS_SOURCE})
target_link_libraries(n_queens_portable PRIVATE lifeline::lifeline)
lifeline_link_portable(n_queens_portable)
