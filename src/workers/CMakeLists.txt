lifeline_add_layer(workers
  SOURCES
    chunk_pool.cpp
    cpu_handover.cpp
    progress_queue.cpp
    result_buffer.cpp
    result_compactor.cpp
    run_permits.cpp
    spin_policy.cpp
    task_failure.cpp
    worker.cpp
    worker_coordinator.cpp
    worker_pool.cpp
    worker_scheduling.cpp
    worker_threads.cpp
    worker_transaction.cpp
  DEPENDS lifeline_program)
