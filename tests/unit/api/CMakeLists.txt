lifeline_add_test(api_test
  SOURCES arguments_test.cpp codec_test.cpp exact_codec_test.cpp json_test.cpp numbers_test.cpp program_test.cpp
          round_root_test.cpp
          derived_data_test.cpp input_file_test.cpp large_results_test.cpp layout_test.cpp results_test.cpp
  DEPENDS lifeline_workers nlohmann_json::nlohmann_json)
