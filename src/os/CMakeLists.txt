lifeline_add_layer(os
  SOURCES
    background_thread.cpp
    backtrace.cpp
    console.cpp
    crash_handler.cpp
    descendants.cpp
    elf_file.cpp
    event_loop.cpp
    files.cpp
    math_fingerprint.cpp
    memory.cpp
    process_setup.cpp
    program_fingerprint.cpp
    reclaim_delay.cpp
    signals.cpp
    system.cpp
  DEPENDS lifeline_wire external_asio nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
