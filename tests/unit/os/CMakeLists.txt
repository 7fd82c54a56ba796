lifeline_add_test(os_test SOURCES background_thread_test.cpp executor_test.cpp memory_test.cpp DEPENDS lifeline_os)

lifeline_add_test(network_file_test SOURCES network_file_test.cpp DEPENDS lifeline_os)
target_link_options(network_file_test PRIVATE "LINKER:--wrap=close,--wrap=link,--wrap=rename")
