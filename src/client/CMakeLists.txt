lifeline_add_layer(client
  SOURCES
    client.cpp
    directory_follower.cpp
    directory_status.cpp
    job_client.cpp
    job_status.cpp
    object_connection.cpp
    progress_estimator.cpp
    search_status.cpp
    snapshot_health.cpp
    status_format.cpp
  DEPENDS lifeline_program lifeline_storage)
