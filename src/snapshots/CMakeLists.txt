lifeline_add_layer(snapshots
  SOURCES restart_marker.cpp shard_saver.cpp snapshot_service.cpp
  DEPENDS lifeline_replication)
