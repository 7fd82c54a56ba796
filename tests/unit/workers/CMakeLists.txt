lifeline_add_test(workers_test
  SOURCES blocked_tasks_test.cpp chunk_pool_test.cpp conservation_test.cpp result_compactor_test.cpp
          long_task_test.cpp parallel_loop_test.cpp progress_queue_test.cpp run_permits_test.cpp scheduler_test.cpp share_throttle_test.cpp
          thread_set_test.cpp worker_bound_test.cpp worker_pool_test.cpp
  DEPENDS lifeline_workers)
