lifeline_add_layer(balancer SOURCES termination.cpp thief.cpp victim.cpp DEPENDS lifeline_tasks)
