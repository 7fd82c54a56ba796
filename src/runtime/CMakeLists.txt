lifeline_add_layer(runtime
  SOURCES
    contact_prober.cpp cpu_meter.cpp
    crash_counter.cpp
    delayed_worker_access.cpp
    directory_agent.cpp
    failure_reporter.cpp
    guarded_application.cpp
    heap_trimmer.cpp
    job_reopening.cpp
    listen_address.cpp
    memory_alerts.cpp
    node_context.cpp
    node_host.cpp
    node_log.cpp
    node_process.cpp
    progress_sampler.cpp
    proposal_evaluator.cpp
    result_exchange.cpp
    result_watcher.cpp
    run_session.cpp
    run_storage.cpp
    run_watch.cpp
    start_watch.cpp
    search_constructor.cpp
    snapshot_monitor.cpp
    timeline_recorder.cpp
    tool_server.cpp
  DEPENDS lifeline_client lifeline_instances lifeline_processes)
if(LIFELINE_SANITIZERS)
  set_source_files_properties(run_session.cpp PROPERTIES COMPILE_DEFINITIONS LIFELINE_HAS_SANITIZER)
endif()
