lifeline_add_layer(node
  SOURCES lifecycle.cpp member_stack.cpp node.cpp pool_splitter.cpp rejoin_policy.cpp result_handover.cpp share_balancer.cpp size_reporter.cpp timeline_sampler.cpp
  DEPENDS lifeline_balancer lifeline_keys lifeline_snapshots)
