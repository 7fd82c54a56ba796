lifeline_add_test(protocol_test SOURCES flow_control_test.cpp
  membership_test.cpp read_batcher_test.cpp replication_test.cpp task_machine_test.cpp thief_test.cpp
  DEPENDS lifeline_balancer)
