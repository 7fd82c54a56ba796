include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(OpenSSL 3)

if(NOT TARGET lifeline::lifeline)
  include(${CMAKE_CURRENT_LIST_DIR}/public_dependencies.cmake)
  include(${CMAKE_CURRENT_LIST_DIR}/lifeline-targets.cmake)
endif()
