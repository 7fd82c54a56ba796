# A simulation checks its deadlines in simulated time. The timeout only ends an endless loop, also on a loaded host.
lifeline_add_test(simulation_test LABEL simulation TIMEOUT 1800
  SOURCES balancer_test.cpp bound_rules_test.cpp chosen_home_test.cpp client_rules_test.cpp endless_moves_test.cpp failure_detection_test.cpp handover_order_test.cpp key_rules_test.cpp known_delays_test.cpp large_input_test.cpp large_output_test.cpp last_copy_test.cpp leaver_exit_test.cpp
          membership_rules_test.cpp mutation_test.cpp object_rules_test.cpp proven_bound_test.cpp random_seeds_test.cpp recovery_rules_test.cpp retirement_test.cpp restore_rules_test.cpp scenario.cpp short_round_test.cpp snapshot_rules_test.cpp
          starved_coordinator_test.cpp study_test.cpp table_read_test.cpp task_rules_test.cpp workload_test.cpp client_log_test.cpp client_wait_test.cpp
          idleness_test.cpp overload_test.cpp partial_partition_test.cpp silent_join_test.cpp awaited_replica_test.cpp slow_node_test.cpp solution_rules_test.cpp split_rules_test.cpp speculation_rules_test.cpp
          finished_round_test.cpp worker_stop_test.cpp seed_member_test.cpp snapshot_cost_test.cpp large_job_test.cpp
          constant_churn_test.cpp large_task_test.cpp pool_share_test.cpp
          evicted_replica_test.cpp object_memory_test.cpp packet_budget_test.cpp pending_record_test.cpp uncommitted_update_test.cpp
  DEPENDS lifeline_simulation)

lifeline_add_test(succession_test LABEL simulation TIMEOUT 1800 SOURCES succession_test.cpp DEPENDS lifeline_succession)
