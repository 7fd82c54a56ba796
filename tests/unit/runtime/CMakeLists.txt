lifeline_add_test(runtime_test
  SOURCES background_thread_test.cpp job_directory_test.cpp result_document_test.cpp run_liveness_test.cpp
  DEPENDS lifeline_runtime)
