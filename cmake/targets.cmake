# Functions that give every target of the project the same options.

function(lifeline_set_warnings target)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers)
  if(NOT lifeline_IS_TOP_LEVEL)
    target_compile_options(${target} PRIVATE -Wno-error)  # A parent project's -Werror is for its own code.
  endif()
endfunction()

# The public headers.
add_library(lifeline_headers INTERFACE)
target_compile_features(lifeline_headers INTERFACE cxx_std_20)
target_include_directories(lifeline_headers INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(lifeline_headers INTERFACE Boost::headers)
if(NOT lifeline_IS_TOP_LEVEL)
  set_target_properties(lifeline_headers PROPERTIES SYSTEM ON)  # Like those of an installation.
endif()

# Appends the current directory to the global property LIFELINE_LAYERS, and makes the build fail if `target` links
# or includes a layer that is not yet in that list.
function(lifeline_enforce_layer_order target)
  list(FILTER ARGN INCLUDE REGEX "^lifeline_")
  foreach(dependency IN LISTS ARGN)
    if(NOT TARGET ${dependency})
      message(FATAL_ERROR "${target} depends on ${dependency}, which is not a lower layer in src/CMakeLists.txt")
    endif()
  endforeach()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME layer)
  set_property(GLOBAL APPEND PROPERTY LIFELINE_LAYERS ${layer})
  set_property(GLOBAL APPEND PROPERTY LIFELINE_LAYER_TARGETS ${target})
  get_property(layers GLOBAL PROPERTY LIFELINE_LAYERS)

  file(GLOB_RECURSE files CONFIGURE_DEPENDS *.cpp *.hpp)
  add_custom_command(
    OUTPUT ${target}.includes_checked
    COMMAND ${CMAKE_COMMAND} -DLAYER_DIRECTORY=${CMAKE_CURRENT_SOURCE_DIR} "-DALLOWED_LAYERS=${layers}"
            -P ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/check_layer_includes.cmake
    COMMAND ${CMAKE_COMMAND} -E touch ${target}.includes_checked
    DEPENDS ${files}
    COMMENT "Checking the includes of ${target}"
    VERBATIM)
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${target}.includes_checked)
endfunction()

# lifeline_add_layer(NAME SOURCES files... DEPENDS targets...) defines the static library lifeline_NAME.
function(lifeline_add_layer name)
  cmake_parse_arguments(LAYER "" "" "SOURCES;DEPENDS" ${ARGN})
  add_library(lifeline_${name} STATIC ${LAYER_SOURCES})
  target_include_directories(lifeline_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_compile_definitions(lifeline_${name} PUBLIC ${LIFELINE_PRIVATE_NAMES})
  # The library handles NaN and infinities, also if a parent project or CXXFLAGS has -Ofast.
  target_compile_options(lifeline_${name} PRIVATE -fno-fast-math)
  if(lifeline_IS_TOP_LEVEL AND NOT LIFELINE_SANITIZERS)  # The Python extension module contains the layers.
    set_target_properties(lifeline_${name} PROPERTIES POSITION_INDEPENDENT_CODE ON)
    target_compile_options(lifeline_${name} PRIVATE -fno-semantic-interposition)
  endif()
  lifeline_set_warnings(lifeline_${name})
  lifeline_enforce_layer_order(lifeline_${name} ${LAYER_DEPENDS})
  # Users of the installed library do not need the header-only libraries that were compiled into it.
  list(TRANSFORM LAYER_DEPENDS REPLACE "^.+$" "$<BUILD_INTERFACE:\\0>" REGEX "^(${LIFELINE_HEADER_ONLY_PATTERN})")
  target_link_libraries(lifeline_${name} PUBLIC lifeline_headers Threads::Threads ${LAYER_DEPENDS}
                                                $<BUILD_INTERFACE:external_private_boost>)
endfunction()

# lifeline_add_program(NAME SOURCES files... DEPENDS targets...) defines an executable that users run. It is
# built into bin/ and installed. Examples, test programs and benchmarks pass NO_INSTALL.
function(lifeline_add_program name)
  cmake_parse_arguments(PROGRAM "NO_INSTALL" "" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name} ${PROGRAM_SOURCES})
  target_link_libraries(${name} PRIVATE ${PROGRAM_DEPENDS})
  lifeline_set_warnings(${name})
  if(LIFELINE_PORTABLE_PROGRAMS)
    lifeline_link_portable(${name})
  endif()
  if(NOT LIFELINE_BUILD_PROGRAMS)
    set_target_properties(${name} PROPERTIES EXCLUDE_FROM_ALL ON)
  elseif(NOT PROGRAM_NO_INSTALL AND lifeline_IS_TOP_LEVEL)
    install(TARGETS ${name})
  endif()
endfunction()

# Adds, in argument order, each directory that matches one of the glob patterns and has a CMakeLists.txt,
# unless it was added before.
function(lifeline_add_subdirectories)
  foreach(pattern IN LISTS ARGN)
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file IN LISTS list_files)
      cmake_path(GET list_file PARENT_PATH directory)
      get_directory_property(added_directories SUBDIRECTORIES)
      if(NOT directory IN_LIST added_directories)
        add_subdirectory(${directory})
      endif()
    endforeach()
  endforeach()
endfunction()
