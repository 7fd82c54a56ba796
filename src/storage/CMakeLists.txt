lifeline_add_layer(storage
  SOURCES
    disk_snapshot_store.cpp
    failure_file.cpp
    job_directory.cpp
    json_members.cpp
    record_file.cpp
    recovery_files.cpp
    result_document.cpp
    run_end.cpp
    run_liveness.cpp
    run_lock.cpp
    snapshot_files.cpp
    solution_file.cpp
    statistics_json.cpp
    timeline_file.cpp
  DEPENDS lifeline_node lifeline_os lifeline_transport lifeline_workers external_xxhash)
