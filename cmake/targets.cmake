# Helper functions that give every target of the project the same options.

function(lifeline_set_warnings target)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers)
endfunction()

# The public headers.
add_library(lifeline_headers INTERFACE)
target_compile_features(lifeline_headers INTERFACE cxx_std_20)
target_include_directories(lifeline_headers INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(lifeline_headers INTERFACE Boost::headers)

# lifeline_add_layer(NAME SOURCES files... DEPENDS targets...) defines the static library lifeline_NAME.
function(lifeline_add_layer name)
  cmake_parse_arguments(LAYER "" "" "SOURCES;DEPENDS" ${ARGN})
  add_library(lifeline_${name} STATIC ${LAYER_SOURCES})
  target_include_directories(lifeline_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(lifeline_${name} PUBLIC lifeline_headers ${LAYER_DEPENDS})
  lifeline_set_warnings(lifeline_${name})
endfunction()

# lifeline_add_program(NAME SOURCES files... DEPENDS targets...) defines an executable that users run. It is
# built into bin/ and installed. Examples, test programs and benchmarks pass NO_INSTALL.
function(lifeline_add_program name)
  cmake_parse_arguments(PROGRAM "NO_INSTALL" "" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name} ${PROGRAM_SOURCES})
  target_link_libraries(${name} PRIVATE ${PROGRAM_DEPENDS})
  lifeline_set_warnings(${name})
  if(NOT PROGRAM_NO_INSTALL AND PROJECT_IS_TOP_LEVEL)
    install(TARGETS ${name})
  endif()
endfunction()

# Adds, in argument order, each directory that matches one of the glob patterns and has a CMakeLists.txt.
function(lifeline_add_subdirectories)
  foreach(pattern IN LISTS ARGN)
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file IN LISTS list_files)
      cmake_path(GET list_file PARENT_PATH directory)
      add_subdirectory(${directory})
    endforeach()
  endforeach()
endfunction()
