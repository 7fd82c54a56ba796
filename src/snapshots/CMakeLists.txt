lifeline_add_layer(snapshots
  SOURCES shard_loader.cpp shard_saver.cpp snapshot_service.cpp snapshot_store.cpp storage_client.cpp
          storage_server.cpp
  DEPENDS lifeline_replication)
