lifeline_add_program(lifeline
  SOURCES
    cancel.cpp
    client.cpp
    client_protocol.cpp
    job_options.cpp
    leave.cpp
    main.cpp
    propose.cpp
    report.cpp
    report_page.cpp
    restart.cpp
    share.cpp
    slurm_allocation.cpp
    slurm_queue.cpp
    snapshot.cpp
    status.cpp
    submit.cpp
    subprocess.cpp
    time_chart.cpp
    wait.cpp
  DEPENDS lifeline_launcher)
set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS LIFELINE_VERSION="${PROJECT_VERSION}")
