lifeline_add_layer(workers
  SOURCES
    chunk_pool.cpp
    cpu_handover.cpp
    progress_queue.cpp
    result_buffer.cpp
    result_compactor.cpp
    run_permits.cpp
    scheduler.cpp
    shared_scheduler.cpp
    spin_policy.cpp
    task_failure.cpp
    thread_set.cpp
    worker.cpp
    worker_pool.cpp
    worker_requests.cpp
    worker_threads.cpp
  DEPENDS lifeline_program)
