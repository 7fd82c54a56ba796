lifeline_add_program(lifeline
  SOURCES
    cancel.cpp
    job_options.cpp
    leave.cpp
    main.cpp
    report.cpp
    report_page.cpp
    restart.cpp
    slurm_queue.cpp
    snapshot.cpp
    status.cpp
    submit.cpp
    subprocess.cpp
    time_chart.cpp
    wait.cpp
  DEPENDS lifeline_runtime)
