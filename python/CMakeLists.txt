# The target `python` assembles the package in python/lifeline of the build directory.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
lifeline_find_header_library(pybind11 pybind11/pybind11.h)
set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/lifeline)

Python_add_library(python_native MODULE WITH_SOABI
  native/conversion.cpp
  native/decision.cpp
  native/enumeration.cpp
  native/float_maximization.cpp
  native/float_minimization.cpp
  native/fold.cpp
  native/integer_maximization.cpp
  native/integer_minimization.cpp
  native/job_state.cpp
  native/loaded_files.cpp
  native/module.cpp
  native/object_parts.cpp
  native/objects.cpp
  native/partial_result.cpp
  native/python_context.cpp
  native/search.cpp
  native/snapshots.cpp
  native/task_copy.cpp
  native/user_code.cpp
  native/value.cpp
  native/value_json.cpp)
target_link_libraries(python_native PRIVATE lifeline_launcher external_pybind11)
lifeline_set_warnings(python_native)
# The interpreter dominates the time of a task, so -O3 would only lengthen the build.
target_compile_options(python_native PRIVATE $<$<CONFIG:Release>:-O2>)
# Exported, the library's `exit` and its private copies of other libraries could replace those of other modules.
target_link_options(python_native PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(python_native PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory}
                      CXX_VISIBILITY_PRESET hidden)
set_source_files_properties(native/module.cpp PROPERTIES COMPILE_DEFINITIONS LIFELINE_VERSION="${PROJECT_VERSION}")

# Adds a copy of `source` to the package.
function(lifeline_copy_to_package source relative_path)
  add_custom_command(OUTPUT ${package_directory}/${relative_path}
                     COMMAND ${CMAKE_COMMAND} -E copy ${source} ${package_directory}/${relative_path}
                     DEPENDS ${source} VERBATIM)
  target_sources(python PRIVATE ${package_directory}/${relative_path})
endfunction()

add_custom_target(python ALL)
add_dependencies(python python_native)
file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/lifeline lifeline/*.py lifeline/*.pyi
     lifeline/py.typed)
foreach(name IN LISTS names)
  lifeline_copy_to_package(${CMAKE_CURRENT_SOURCE_DIR}/lifeline/${name} ${name})
endforeach()
# Each process of a job imports the package. Where Python writes no bytecode, it would also compile it.
set(stamp_path ${CMAKE_CURRENT_BINARY_DIR}/bytecode.stamp)
list(TRANSFORM names PREPEND ${package_directory}/ OUTPUT_VARIABLE paths)
add_custom_command(OUTPUT ${stamp_path}
                   COMMAND Python::Interpreter -m compileall -f -q -l ${package_directory}
                   COMMAND ${CMAKE_COMMAND} -E touch ${stamp_path}
                   DEPENDS ${paths} VERBATIM)
target_sources(python PRIVATE ${stamp_path})
foreach(program lifeline lifeline-clique lifeline-ising lifeline-knapsack)
  lifeline_copy_to_package($<TARGET_FILE:${program}> bin/${program})
endforeach()
