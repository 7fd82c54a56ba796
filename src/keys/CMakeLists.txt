lifeline_add_layer(keys
  SOURCES
    key_index.cpp
    key_machine.cpp
    key_routing.cpp
    key_sender.cpp
    key_service.cpp
    key_streams.cpp
    key_table.cpp
    memory_pause.cpp
    partition_server.cpp
    record_queue.cpp
    table_memory.cpp
    word_set.cpp
  DEPENDS lifeline_tasks)
