lifeline_add_layer(values
  SOURCES committed_values.cpp value_downloader.cpp value_service.cpp value_store.cpp
  DEPENDS lifeline_replication)
