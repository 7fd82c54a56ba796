lifeline_add_test(storage_test
  SOURCES client_log_test.cpp job_directory_test.cpp json_members_test.cpp record_file_test.cpp restart_point_test.cpp
          result_document_test.cpp run_lock_test.cpp stored_layout_test.cpp timeline_file_test.cpp write_cache.cpp
  DEPENDS lifeline_storage)
target_link_options(storage_test PRIVATE LINKER:--wrap=pwritev LINKER:--wrap=fdatasync)
set_source_files_properties(stored_layout_test.cpp PROPERTIES
  COMPILE_DEFINITIONS LIFELINE_STORED_LAYOUTS_PATH="${CMAKE_CURRENT_SOURCE_DIR}/stored_layouts.txt")

lifeline_add_test(solution_file_test SOURCES call_scheduler.cpp solution_file_test.cpp write_fence_test.cpp
  DEPENDS lifeline_storage)
foreach(function open link rename unlink ftruncate pwritev fsync fdatasync)
  target_link_options(solution_file_test PRIVATE "LINKER:--wrap=${function}")
endforeach()
