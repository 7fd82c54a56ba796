lifeline_add_layer(launcher
  SOURCES
    child_processes.cpp
    command_line.cpp
    job_monitors.cpp
    launcher.cpp
    program_main.cpp
    result_comparison.cpp
    search_check.cpp
  DEPENDS lifeline_runtime lifeline_schedule CLI11::CLI11)
