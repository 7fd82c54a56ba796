lifeline_add_test(protocol_test SOURCES flow_control_test.cpp large_value_test.cpp
  membership_test.cpp read_batcher_test.cpp replication_test.cpp task_machine_test.cpp thief_test.cpp
  DEPENDS lifeline_balancer lifeline_keys)
