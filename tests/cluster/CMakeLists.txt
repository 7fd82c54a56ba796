lifeline_add_program(lifeline-faulty-search NO_INSTALL SOURCES faulty_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lifeline-controlled-search NO_INSTALL SOURCES controlled_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(lifeline-leaf-search NO_INSTALL SOURCES leaf_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(closure-search NO_INSTALL SOURCES closure_search.cpp DEPENDS lifeline::lifeline)
lifeline_add_program(object-host NO_INSTALL SOURCES object_host.cpp DEPENDS lifeline::lifeline lifeline_simulation)
lifeline_add_program(object-load NO_INSTALL SOURCES object_load.cpp
                     DEPENDS lifeline::lifeline lifeline_simulation CLI11::CLI11)
add_library(documented_fragments OBJECT documented_fragments.cpp)
target_link_libraries(documented_fragments PRIVATE lifeline::lifeline)
