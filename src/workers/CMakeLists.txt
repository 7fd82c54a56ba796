lifeline_add_layer(workers
  SOURCES arguments.cpp background_accumulator.cpp chunk_ledger.cpp cpu_handover.cpp derived_data.cpp
          input_file.cpp json.cpp mapped_files.cpp result_buffer.cpp
          parallel_loop.cpp progress_queue.cpp repeating_program.cpp result_compactor.cpp run_permits.cpp
          sequential.cpp set_up_bag.cpp solution_path.cpp spin_policy.cpp task_failure.cpp
          tree_sampler.cpp worker.cpp worker_coordinator.cpp worker_pool.cpp worker_scheduling.cpp
          worker_threads.cpp worker_transaction.cpp
  DEPENDS lifeline_node lifeline_os nlohmann_json::nlohmann_json Threads::Threads)
