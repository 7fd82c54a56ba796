lifeline_add_program(reference-benchmark NO_INSTALL SOURCES reference_benchmark.cpp
                     DEPENDS lifeline::lifeline lifeline_simulation)
target_include_directories(reference-benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests/cluster)
