cmake_minimum_required(VERSION 3.25)
project(lifeline VERSION 0.5.0 LANGUAGES CXX
        DESCRIPTION "A runtime for irregular searches on clusters whose nodes join, leave and crash")

option(LIFELINE_BUILD_PROGRAMS "Build the apps and examples" ${PROJECT_IS_TOP_LEVEL})
option(LIFELINE_BUILD_TESTS "Build the simulator, the tests and the benchmarks" ${PROJECT_IS_TOP_LEVEL})
option(LIFELINE_BUILD_PYTHON "Build the Python package, which the tests also do without sanitizers" OFF)
# Programs that are linked this way can be copied to machines without the build packages, and start sooner. It is
# off outside the release preset because it needs static OpenSSL libraries. See journal/build.md.
option(LIFELINE_PORTABLE_PROGRAMS "Link everything but glibc statically into the programs" OFF)

include(GNUInstallDirs)
include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(src)
include(cmake/package.cmake)

if(LIFELINE_BUILD_PROGRAMS)
  lifeline_add_subdirectories(apps/* examples benchmarks/rounds)  # benchmarks/main_job.sh runs the last.
endif()

if(LIFELINE_BUILD_PYTHON OR (LIFELINE_BUILD_TESTS AND NOT LIFELINE_SANITIZERS))
  add_subdirectory(python)
endif()

if(LIFELINE_BUILD_TESTS)
  enable_testing()
  include(cmake/testing.cmake)
  lifeline_add_subdirectories(simulator tests/unit/* tests/simulation tests/cluster tests/fuzz tests/nfs
                              benchmarks/* tools/*)
endif()
