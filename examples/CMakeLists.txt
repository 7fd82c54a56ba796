lifeline_add_program(n_queens NO_INSTALL SOURCES n_queens.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(iterative_deepening NO_INSTALL SOURCES iterative_deepening.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(langford NO_INSTALL SOURCES langford.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(golomb_ruler NO_INSTALL SOURCES golomb_ruler.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(queens_placement NO_INSTALL SOURCES queens_placement.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(queens_solutions NO_INSTALL SOURCES queens_solutions.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lattice_protein NO_INSTALL SOURCES lattice_protein.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lattice_animals NO_INSTALL SOURCES lattice_animals.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lattice_animals_recursive NO_INSTALL SOURCES lattice_animals_recursive.cpp DEPENDS lifeline_headers)
lifeline_add_program(sliding_puzzle NO_INSTALL SOURCES sliding_puzzle.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(self_avoiding_walks NO_INSTALL SOURCES self_avoiding_walks.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(shortest_tour NO_INSTALL SOURCES shortest_tour.cpp DEPENDS lifeline::lifeline)

include(CheckLanguage)
check_language(Fortran)
if(CMAKE_Fortran_COMPILER AND NOT LIFELINE_SANITIZERS)  # Its sanitizer runtime may differ from that of C++.
  enable_language(Fortran)
  add_library(low_autocorrelation_energy OBJECT EXCLUDE_FROM_ALL low_autocorrelation.f90)
  set_target_properties(low_autocorrelation_energy PROPERTIES EXPORT_COMPILE_COMMANDS OFF)  # For clang-tidy.
  lifeline_add_program(low_autocorrelation NO_INSTALL SOURCES low_autocorrelation.cpp
                       DEPENDS lifeline::lifeline low_autocorrelation_energy)
endif()

find_path(CADICAL_INCLUDE_DIR cadical.hpp)
find_library(CADICAL_LIBRARY cadical)
if(CADICAL_INCLUDE_DIR AND CADICAL_LIBRARY)
  lifeline_add_program(cube_and_conquer NO_INSTALL SOURCES cube_and_conquer.cpp DEPENDS lifeline::lifeline ${CADICAL_LIBRARY})
  target_include_directories(cube_and_conquer SYSTEM PRIVATE ${CADICAL_INCLUDE_DIR})
endif()
