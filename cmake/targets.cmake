# Helper functions that give every target of the project the same options.

if(PROJECT_IS_TOP_LEVEL)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
  set(CMAKE_CXX_EXTENSIONS OFF)
endif()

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
