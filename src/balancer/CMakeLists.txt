lifeline_add_layer(balancer SOURCES bound_tracker.cpp final_incumbent.cpp idle_reporter.cpp lifeline_registry.cpp result_collector.cpp shard_deleter.cpp termination.cpp thief.cpp victim.cpp
  victim_selector.cpp DEPENDS lifeline_tasks)
