lifeline_add_layer(snapshots
  SOURCES shard_loader.cpp shard_saver.cpp snapshot_service.cpp snapshot_store.cpp unlogged_marker.cpp
  DEPENDS lifeline_replication)
