lifeline_add_layer(replication
  SOURCES channel_endpoint.cpp copy_sender.cpp follower.cpp primary.cpp replica.cpp replication.cpp
  DEPENDS lifeline_topology)
