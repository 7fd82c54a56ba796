lifeline_add_test(os_test
  SOURCES background_thread_test.cpp executor_test.cpp forked_descriptors_test.cpp memory_test.cpp
  DEPENDS lifeline_os lifeline_transport)

lifeline_add_test(network_file_test SOURCES network_file_test.cpp DEPENDS lifeline_os)
target_link_options(network_file_test PRIVATE "LINKER:--wrap=close,--wrap=link,--wrap=open,--wrap=rename")

# Injects faults into the file operations of whole processes, for the cluster tests.
add_library(file-faults MODULE file_faults.cpp)
add_library(stalled-attributes MODULE stalled_attributes.cpp)
target_link_libraries(stalled-attributes PRIVATE lifeline_headers ${CMAKE_DL_LIBS})
target_link_libraries(file-faults PRIVATE lifeline_headers ${CMAKE_DL_LIBS})
set_target_properties(file-faults stalled-attributes PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
