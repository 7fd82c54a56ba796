lifeline_add_program(lifeline
  SOURCES
    cancel.cpp
    job_options.cpp
    leave.cpp
    main.cpp
    restart.cpp
    snapshot.cpp
    status.cpp
    wait.cpp
  DEPENDS lifeline_runtime)
