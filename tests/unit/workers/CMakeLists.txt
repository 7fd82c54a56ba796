lifeline_add_test(workers_test
  SOURCES chunk_ledger_test.cpp conservation_test.cpp result_compactor_test.cpp worker_pool_test.cpp
  DEPENDS lifeline_workers)
