lifeline_add_layer(os
  SOURCES
    background_thread.cpp
    console.cpp
    event_loop.cpp
    files.cpp
    memory.cpp
    program_fingerprint.cpp
    signals.cpp
    system.cpp
  DEPENDS lifeline_wire external_asio nlohmann_json::nlohmann_json)
