lifeline_add_layer(launcher
  SOURCES
    child_processes.cpp
    command_line.cpp
    crash_printer.cpp
    job_monitors.cpp
    launcher.cpp
    libc_overrides.cpp
    problem_options.cpp
    problem_source.cpp
    program_main.cpp
    replay.cpp
    result_comparison.cpp
    result_relay.cpp
    rollback_check.cpp
    search_check.cpp
    thread_binding.cpp
  DEPENDS lifeline_runtime lifeline_schedule CLI11::CLI11 ${CMAKE_DL_LIBS})
