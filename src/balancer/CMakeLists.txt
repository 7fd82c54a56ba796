lifeline_add_layer(balancer SOURCES result_collector.cpp shard_deleter.cpp termination.cpp thief.cpp victim.cpp DEPENDS lifeline_tasks)
