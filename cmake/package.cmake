# The library that search programs link, its installation, and the CPack packages.

add_library(lifeline_library INTERFACE)
add_library(lifeline::lifeline ALIAS lifeline_library)
set_target_properties(lifeline_library PROPERTIES EXPORT_NAME lifeline)
# LINK_ONLY keeps the internal headers and the I/O libraries off the program's include path.
target_link_libraries(lifeline_library INTERFACE lifeline_headers $<LINK_ONLY:lifeline_launcher>)
# src/launcher/thread_binding.cpp explains this.
target_link_options(lifeline_library INTERFACE
                    "$<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:LINKER:-u,lifeline_disable_thread_binding>")
# src/launcher/static_initializers.cpp explains these.
target_link_options(lifeline_library INTERFACE
                    "LINKER:--wrap=__cxa_guard_acquire,--wrap=__cxa_guard_release,--wrap=__cxa_guard_abort")
# src/launcher/library_generators.cpp explains these. An archive after the library may be their only caller.
target_link_options(lifeline_library INTERFACE "LINKER:-u,__wrap_rand")
foreach(function rand random drand48 lrand48 mrand48 srand srandom srand48 seed48)
  target_link_options(lifeline_library INTERFACE "LINKER:--wrap=${function}")
endforeach()

if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

include(CMakePackageConfigHelpers)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/lifeline)

get_property(layers GLOBAL PROPERTY LIFELINE_LAYER_TARGETS)
install(TARGETS lifeline_library lifeline_headers ${layers} EXPORT lifeline-targets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT lifeline-targets NAMESPACE lifeline:: DESTINATION ${package_directory})
install(DIRECTORY include/lifeline TYPE INCLUDE)
write_basic_package_version_file(lifeline-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/lifeline-config.cmake cmake/public_dependencies.cmake
              ${PROJECT_BINARY_DIR}/lifeline-config-version.cmake
        DESTINATION ${package_directory})
install(FILES README.md CHANGELOG.md TYPE DOC OPTIONAL)
install(DIRECTORY docs examples TYPE DOC PATTERN CMakeLists.txt EXCLUDE)

set(CPACK_GENERATOR TGZ)
set(CPACK_PACKAGE_VENDOR lifeline)
set(CPACK_PACKAGE_CONTACT "The lifeline project")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "libboost1.81-dev, libssl-dev")
include(CPack)
