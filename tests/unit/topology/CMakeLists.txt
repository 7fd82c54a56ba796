lifeline_add_test(topology_test SOURCES memory_placement_test.cpp planner_test.cpp pool_placement_test.cpp pool_shares_test.cpp rack_loss_test.cpp topology_test.cpp
  DEPENDS lifeline_topology)
