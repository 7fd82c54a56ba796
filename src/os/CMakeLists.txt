lifeline_add_layer(os
  SOURCES
    background_thread.cpp
    backtrace.cpp
    code_references.cpp
    console.cpp
    control_groups.cpp
    crash_handler.cpp
    descendants.cpp
    destructor_wait.cpp
    directory_guard.cpp
    elf_file.cpp
    event_loop.cpp
    failure_description.cpp
    file_system.cpp
    files.cpp
    forked_call.cpp
    heap_blocks.cpp
    import_redirection.cpp
    initial_memory.cpp
    math_fingerprint.cpp
    memory.cpp
    parallel_loop.cpp
    platform.cpp
    private_entries.cpp
    process_setup.cpp
    program_fingerprint.cpp
    reclaim_delay.cpp
    reserved_signals.cpp
    signals.cpp
    static_variables.cpp
    system.cpp
    thread_pool.cpp
  DEPENDS lifeline_wire external_asio nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})

# static_variables.cpp ignores the variables of the archives that lifeline_link_portable puts into a program.
cmake_path(GET OPENSSL_SSL_LIBRARY PARENT_PATH openssl_directory)
file(GLOB archives ${openssl_directory}/libssl.a ${openssl_directory}/libcrypto.a)
foreach(name libstdc++.a libgcc.a libgcc_eh.a)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=${name} OUTPUT_VARIABLE archive
                  OUTPUT_STRIP_TRAILING_WHITESPACE)
  list(APPEND archives ${archive})
endforeach()
# An archive that is not installed is in no program either.
execute_process(COMMAND ${CMAKE_NM} --defined-only --print-size ${archives} OUTPUT_VARIABLE symbols ERROR_QUIET)
string(REGEX MATCHALL "[0-9a-f]+ [bBdDuV] [^\n]+" variables "${symbols}")
list(FILTER variables EXCLUDE REGEX " _ZT")  # Virtual tables and type information never change.
list(TRANSFORM variables REPLACE " [bd] " " local ")
list(TRANSFORM variables REPLACE " [BDuV] " " global ")
list(TRANSFORM variables REPLACE "^.+$" "\"\\0\",\n")
list(JOIN variables "" variables)
file(CONFIGURE OUTPUT archive_variables.inc CONTENT "${variables}" @ONLY)
set_source_files_properties(static_variables.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})
