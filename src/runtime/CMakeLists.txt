lifeline_add_layer(runtime
  SOURCES
    contact_prober.cpp
    directory_agent.cpp
    guarded_application.cpp
    listen_address.cpp
    memory_alerts.cpp
    node_context.cpp
    node_log.cpp
    node_process.cpp
    progress_sampler.cpp
    run_session.cpp
    run_storage.cpp
    task_crash.cpp
    timeline_recorder.cpp
    tool_server.cpp
  DEPENDS lifeline_client)
