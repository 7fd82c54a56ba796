# The limits and the peers of benchmarks/run.py. A peer is built only if its package is installed.
if(LIFELINE_SANITIZERS)
  return()
endif()

add_library(peer_support STATIC peer_support.cpp)
target_link_libraries(peer_support PUBLIC uts_kernel PRIVATE CLI11::CLI11 fmt::fmt-header-only)
lifeline_set_warnings(peer_support)

lifeline_add_program(limit-recursion NO_INSTALL SOURCES limit_recursion.cpp DEPENDS peer_support)
lifeline_add_program(limit-threads NO_INSTALL SOURCES limit_threads.cpp DEPENDS peer_support Threads::Threads)

find_package(TBB QUIET)
if(TBB_FOUND)
  lifeline_add_program(peer-tbb NO_INSTALL SOURCES peer_tbb.cpp DEPENDS peer_support TBB::tbb)
endif()

find_package(OpenMP QUIET COMPONENTS CXX)
if(OpenMP_CXX_FOUND)
  lifeline_add_program(peer-openmp NO_INSTALL SOURCES peer_openmp.cpp DEPENDS peer_support OpenMP::OpenMP_CXX)
endif()

# FindMPI fails the whole configuration if the compiler wrappers are installed without the headers.
find_path(LIFELINE_MPI_INCLUDE_DIR mpi.h PATH_SUFFIXES mpi)
if(LIFELINE_MPI_INCLUDE_DIR)
  set(MPI_CXX_SKIP_MPICXX ON)
  find_package(MPI QUIET COMPONENTS CXX)
endif()
if(MPI_CXX_FOUND)
  lifeline_add_program(peer-mpi NO_INSTALL SOURCES peer_mpi.cpp DEPENDS peer_support MPI::MPI_CXX)
endif()
