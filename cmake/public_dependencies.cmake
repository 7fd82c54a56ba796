# The dependencies that search programs see. Shared by the project's own build and the installed CMake package.

# Some distributions, conda-forge among them, ship the Boost headers without their CMake package.
find_package(Boost CONFIG QUIET)
if(NOT TARGET Boost::headers)
  find_path(LIFELINE_BOOST_INCLUDE_DIRECTORY boost/preprocessor.hpp REQUIRED)
  add_library(Boost::headers INTERFACE IMPORTED)
  target_include_directories(Boost::headers INTERFACE ${LIFELINE_BOOST_INCLUDE_DIRECTORY})
endif()

# Selects the shared OpenSSL libraries, unless the program that is being linked is portable.
add_library(external_openssl INTERFACE IMPORTED GLOBAL)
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
