lifeline_add_program(closure-benchmark NO_INSTALL SOURCES closure_benchmark.cpp DEPENDS lifeline::lifeline)

find_package(TBB QUIET)
if(TBB_FOUND AND NOT LIFELINE_SANITIZERS)
  lifeline_add_program(closure-peers NO_INSTALL SOURCES closure_peers.cpp
                       DEPENDS lifeline_keys TBB::tbb CLI11::CLI11 fmt::fmt-header-only)
endif()
