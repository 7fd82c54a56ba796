include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(Boost 1.81 CONFIG)
find_dependency(OpenSSL 3)

if(NOT TARGET lifeline::lifeline)
  include(${CMAKE_CURRENT_LIST_DIR}/portable.cmake)
  include(${CMAKE_CURRENT_LIST_DIR}/lifeline-targets.cmake)
endif()
