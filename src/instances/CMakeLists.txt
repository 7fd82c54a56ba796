lifeline_add_layer(instances
  SOURCES
    constant_tables.cpp
    dispatching_program.cpp
    instance_access.cpp
    instance_bag.cpp
    instance_file.cpp
    instance_list.cpp
    instance_report.cpp
    instance_reporter.cpp
    instance_results.cpp
    instance_set.cpp
    instance_thread.cpp
    task_write_detector.cpp
  DEPENDS lifeline_storage lifeline_workers)
