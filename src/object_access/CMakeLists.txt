lifeline_add_layer(object_access
  SOURCES
    confirmation_log.cpp
    constant.cpp
    constant_collector.cpp
    creation_log.cpp
    deferred_updates.cpp
    object_access.cpp
    rollback_access.cpp
    sequential_access.cpp
    worker_access.cpp
  DEPENDS lifeline_objects)
