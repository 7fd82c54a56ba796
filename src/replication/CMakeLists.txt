lifeline_add_layer(replication
  SOURCES channel_endpoint.cpp copy_sender.cpp follower.cpp held_capture.cpp primary.cpp replica.cpp replication.cpp
          send_window.cpp splice_join.cpp
  DEPENDS lifeline_topology)
