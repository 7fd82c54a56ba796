lifeline_add_program(structure-search NO_INSTALL SOURCES structure_search.cpp DEPENDS lifeline::lifeline)

find_package(OpenMP QUIET COMPONENTS CXX)
if(OpenMP_CXX_FOUND AND NOT LIFELINE_SANITIZERS)
  lifeline_add_program(structures-openmp NO_INSTALL SOURCES structures_openmp.cpp DEPENDS OpenMP::OpenMP_CXX)
  target_compile_features(structures-openmp PRIVATE cxx_std_20)
endif()
