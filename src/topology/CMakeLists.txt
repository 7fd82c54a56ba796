lifeline_add_layer(topology
  SOURCES failure_domains.cpp planner.cpp replica_placement.cpp topology.cpp
  DEPENDS lifeline_membership)
