lifeline_add_layer(workers
  SOURCES arguments.cpp json.cpp sequential.cpp set_up_bag.cpp
  DEPENDS lifeline_wire nlohmann_json::nlohmann_json Threads::Threads)
