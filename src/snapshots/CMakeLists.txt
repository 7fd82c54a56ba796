lifeline_add_layer(snapshots
  SOURCES client_record.cpp restart_marker.cpp shard_loader.cpp shard_saver.cpp snapshot_service.cpp snapshot_store.cpp
  DEPENDS lifeline_replication)
