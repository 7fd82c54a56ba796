lifeline_add_layer(snapshots
  SOURCES piece_index.cpp segment_writers.cpp shard_loader.cpp shard_saver.cpp snapshot_service.cpp snapshot_store.cpp storage_client.cpp
          storage_server.cpp
  DEPENDS lifeline_replication external_xxhash)
