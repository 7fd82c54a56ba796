lifeline_add_layer(keys
  SOURCES
    key_index.cpp
    key_table.cpp
    record_queue.cpp
    table_memory.cpp
    word_set.cpp
  DEPENDS lifeline_tasks)
