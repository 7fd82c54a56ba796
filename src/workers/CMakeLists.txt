lifeline_add_layer(workers
  SOURCES arguments.cpp chunk_ledger.cpp json.cpp result_compactor.cpp sequential.cpp set_up_bag.cpp
          spin_policy.cpp worker.cpp worker_coordinator.cpp worker_pool.cpp
  DEPENDS lifeline_wire nlohmann_json::nlohmann_json Threads::Threads)
