lifeline_add_test(keys_test SOURCES key_equality_test.cpp key_index_test.cpp key_machine_test.cpp memory_pause_test.cpp spawn_test.cpp
                  DEPENDS lifeline_object_access lifeline_workers)
