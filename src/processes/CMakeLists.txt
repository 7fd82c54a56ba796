lifeline_add_layer(processes
  SOURCES
    channel.cpp
    fork_hazards.cpp
    node_connection.cpp
    object_proxy.cpp
    process_program.cpp
    proxy_bag.cpp
    remote_access.cpp
    shared_memory.cpp
    spare_limit.cpp
    template_process.cpp
    template_server.cpp
    worker_pids.cpp
    worker_process.cpp
    worker_server.cpp
  DEPENDS lifeline_workers)
