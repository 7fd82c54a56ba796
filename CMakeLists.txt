cmake_minimum_required(VERSION 3.25)
project(lifeline VERSION 0.1.0 LANGUAGES CXX)

option(LIFELINE_BUILD_PROGRAMS "Build the apps and examples" ${PROJECT_IS_TOP_LEVEL})
option(LIFELINE_BUILD_TESTS "Build the simulator and the tests" ${PROJECT_IS_TOP_LEVEL})

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(src)
