lifeline_add_layer(topology
  SOURCES copy_order.cpp failure_domains.cpp object_placement.cpp planner.cpp pool_directory.cpp pool_shares.cpp relay_placement.cpp replica_placement.cpp shard_loading.cpp topology.cpp view_invariants.cpp
  DEPENDS lifeline_membership)
