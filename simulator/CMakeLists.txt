file(GLOB_RECURSE simulation_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER simulation_sources EXCLUDE REGEX "/main\\.cpp$|/succession/[^/]+$")
add_library(lifeline_simulation STATIC ${simulation_sources})
target_include_directories(lifeline_simulation PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(lifeline_simulation PUBLIC lifeline_node lifeline_schedule lifeline_workers uts_kernel)
lifeline_set_warnings(lifeline_simulation)

lifeline_add_program(lifeline-simulator NO_INSTALL SOURCES main.cpp DEPENDS lifeline_simulation CLI11::CLI11)

add_subdirectory(succession)
