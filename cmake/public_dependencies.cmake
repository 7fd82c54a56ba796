# The dependencies that search programs see. Shared by the project's own build and the installed CMake package.

# Defines `target` for the header-only library that contains `header`. The compiler's own prefix is searched before
# the system's, so that a conda environment uses its own headers.
function(lifeline_import_headers target header)
  string(MAKE_C_IDENTIFIER LIFELINE_${target}_INCLUDE_DIRECTORY variable)
  cmake_path(GET CMAKE_CXX_COMPILER PARENT_PATH compiler_directory)
  find_path(${variable} ${header} HINTS ${compiler_directory}/../include REQUIRED)
  add_library(${target} INTERFACE IMPORTED)
  target_include_directories(${target} INTERFACE ${${variable}})
endfunction()

# Not find_package, because conda-forge ships the Boost headers without their CMake package.
if(NOT TARGET Boost::headers)
  lifeline_import_headers(Boost::headers boost/preprocessor.hpp)
endif()

# Selects the shared OpenSSL libraries, unless the program that is being linked is portable.
# Like every imported target, it is visible only in this directory and below, so each `find_package` defines its own.
add_library(external_openssl INTERFACE IMPORTED)
set(lifeline_archives "$<TARGET_PROPERTY:LIFELINE_OPENSSL_ARCHIVES>")
target_include_directories(external_openssl INTERFACE ${OPENSSL_INCLUDE_DIR})
target_link_libraries(external_openssl INTERFACE
                      "$<IF:$<BOOL:${lifeline_archives}>,${lifeline_archives},OpenSSL::SSL>")

# Links OpenSSL and the C++ runtime statically into the executable `target`, which then needs only glibc.
function(lifeline_link_portable target)
  cmake_path(GET OPENSSL_SSL_LIBRARY PARENT_PATH library_directory)
  set(archives ${library_directory}/libssl.a ${library_directory}/libcrypto.a)
  if(NOT EXISTS ${library_directory}/libssl.a)
    message(FATAL_ERROR "lifeline_link_portable(${target}) needs ${library_directory}/libssl.a. It is in "
                        "libssl-dev on Debian and in libopenssl-static on conda-forge.")
  endif()
  # Some distributions build libcrypto.a with compression.
  file(GLOB compression_archives ${library_directory}/libz.a ${library_directory}/libzstd.a)
  list(APPEND archives ${compression_archives} ${CMAKE_DL_LIBS})
  set_target_properties(${target} PROPERTIES LIFELINE_OPENSSL_ARCHIVES "${archives}")
  target_link_options(${target} PRIVATE -static-libstdc++ -static-libgcc LINKER:--as-needed)
endfunction()
