lifeline_add_layer(program
  SOURCES
    arguments.cpp
    background_accumulator.cpp
    derived_data.cpp
    input_file.cpp
    json.cpp
    local_keys.cpp
    mapped_files.cpp
    parallel_loop.cpp
    repeating_program.cpp
    result_encoding.cpp
    sequential.cpp
    set_up_bag.cpp
    solution_path.cpp
    spawn_comparison.cpp
    tree_sampler.cpp
  DEPENDS lifeline_keys lifeline_node lifeline_os nlohmann_json::nlohmann_json)
