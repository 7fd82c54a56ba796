add_library(lifeline_succession STATIC
  fault_plan.cpp model_disk.cpp model_file_system.cpp model_host.cpp model_run.cpp model_session.cpp model_worker.cpp
  name_cache.cpp succession_checker.cpp succession_simulation.cpp thread_scheduler.cpp)
target_include_directories(lifeline_succession PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
target_link_libraries(lifeline_succession PUBLIC lifeline_runtime)
lifeline_set_warnings(lifeline_succession)

lifeline_add_program(lifeline-succession-simulator NO_INSTALL SOURCES main.cpp DEPENDS lifeline_succession CLI11::CLI11)
